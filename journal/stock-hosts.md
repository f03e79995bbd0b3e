# Stock Debian hosts, under KVM

*2027-01-08*

**The problem.** The lab's libvirtds have no systemd, AppArmor, polkit or KVM, and its storage is one local folder. Installed by its guide on Debian as it ships, Ferry could not start a VM.
[The rig](../tests/stock/README.md) now runs the guides' own commands on such hosts, which are emulated.

## What each fault needed
**polkit** reads the user database, so a unit's `SupplementaryGroups` did not let the agent call libvirt. Joining the group at installation would make every host's agent as good as root, VMs or not.
So `libvirt.conf`, which is the operator's choice, runs `prepare-libvirt` before each start.

**AppArmor.** A rule for `/run/ferry/images/*/ferry-image` works, but gives each domain every other's RAM. The options for one rule per domain:

| option | why not |
| --- | --- |
| have `virt-aa-helper` write it | It takes paths only from devices in the XML, and the image is none |
| name the image after the domain's UUID | The agent makes the image before a new domain has one, and 0.3 must find it after a downgrade |
| **hand QEMU a descriptor that was opened by a second name, with its profile's name in it** | Chosen. One rule with `@{profile_name}` serves all. The link is removed at once, and AppArmor still goes by it |

`ferry-qemu` also refuses an emulator whose profile has another UUID than its domain. Rules that an operator wrote for 0.3 name the image itself, so they still get that name.

**NFSv4.** A client that holds a delegation keeps its locks from the server, and asks it about none, so the destination never saw the source's mark.

| option | why not |
| --- | --- |
| `fs.leases-enable=0` on the server | Not ours to set, and an appliance has no such switch |
| compare file handles | A clone of the server has the same handles, so a copy could pass |
| **make each client give its delegation back** | Chosen. Linux does so before it tries to open the file for writing, even if that is then refused. The proof is still the lock, so a copy still fails. A read-only mount refuses too early for this |

Debian's server also ignores a client's further groups (`manage-gids`), so the agent's first group is now `libvirt-qemu`.

**The cgroup.** Linux charges shared memory to whoever allocates it, and never moves the charge. The agent reserves a VM's RAM, so that counted against `system.slice`.

| option | what it gives |
| --- | --- |
| allocate from inside QEMU | The domain's own cgroup would count it. But an enrolment is reserved before there is a QEMU, and that cgroup may swap, so a page thread could wait for a disk. Not built |
| **put the agent's unit in `machine.slice`** | Chosen. Limits on the system's services no longer count guests, and the slice's figure is right. The domain's own figure still lacks its RAM |

The slice was first set in `libvirt.conf`. But a unit keeps its old cgroup through a restart while any child lives, even one that only lists domains, so one host of the rig stayed in `system.slice`. It is now in the unit itself. A VM ran on undisturbed through such a restart.

**The doctor** tried libvirt with its caller's rights, which are never the agent's. It now asks the agent.

**Qualification** was a switch, which stayed on when the kernel changed. It is now a line that names the processor and the kernel's build. The comparison of images allows for the 12 bytes of kvmclock's wall clock, which KVM rewrites as the state loads.

**etcd 3.5** needed no change to the readers of its files. With 3.5.16, the store's 47 integration tests passed, and so did 65 more: its cases in tests/bugs, and the disks of 0.2.
In one trial, three members went from 3.4 to 3.5 one by one under load, with two disks emptied and a power cut while they were mixed, and lost no write.

## A large VM that was running already
Enrolment, NUMA nodes, huge pages, the TPM and the waiting copy's job had each passed in the lab. Together, on Debian 13 under KVM, they met these faults. The VM ran on unharmed through all of them.

| fault | why the lab missed it | fix |
| --- | --- | --- |
| libvirtd 11.3 crashed at the end of each arrival | it has libvirt 9.0 | below |
| `ferry enrol` refused every domain with `<hugepages>`, and blamed its size | it gave such VMs straight to agents | the domain's outline is judged with the guest's own choice of pages |
| an agent that restarted beside such a VM failed a check, at every start | likewise | an image that stands for another QEMU's RAM borrows from no pool |
| no VM with a TPM could start or arrive | its QEMU was root | below |
| on NFSv4 the ACL that the refusal asked for was not seen | its storage is local | `system.nfs4_acl` is read too |
| with that ACL the VM moved once, and then the agent could not read its disk | its disk was readable by all | the refusal asks for the agent's group too |
| after one failed move, a backing file was taken for a copy on every further try | it has no NFS | below |
| the doctor failed a host whose libvirt took over 30 s to try the emulator out | it is faster | it waits 3 minutes |

