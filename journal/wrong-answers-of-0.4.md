# The wrong answers that 0.4's documents and journal admitted

*2027-01-09* A model listed 30 of them at `202b616e`. This is what has become of each.

| what goes wrong | outcome |
| --- | --- |
| | **Fixed** |
| A restore doubts a loss | [restore-doubts-a-loss](bugs/status-restore-doubts-a-loss.md) |
| A move is `completed` before it is `ran_twice` | [completed-before-ran-twice](bugs/status-completed-before-ran-twice.md) |
| A cordon's reason names a VM that has left | [Seed 8103](open-leads.md#settled-about-figures-and-events) |
| A roll completes with a dead guest | [roll-does-not-count-a-death](bugs/jobs-roll-does-not-count-a-death.md) |
| An enrolled VM's shutdown is called a loss | [unwatched-end-is-a-loss](bugs/libvirt-unwatched-end-is-a-loss.md) |
| An enrolled VM's hang is not shown | [enrolled-hang-is-not-shown](bugs/libvirt-enrolled-hang-is-not-shown.md) |
| An election strands a plan for room | [election-loses-a-plan](bugs/jobs-election-loses-a-plan.md) |
| Every hybrid move is forecast as split | The forecast now [has whole handovers](../docs/guides/planning.md#the-figures) |
| A list shows an old "safe" | [list-shows-an-old-safe](bugs/api-list-shows-an-old-safe.md), for a host that a roll may open. Any other boots closed |
| A restart forgets that a VM shares CPUs | [shared-pins](bugs/libvirt-shared-pins.md) |
| A pool stays short under 0.3 | [going-back-keeps-a-pool-short](bugs/upgrade-going-back-keeps-a-pool-short.md) |
| A dropped move gets no after-move command | [dropped-move-has-no-after-command](bugs/cells-dropped-move-has-no-after-command.md) |
| An ended VM is called enrolled | [start-vm-starts-a-second-copy](bugs/deploy-start-vm-starts-a-second-copy.md) |
| A backup's labels stay | [backup-labels-stay](bugs/status-backup-labels-stay.md) |
| `patch-host` fails a host that is stopping | [patch-host-fails-a-host-that-is-stopping](bugs/deploy-patch-host-fails-a-host-that-is-stopping.md) |
| `ferry plan` ignores NUMA nodes | It now says that it can't count them |
| A destroy shows as `lost` if libvirtd dies before it has reached QEMU's monitor | [destroy-by-a-new-libvirtd-is-a-loss](bugs/libvirt-destroy-by-a-new-libvirtd-is-a-loss.md) |
| An enrolled domain that left just before its host died is called lost | [migrated-domain-is-called-lost](bugs/libvirt-migrated-domain-is-called-lost.md), if another host of its cell runs it |
| An evacuation ends before a killed process has, if the agent restarts just then | [restarted-agent-forgets-a-dying-process](bugs/guest-restarted-agent-forgets-a-dying-process.md) |
| A CPU model with `check='none'` is refused | [unchecked-cpu-is-refused](bugs/libvirt-unchecked-cpu-is-refused.md). On real processes, an emulated `Icelake-Server` was then created and moved, and was refused with `check='partial'` |
| A retracted loss shows again after a slip in the hosts file | [slip-shows-an-old-verdict](bugs/cells-slip-shows-an-old-verdict.md) |
| `ferry plan` and a dry run disagree for 3 s after a host returns | [dry-run-ignores-a-returned-host](bugs/jobs-dry-run-ignores-a-returned-host.md) |
| | **Run** |
| A define on a waiting copy stays behind | Real: [define-on-a-waiting-copy](bugs/libvirt-define-on-a-waiting-copy.md) |
| A bricked host is not blamed in an outage of its rack | Not so. It is blamed once its rack is back, also by a new leader: `FaultySwitches.AHostThatIsBrickedInAnOutageIsBlamedOnItsPatchOnceItsRackIsBack`, under fake time |
| A slow uplink is put down to its hosts | Real. Fixed [for the planner](bugs/jobs-starved-uplink.md) and partly [for a roll](bugs/rolls-slow-uplink-fails-a-sound-host.md). A concern still names the hosts |
| `ferry-check-config` misses a drop-in's flags | Real. Given an `agent.toml` with no `memory-mib`, it exits with 2 and names that option. [Fixed](bugs/config-check-overlooks-a-drop-in.md) |
| A restored roll misjudges reboots | A host that is heard late [is not failed](open-leads.md#settled). Nor is [a crash before a planned reboot](open-leads.md#settled-about-the-api) forgiven |
| | **Neither fixed nor run** |
| An enrolled VM with `placement='auto'` is not bound | True by reading, and [the guide](../docs/guides/large-vms.md) says so. Only a host with libvirt, `numad` and two nodes can show it |
| ZFS's cache makes a host refuse guests that fit | It needs ZFS |
| After going back to 0.3, some ends are not announced | 0.3's code can't be mended |
