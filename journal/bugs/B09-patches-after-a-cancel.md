# B9: patch commands started after their roll was cancelled

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A roll had 1,050 patches due on one controller, which runs 1,000 at once. It was cancelled, and ended as `cancelled`. The other 50 hosts were then flashed.

**Cause.** A patch was confirmed before it joined the queue of commands, and nothing looked at it again.

**Fix.** The queue asks the cell's leader once more, just before it starts the process. If the job has stopped, its window has closed, or the term or the lease is over, the run is dropped. It is asked for again when the job may go on.

That left a gap: a controller that froze between the answer and the start, or a process that was slow to start, still ran one patch late.
So the process now starts first, and waits at a gate. The leader opens the gate in the very step in which it confirms the patch, and sends the end of its lease through it.
The process compares that with `/proc/uptime` just before it runs the command. If it is late it gives up, and the patch is asked for again.

**Test.** `patches_start_after_a_confirmed_cancel` flashed 50 hosts before the fix. It now names its width, since the default has become 5%. Each case then passed 5 runs of 5, on a loaded machine. `HostCommand.DropsARunThatIsNoLongerWantedWhenItsTurnComes` tests the queue.
`frozen_controller_patches_after_a_cancel` flashed its host before the gate, with and without `slow`; each then passed 5 runs of 5 under load. `HostCommand.ARunStartsOnlyBeforeItsDeadline` tests the deadline.

**Cost.** Each patch waits for one more turn of its cell's loop, and up to 20 ms at its gate, and has one more shell. A command that a signal ends is now said to have exited with 128 and that signal's number.
A command that has passed the gate counts as started, however slowly it then runs; only the command itself could be fenced beyond that.

**Review.** A second reader tried to break the first fix by reading, and found nothing. A tester read the gate and ran both forms with a frozen controller again, and it held.
