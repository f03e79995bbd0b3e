# Suspicions

## Open
*2027-01-08* These were read in the code, or seen in passing. None has a test.
- `starved_agents_resume_late` failed once in seven post-copy runs at a load of 300 or more. It resumed after 10.5 s and not 7.5, which is one more period. An agent probably got no core in one of its turns of 0.24 s.
- A model guest once ended on its source in a pre-copy, before any fault, on a machine at a load of 700 whose process ids wrapped about every minute. It wrote nothing, the kernel killed nothing for memory, and its agent logged no order or damage. Its record shows that it had finished its last access, and its sandbox refuses calls without killing. So a signal from outside is likely, but not proven. One rig could kill another test's guest by a stale id, and no longer can. The agent now names the signal in the reason for a death.
- A cell that waits for a silent libvirt should now [pass its turn](bugs/rolls-silent-rack-stops-later-cells.md). That was not run.
- A run that reboots its host, arranges a second reboot and exits would be caught if every run had to print that no reboot is pending. We chose to keep 0.3's rebooting commands working.
- A new leader may set a bricked host aside, and not blame its patch, if all its neighbours were long silent.
- An enrolled VM with `<numatune placement='auto'>` is bound only from its first move on.
- A destination of 0.3 with QEMU 10.0 should refuse a VM with several cores that comes from 0.4 with QEMU 7.2, until its agent is upgraded.
- If every cell of a job is back under 0.3 when it ends, a part that had ended under 0.4 is announced only as `part_*`. Going back during a posted outage of the store loses its `cleared`.
- 0.3 may carry a host's `overdue` mark along unread. If a later leader of 0.4 does not hear that host at once, its guests are `presumed_lost` early.
- libfaketime with a positive offset refuses the call by which Asio sets a timer that is already due, so a controller that is elected under it never loads its cell. That concerns tests only.
- Today's changes to the systemd units were only read, or checked by `systemd-analyze verify`.