**libvirtd 11.3** follows a null pointer whenever it prepares to resume a broken post-copy, which is how Ferry [ended a waiting copy's job](libvirt-waiting-copy.md).

| option | why not |
| --- | --- |
| send QEMU's event `completed` | libvirt keeps a callback that later discards the lock of the VM's next handover |
| finish as an offline migration | From its source: the job ends, but QEMU's migration settings and the domain's reason are not reset |
| **say `completed` when that step asks QEMU, so that it gives up, and then finish** | Chosen, for every version of libvirt. The step also gets a cookie that it would refuse before the crash |

**The TPM's socket** belongs to swtpm's user, and libvirt gives it to QEMU's only for a domain whose owners it may change.

| option | why not |
| --- | --- |
| let it change owners, but for each disk | A disk that is plugged in later, or UEFI variables, would go back to root under a running VM |
| `swtpm_user = "libvirt-qemu"` | Every QEMU's user would own every TPM's secrets |
| give the agent `CAP_CHOWN` | Far more than one socket needs |
| **a hook of libvirt's, which changes that one socket's owner** | Chosen. It costs a shell at each start and end of any domain |

**A delegation for writing.** After a destination had started a QEMU for the VM, Linux 6.12's server showed it holding one on the backing file, though the source had that file open.
Opening the file for writing does not give such a delegation back. The server recalls it when another client opens the file, so at each offer the source closes its own descriptor and opens it again.

## The emulator's own faults
Hosts panicked by themselves, with the guest's GS base in the host's kernel. A guest with two vCPUs was reset in mid-move, and a host stopped answering its other processors.
The first guess was a race in the emulator's pending interrupts, so the rig went from QEMU 10.0 to 11.1. The next run still lost its host.

Both hosts that left a trace had failed on their first processor. QEMU's `cpu_clear_ignne()` rewrites the first processor's `hflags2` without a lock, from whichever one restores its FPU, and that word holds the global interrupt flag and nested paging.
This comes from reading its source, and was not proved apart. The rig now boots with `isolcpus=0`, so no VM runs there.

## Results
All on a machine whose load was two to four times its cores, so no time here says anything of Ferry's speed.

| run | result |
| --- | --- |
| Debian 12: install, a refused copy, post-copy through a cut | passed, before `isolcpus=0`. An earlier host had panicked while no move was under way |
| Debian 13: the same, and back in hybrid mode through a cut | the guest and its client found nothing wrong. The check of the cgroup failed on one host, as told above; after that fix both hosts were in `machine.slice`. The hosts' line was written by hand |
| `./dev qualify` on Debian 13, before `isolcpus=0` | three runs did not finish. On a host with two processors the guest logged an RCU stall; in the others the guest was reset, and the host hung |
| the same, with it | all five passed in one run, in 27 minutes. For the last three of those, the emulator had a higher priority |
| `install` and `evacuate` after that run | both doctors offered hybrid mode, the copy was refused, and post-copy and the checks of both hosts passed. **The step then failed:** the attempt in hybrid mode that met the cut was aborted, and the rig demands that it pause and go on. The job's sixth attempt completed, after four more had been aborted as they prepared, three of them because the leader left. The guest was not checked afterwards |
| the test of slow reads alone, on another such host | timed out in its copy at a load of 143, before it had compared anything |
| Debian 13's own build, without KVM | the unit tests, both demos, and 92 tests of real VMs and the package. Four of those first needed mends to the lab or the test. The rest of the suite was not run there |

With the enrolled guest, at a load of 200 to 600 on 32 cores, and with the emulators at a raised priority:

| run | result |
| --- | --- |
| `./dev qualify` on Debian 13, at the highest of those loads | four passed. In the fifth, the destination took 168 s to start its QEMU, the guest logged a stall, and the test timed out as the copy began |
| Debian 13 from fresh disks, every step | all five of `qualify` passed, in 9 minutes. The enrolled guest and the created one each moved through a cut by post-copy, and back through another in hybrid mode, and no checker found anything wrong. The driver ended once, as it waited for the enrolled guest to be movable, because a build had replaced its `ferry`. It was taken up there, on the same hosts. Each move needed two or three attempts. The one reason that was read was that the destination had not started its QEMU in time |
| Debian 12: `install` and `evacuate` | passed |
| Debian 12: `enrol` | **failed.** The guest was reset before any agent had started, which ended its TPM's checker. It was enrolled, and not moved. libvirt 9.0 had let a vCPU use the first processor, so the rig now keeps `machine.slice` off it. The step has not run since |
| Debian 13's own build, without KVM | `./dev test quick` and both demos passed. Of 87 tests of real VMs, 83 passed, three need 0.3 and were skipped, and one lacked the package for its QXL card. That is now on the list, and the test has not run since |

At `2a3bc30c`, on a quieter machine, `./dev stock 13` passed `qualify` and `install`, and **failed in `enrol`.** The rig took the guest for movable before Ferry's first look at it, and `ferry evacuate` then refused, as a reboot could have been missed. The rig now waits for that look. A second run, without `qualify`, then passed that step, with both moves in post-copy.

## Debian 12, after the drivers' changes
*2027-01-10* `./dev stock 12` **has not passed whole.** Debian 13 was not run, so neither were `qualify` and hybrid mode.

| run | result |
| --- | --- |
| `7c57dfa2`, at a load of 160 to 330 | `start` passed. **`install` failed,** since the controller did not answer one host's doctor within 2 s. The other host passed. The load is the likely cause |
| `f3acdf76`, at a load of 50 to 190 | `start`, `install`, `enrol` and `evacuate` passed, with three moves through cuts. **`nest` failed:** its move completed, but [the guest hung](bugs/libvirt-guest-hung-after-a-move-on-an-emulated-host.md) |

In the second run, 14 attempts were aborted besides the two of the copied disk. Twelve had timed out, or found that the guest did not answer its agent.
Two followed such a timeout, and were refused with "this host already runs a domain of that name". The earlier waiting copy had probably yet to end. The next attempts worked.
AppArmor refused nothing of Ferry's. After the move of `nest`, the package was installed again on the controller's machine, where `ferry-check-config` passed, and refused a file of tokens that only root could read.

## Debian 12, with QEMU's dirty log
*2027-01-10.* `./dev stock 12` **has not passed with moves by that log.** The machine had a load of 260 to 425 on 32 cores. Debian 13 was not run.
At the usual priority the hosts' boots timed out. So the three emulators got four cores between them, at a raised priority.

| step | result |
| --- | --- |
| `up`, `start`, `install` | passed. `up` took 176 s, and `start` 150 s. The doctor no longer warns of post-copy |
| `enrol` | The guest was enrolled and checked. **Its move never began:** over 20 offers each missed the agent's limit of 5 s, by about 2 s where that was timed |
| `nest` | **The step failed,** as the controller lost its store. Its job went on, and its eleventh attempt completed, in hybrid mode by QEMU 7.2's ballast, with a stall of 5.4 s. The guest's disk and memory checks went on, and found nothing wrong. Its client's keys were not read back |
| `evacuate` | not reached |

Of the nine aborted attempts whose reasons were read, two lost their leader. The others missed a limit of the agent's: in an offer, in the `Track` that starts the log, or, twice, in the stop. The guest ran on after each.

**A lead.** Under QEMU 7.2, `Blocks::find` gives a `gpa2hva` and four `xp` for each mapped range, to compare samples of the RAM. An enrolled VM does that in each offer, and a started one as its log begins.
That took most of the offer that was traced. A real host should need milliseconds, but blocks that are as at the last look need not be compared again.

## Both releases, with first moves by pre-copy
*2027-01-10.* Both rigs ran side by side, at a load of 80 to 300 on 32 cores, with their emulators at a raised priority. **Neither has passed whole, in one run.** The steps were run one by one on the same hosts.

| step | Debian 12 | Debian 13 |
| --- | --- | --- |
| `build` | passed | **failed,** since a header lacked `<cstdint>`. Passed with it |
| `qualify` | none | The first of five tests passed. It was ended in the second, after 8 minutes, to leave time for the rest. So these hosts used QEMU's log too |
| `up`, `start`, `install` | passed | passed |
| `enrol`: a first move by pre-copy through a cut, and one back | passed in 780 s. The first move stalled its guest for 4.2 s | passed in 392 s, with stalls of 2.2 and 3.2 s |
| `evacuate` | passed in 517 s | not run |
| `nest` | passed in 331 s | **failed: [QEMU ended the guest as it stopped](bugs/libvirt-qemu-10-saves-a-vm-that-is-still-stopping.md)** |
| `cache` | passed in 538 s, with about 8,000 old pages in each destination's cache | passed, with about 8,300 old pages in each destination's cache. It was taken up after its enrolment, as its own count of those pages was wrong |
| `disks` | failed twice, as told below, and then passed in 443 s | not run |

Because of that loss, QEMU 10's log is no longer used under KVM. The rig now expects post-copy for those moves on Debian 13, and has not run there since. With the new package, a guest with `svm` did say why it has no hybrid mode. By then the other host's emulator had ended, for a reason that is not known.

Debian 12 got a newer package before `disks` and `cache`.

The first try of `disks` was given up, since the guest wrote as fast as its disk was copied, at about 5 MB/s. That is what the guide says, so the step now has a policy with `slow_disk_writes`.
In the second, the first move completed through a cut, but **the step failed:** [the guest had hung](bugs/libvirt-guest-hung-after-a-move-on-an-emulated-host.md) on its source, 80 s before its stop.
The third try was the same as the second, and passed there and back. That does not explain the hang.

Most jobs' first attempt ended with "did not start the incoming guest in time", and often the second with "this host already runs a domain of that name". Where that was traced, libvirt ran `apparmor_parser` five times in a row for the start, and each took 7 s under emulation.
One move back made ten more passes that gained nothing, over 4 minutes. The emulated link's rate wavered, so [the rule for the handover](../src/core/migration/handover_rule.cc) waited for a better path.
