# libvirt-live-change-meets-the-stop: a live change that libvirt confirms just before the stop is lost in the move

**Partly fixed.**

**Found by.** A tester of recent fixes.

**How it showed.** `virsh blkdeviotune --live` succeeded about 10 ms before the stop, the move completed, and the destination had no such limit (P96). Snapshots and hot-plugged disks in that moment held. A command that needs no QEMU, such as `desc --live`, can be lost during the whole stop.

**Cause.** The XML was last compared before libvirt's commands were made to wait. After that only the disks were, since [the earlier fix](libvirt-command-meets-the-stop.md).

**Fix.** The source compares the XML again once QEMU no longer reads libvirt's commands, and aborts the move if it has changed. libvirt writes a change into the XML only after QEMU has answered, so the source first waits up to 200 ms for a command in progress to end. One that QEMU has yet to read waits on, as before.

**What is left.** A command that needs no QEMU does not reach the destination if it comes after that look. The source now saves the changed XML and reports it, as for [a definition](libvirt-definition-in-a-handover.md), but misses a change in its copy's last 0.2 s. In an undisturbed hybrid move, that can be the whole time. By reading, a change is also lost if libvirtd takes over 200 ms to act on QEMU's answer. From outside that looks like a command that QEMU has yet to read, and to abort for those would let any monitor that polls the VM hold up its move.

**What was tried for the last 0.2 s.** Both trials ran on real processes, with `virsh` in the place of new code.
- We held libvirt's lock on the stopped domain with a call that its frozen QEMU does not read, so that `desc --live` had to wait. The lock came free when that QEMU was killed, and in 7 moves of 12 the command
  then succeeded on the dying domain. No file kept it. So the lock would turn changes that are now kept into ones that are lost, and a last look before the kill would miss them too.
- We listened to libvirt's events in six of those moves. Each of the four lost changes sent `metadata-change` before the domain's `Stopped`, but without the new text.
  So such a loss could be reported, though not kept, by a listener that outlives the source's copy. Its agent kills `ferry-qemu` together with QEMU, and takes one that lives on for a guest.
  That listener was not written, and is the fix that is left to try.

**Test.** `live_change_meets_the_stop` holds back one call to libvirtd, so that it meets the moment every time. It failed its one run without the fix, and passed 5 runs of 5 with it. It does not show that the wait is needed. `change_in_a_handover_stays_behind desc` shows what is left, and is expected to fail.

**Cost.** One more look at the domain before each stop, while the VM still runs; 200 ms more if a command is waiting. It was not measured.

**Review.** A tester tried to break the fix, only by reading, and found no new way to lose a change. If the new look fails, the VM runs on and QEMU reads libvirt's commands again. But a stop now asks libvirt twice, for up to 4 s each, and the agent still gives it 5 s. So a libvirtd that takes 2.5 to 4 s for each look would now abort every move. That was then [shown, and fixed](libvirt-slow-looks-abort-a-move.md).