## Those of 2027-01-07
All but the last were true, and were fixed the next day; [the index of bugs](bugs/README.md) has each. The mark of a copy went with [the store's redesign](store-in-memory.md). The list is kept as it was written.

*2027-01-07* The last testers were still finding bugs when they stopped, so there are surely more than [the README](../README.md#known-issues) lists.
These were read in the code, or seen in passing. None has been followed up, and none has a test.

**Guests and real VMs**
- A SIGTERM to QEMU looks like `virsh destroy`, and so counts as a shutdown.
- Seen once: a source's guest was killed before the handover, while the two hosts were cut off from each other. The destination kept its unused image, and its evacuation failed until the cut healed.
- Seen once: a source that had committed returned after a false `declare-dead`. Its guest was shown as `lost` until the cut between the two hosts healed, and then ran.
- By reading, a domain loses its autostart when it is undefined on its source.

**Hosts, keys and the store**
- By reading, `hosts_silent` is announced as cleared when a paused move's concern takes those hosts into its detail. And a controller that has just started gives each concern its grace afresh, so the status calls an old pause a notice for a minute.
- A controller that has just restarted names no silent host in its status for under a second, though it counts them as unreachable.
- The dashboard's lists ignore `unavailable_cells`. So a list that missed a cell has no banner if the status, which is asked for separately, did not miss it.
- By reading, the dashboard keeps a dimmed "Safe to reboot: yes" while it gets only 503s, and an abort's audit event lacks its `migration` field.
- By reading, events are dropped a batch at a time, so slightly fewer than `--events-kept` may remain.
- By reading, a new leader's counts and lists use the patch locks that its controller saw last, until it has read them.
- By reading, a store voter's mark that it may be a copy is kept only in memory, so a power cut of all members just after a snapshot clears it.
- `ferry plan` and a dry run disagreed for about 3 s after a silent host had returned.

## Settled
- In a roll by hand, a host that loses power while it is offered does fail, as "it came back at level", and a retry finishes the roll: `ByHand.OneThatOnlyLosesPowerFailsAndCanBeRetried`. That stays. A flash that fails and falls back gives the same reports, and Ferry can't see whether the operator began one.
- A restored roll does not fail a host for a planned reboot if it first hears that host after the resume: `restored_roll_blames_a_planned_reboot late` passed with no change to the code.
- By reading, a silent libvirtd does not hide from a restored roll that a host has been called safe, since the observer puts the withheld word back.
- Opposite orders in two cells, and the half-written decision of a merged cell, were both real: [the index of bugs](bugs/README.md) has them.
- A perfect clone can be called safe. We did not try to withhold that word after every crash that costs guests, since each such crash would then hold up a roll until an operator came.
- [The deletion that missed a guest in its old cell](bugs/cells-deletion-misses-the-old-cell.md) has no mirror image. `deletion_misses_a_guest_in_its_old_cell mirror` gives the guest's new host to another cell, and passes with no change to the code.
- `ferry status` exits with 0 beside silent hosts, as documented: 5 is for a cell without a leader, or no store. With every disk of the store emptied and one cell's agents frozen, it counted them as unreachable, and named their rack but for [one second](bugs/status-election-clears-a-silence.md).
- A retired member's folder does make `ferry keys rotate switch` refuse, and nothing is lost. On a running fleet the step passed once the folder was deleted, which the refusal and security.md now advise.
- With the alarm for space raised by hand, three cordons in the next 6 s got 503, and none was in force after a power cut and `clear-alarm`. The one that a tester had confirmed was kept, so no answer was wrong in either run.

## From the checks after 0.4
*2027-01-09*. None of these has a case in the suite.
- `card_slows_after_a_fast_move` failed once under load. `ccd7bcb` may have cured it. It has since passed 10 runs of 10, at a load of 70 to 140.
- An agent that goes back to 0.4.0 and forward again may keep stale residents, and report false deaths.
- `card_slows_after_a_fast_move` failed once under load. `ccd7bcb` may have cured it.
- A guest that hangs on an unpatched host may keep a roll of width one on that host for ever.
- A guest has one record of stepping aside, so two jobs may each move it aside twice.
- In a roll by hand, a host that loses power while it waits for its operator may be blamed on a patch that it never had.
- An election can lose [a canary's slow moves, or a job's way through a full cell](what-an-election-forgets.md).
- A guest that becomes split on a lane which was dialled with `only_asks` can still lose its place at a forwarder. By the code that costs one pause, since it dials again as a split guest, and then displaces any move that only asks.
- A guest that becomes split on a lane which was dialled with `only_asks` can still lose its place at a forwarder.
- A destination whose data disk hangs takes no real VM that has a definition.
- An abort after the Load may leave a qcow2's bitmaps marked as in use.
- A guest that becomes split on a lane which was dialled with `only_asks` can still lose its place at a forwarder.
- A leader that reaches the store, but none of its hosts, keeps its cell.
- `./dev stock` has [not passed whole](stock-hosts.md#debian-12-after-the-drivers-changes). A move that follows a slow start may be refused for the waiting copy of its last attempt.

## Settled about figures and events
*2027-01-09*
- The stalls in the tables of the README and docs/performance.md did not come through [the path that understated them](bugs/status-ended-move-denies-its-stall.md). The lab takes them from each guest's own record of its stops and waits (`_stalls` in tests/lab/check/figures.py), and keeps the API's figure apart, as `reported_stall_s`. So nothing was measured again.
- Seed 8103's objection under P45 was mended by `42855eda`. `BlockedHosts.ACordonsReasonIsShownExactlyAsItWasGiven` passes.
- A hung guest's hybrid move still fails as `writes_untracked`, which is the step that it did not answer. causes.md now says so. This was read, and not run.

## From the check of the store's tools
*2027-01-09*
- Two restores that start together [did lose writes](bugs/store-two-restores-confirm-writes-at-once.md).
- A member that stalls as it removes a silent learner may remove one that was promoted meanwhile, since etcd's removal takes no condition. In one run of five members, with each `connect` of that member held for 0.7 s by strace, the removal came first, four voters were always left, and no write was lost. By reading, the removed member rejoins, and three voters are left only if a third member is catching up as well.
- A failed replay in `recover` now quotes etcd's fatal line, and not its first warning. This was read, and not run.
- `ferry plan` does not hang on extreme inventories. With `deploy/inventories/small.json`, it answered in 7 s for a `host_link_mbit` of 1, and in 2 s for the largest `soak_s`.
- Not tried: a store that stops at 2 GiB until `clear-alarm`; an idle member that takes no write for 30 s after a snapshot; a learner that is not promoted beside a frozen member; a member that ignores a stop while it reads a large disk.
  Nor was what a lying host can claim of a guest that has no key since a restore.

## A loss whose host is away at a restore
*2027-01-09* A fix for `restore_erases_a_reported_loss leaving untold` had other hosts keep their cell's losses. It was undone, since an independent check, by a model, showed a worse bug: a rack that returned in another cell brought a deleted guest back as lost.
Asking whether the dead host had changed cells mended only five runs of ten, probably because its neighbours can report first. The next attempt should ask that of each host that tells of the loss.

## A booked evacuation closes its hosts at once
*2027-01-09* An independent check of clients' records, by a model, held that against P62, since such a job also completes at once if its hosts are empty.
We left it. The job starts no move, and closing is what keeps the hosts from gaining guests that its rehearsal and notices did not count. Every release has done so. openapi.yaml now says it.

## From the checks of cells, tools and real VMs under load
*2027-01-09* Independent checks, by models, left these. They come from reading, unless they say otherwise.

**Real VMs and moves**
- A creation may leave the same phantom domain as a waiting copy.
- Sparse guests of 64 GiB with scattered data copied at a tenth of their link, at a load average of 150 to 300.
- Once in 191 moves, a destination kept a TPM's state after its agent and its libvirtd had both been killed.
- UEFI, real huge pages, hung storage and power cuts were not tried under random faults.

**Clients**
- A restore to a backup from before a webhook was added may post it the whole history.
- A restore brought back a lifted cordon, with its old reason and no word of the restore. Seen once.
- A creation that got 503 inside `ferry enrol` may have been carried out, and is reported as failed. The API now sends it again for a repeat with the same key, but the command makes no repeat.
- `job_late` and a job's time left stand still while any cell has no leader. The dashboard's "Lately" never says that it is old.
- After a lost store, a running VM's last event was `migrating`. Seen once.

**Cells and tools**
- A host that returns to a cell keeps that cell's old `untried_level` and store id. One that changes cells while a roll empties it may stay cordoned with no reason.
- After a restore, a guest that was lost in its new cell was also listed as `presumed_lost` in its old one. Seen once.
- A change of a job that misses a part led by 0.4 may make every later change get 503.
- A retired controller may be listed as dead for another day after each restart of another.
- The package's version is still 0.4.0.
- The package's scripts, deployment under systemd and `clear-alarm` were not run.

**Rolls**
- A silent canary may hold kinds that are already proven, and `host retry` may pass another cell's canary.
## Settled about the API
*2027-01-09* Each was run once on the programs of `3884011c`, unless it says otherwise.
- A restored roll does not forgive a crash before a planned reboot. Its canary crashed in its soak, was evacuated and rebooted, and a backup from before the crash was restored. The roll halted, with that failure, which the host had kept. It did not if an operator had uncordoned the host meanwhile, which lifts a failure.
- A cordon's reason with U+009B, DEL or U+202E gets 400. So does `nodeset='&#xD800;'`, with an error that is UTF-8.
- `ferry plan` exits with 2 at once for 4294967295 `runs` or `spare_hosts`.
- Seed 72063's report, which counted a retracted loss's stall twice, did not repeat in four runs of two losses of one move. Those runs showed [another bug](bugs/status-orphans-stall-stands-still.md).
- `ferry vm verify` of a guest on a silent host exits with 5.
- By reading, a viewer's malformed dry run still gets 403, since nothing shows that it is a dry run. A list of jobs with `partial=true` has a silent cell's jobs as they were a moment ago, and names that cell. Neither was changed.

## From the checks of failing disks, rolls by hand and the operator's tools
*2027-01-10* Independent checks, by models, left these. They come from reading, unless they say otherwise.

**Real VMs and moves**
- If only the destination's storage hangs just after its QEMU has taken the write lock, the VM stays stopped on its source until that storage is back. Seen once, on FUSE.
- A pre-copy of 32 GiB guests that are 99% zeros ran at 5 Mbit/s on a link of 150, with a round trip of 20 ms. Seen once, at a load average of 160.
- While `stat` of a disk fails, a job gives false reasons, and fails within seconds.
- Deleting a VM whose destination died in its handover leaves it defined on no host. Only `definitions/` has it.
- A failed flush of UEFI variables is shown while pages are still missing. The guide's remedy, a reboot of the source, would then lose the VM. A script did that once.
- A `virsh destroy` on the destination between the Load and the Run may pass the flush with the template's variables.
- The finds about qcow2 were not run on QEMU 10, or on block or network disks.

**Rolls and cells**
- A pause restarts the deadline of a patch by hand. A resume may offer a host too late in its window. An election may give two idle cells the turn, and restarts a flapping rack's excuse.
- An old leader may write into a store that has just been restored. Budgets were not tried while cells merge.
- After a change of a job, one-sided moves may starve another cell.

**Tools**
- Webhooks hear of `NOSPACE` only once it has been cleared. Seen once.
- A cordoned host that is unreachable after an election shows neither its cordon nor its reason, as in 0.4.0.
- With a store of 2 GiB, at a load average of 150 to 300, a restarted member had no vote after 200 s.
- If live events fill the quota, lowering `--events-kept` may never take effect.
- Going back to 0.4.0 in mid-move leaves `ferry-keeper` holding that move's files until the next upgrade or reboot.
- A real systemd, `postinst`, a real sshd, and real VMs across an upgrade were not tried.

**The suite**
- At a load average of 350, a hybrid move in `older_kernel_soak` was still copying after its 300 s. At 160 it took about 60 s, with the programs before and after [the change to late hosts](bugs/transport-late-host-keeps-a-hung-stream.md). The other 1,260 cases of that run ended as expected.
- At `620b00be`, the simulator's seeds 15217 and, with `--restores`, 1988 had a job that never ended. They pass since `2cc242eb`, which mends two such waits, but neither was traced. 20,000 fresh seeds with `--restores` then passed.

**Examples**
- `check-host` now retries a refused certificate until its time limit. `ferry-check-config` ignores a unit's drop-ins, so it may refuse a sound file.
