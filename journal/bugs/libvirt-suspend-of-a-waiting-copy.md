# libvirt-suspend-of-a-waiting-copy: `virsh suspend` on a destination's waiting copy succeeds, and the VM then runs

**Open.**

**Found by.** A tester of the clients and connectors, who tried to break [the fix on the source](libvirt-suspend-in-a-handover.md).

**How it showed.** The source refused a suspend during a handover, so it was given again on the destination. It succeeded there, and the VM ran when the handover was over (P97).

**Cause.** libvirt has the waiting copy as `paused` from its start, so it confirms the command without a word to QEMU. Ferry has nothing to see.

**What was tried.** We sent libvirt the event of a VM that falls asleep, as the source does. libvirt ignored it, since the copy was not running, and the case still failed.
We then sent the event of a resume just before it. libvirt refused the suspend, but it also told its clients `Resumed` of the destination's copy while the source still ran the VM.
An orchestrator may take that for the end of the move, or for a second running copy, and it would come in every move. That is a worse answer than the bug, so we did not keep it.

**Test.** `suspend_on_the_destination_is_lost`, which is expected to fail.

**Cost.** None.
