# Suspicions about real VMs

*2027-01-09.* These came from the documents, the journal and independent checks by models. Each row says how one ended.

## Real, and fixed
| suspicion | entry |
| --- | --- |
| The command before a move can change `nvram` or a backing file | [command-changes-what-a-vm-reads](bugs/libvirt-command-changes-what-a-vm-reads.md) |
| A VM has no definition on either host after its QEMU dies | [move-leaves-things-behind](bugs/libvirt-move-leaves-things-behind.md) |
| Shared pins take a dedicated CPU | [shared-pins](bugs/libvirt-shared-pins.md) |
| A set of pins takes reserved CPUs | [set-of-pins-takes-reserved-cpus](bugs/libvirt-set-of-pins-takes-reserved-cpus.md) |
| A reboot becomes a power-off | [second-reboot](bugs/libvirt-second-reboot.md), [missed-reboot-holds-too-briefly](bugs/libvirt-missed-reboot-holds-too-briefly.md) |
| An enrolled VM dies with its old QEMU | [enrolled-vm-dies-with-its-old-qemu](bugs/libvirt-enrolled-vm-dies-with-its-old-qemu.md) |
| An enrolled VM's shutdown is called a loss | [unwatched-end-is-a-loss](bugs/libvirt-unwatched-end-is-a-loss.md) |
| An enrolment ignores a volume's owner | [enrolment-ignores-a-volumes-owner](bugs/libvirt-enrolment-ignores-a-volumes-owner.md) |
| A move undoes a watchdog's pause | [watchdog-at-the-stop](bugs/libvirt-watchdog-at-the-stop.md) |
| A QEMU that runs as root stalls a host; sanlock loses a version | [missing-guards-fail-open](bugs/libvirt-missing-guards-fail-open.md) |
| A VM that has ended is called enrolled | [start-vm-starts-a-second-copy](bugs/deploy-start-vm-starts-a-second-copy.md) |
| An abort after the Load spoils a qcow2's bitmaps | [abort-spoils-a-bitmap](bugs/libvirt-abort-spoils-a-bitmap.md) |
| A change is confirmed after `ferry-qemu` and its keeper have died | [dead-keeper-lets-a-change-in](bugs/libvirt-dead-keeper-lets-a-change-in.md) |
| Unknown domains' pins are not counted | [arrival-takes-an-unknown-domains-cpu](bugs/libvirt-arrival-takes-an-unknown-domains-cpu.md) |
| Block nodes are listed every second | [block-nodes-are-polled](bugs/libvirt-block-nodes-are-polled.md) |
| A destination whose data disk hangs takes no VM | [hung-destination-holds-a-move](bugs/libvirt-hung-destination-holds-a-move.md) |
| A CPU model with `check='none'` is refused | [unchecked-cpu-is-refused](bugs/libvirt-unchecked-cpu-is-refused.md) |

## Real, and open
[A define on a waiting copy](bugs/libvirt-define-on-a-waiting-copy.md), [autostart at an arrival](bugs/libvirt-autostart-gaps.md) and [a dropped domain](bugs/libvirt-drops-a-domain.md).

## Does not happen
| suspicion | the run that shows it |
| --- | --- |
| A power-off in a handover leaves no definition | `vm_that_powers_off_in_a_handover_loses_its_definition` |
| A stale pin blocks a name | `test_a_keeper_that_is_killed_is_replaced_and_the_name_comes_free`, `test_a_domain_whose_keeper_dies_with_its_ferry_qemu_is_cleared_away` |
| A `cont` starts a waiting copy | `monitor_cont_loses_writes`, `test_a_virsh_resume_that_lands_in_the_load_leaves_the_vm_running` |

## Only read
| suspicion | what the code says |
| --- | --- |
| A failed probe wipes a source's `no_hybrid` | It does, for 5 s. `Vm::track()` checks the host again, so no write is missed |
| `<kernel>` and `<initrd>` are not checked to be the same files | True. Each host's own are used from the next reset, as under `virsh migrate`. The contents of `<nvram>` travel with the VM |
| `virsh guest-agent-timeout` is not carried | True. No call of libvirt's reads it, and `virsh migrate` drops it too |
| Features in MSRs go unchecked; `placement='auto'` binds late | Not tried. The first needs real hardware, and the second `numad` and two nodes |
| An agent or a VM of 0.3 loses a change or a destroy | That code can't be mended |

## libvirt's results
`libvirt::look_up()` is the only caller of `virDomainLookupByName`, and answers present, absent or unknown. These results are still dropped:

| call | why that is safe |
| --- | --- |
| two calls in `ChangeGuard` | They are made only to wait |
| `virDomainSetTime` | The next reading of the clock shows a failure |
| three defines in `Domain` | The definition stays owed, and the next look tries again |
| the undefine in `Leftovers` | The definition can't be started, and the VM's next arrival replaces it |
| `virConnectGetVersion` | The version is only shown, and is asked again in a minute |

## The same tests over enrolled VMs
[A patch](experiments/enrol-every-vm.patch) had plain libvirt start each VM of the tests that need no controller, and enrolled it as it ran. It also dropped the wait for a boot, since most have no kernel.
We left out, by their names, those of leases, waiting copies, write tracking and other releases. Of 166 tests, 130 passed or failed as expected.

| the other 36 | how many |
| --- | --- |
| [showed a bug](bugs/libvirt-enrolled-vm-is-misreported-without-libvirt.md) | 3 |
| need what the guide says that such a VM lacks: hybrid mode, a move while suspended, a retry after a disk error, or anything while libvirtd is down | 13 |
| had their enrolment refused, or expect a refusal from a creation | 9 |
| revert it, which leaves such a guest `shut_down` | 3 |
| read Ferry's image, expect QEMU to end with its process or to leave last words, or compare the emulator's name | 7 |
| enrols its VM itself | 1 |

Most were sorted by their error alone.

## Stock hosts
Debian 13 ran the package of `4d1b1118`, on a busy machine. The steps up to `enrol` passed under AppArmor, with the keepers of the monitor and of the RAM. `enrol` was run in two parts, since its wait for a guess at a reboot was out of date.
`evacuate` failed: its first move was aborted because the guest did not answer its agent in time, and not for the copied disk. The load is the likely cause. `qualify` and `nest` have not run.

A second run on Debian 13 had the package of `d0e22d86`, at a load of 50 to 240. Four of the five tests of `qualify` passed, and the fifth's move was aborted because its stop timed out.
`start`, `install` and `enrol` passed, by post-copy, after ten aborted moves. `evacuate` and `nest` failed before they had created a VM, since the store's calls kept timing out. The load is again the likely cause.
So no VM has moved on a stock host since the fixes for bitmaps and for the keeper's lock.
