# B9: patch commands started after their roll was cancelled

**Fixed.**

**How it showed.** A roll had 1,050 patches due on one controller, which runs 1,000 at once. It was cancelled, and ended as `cancelled`. The other 50 hosts were then flashed.

**Cause.** A patch was confirmed before it joined the queue of commands, and nothing looked at it again.

**Fix.** The queue asks the cell's leader once more, just before it starts the process. If the job has stopped, its window has closed, or the term or the lease is over, the run is dropped. It is asked for again when the job may go on.

**Test.** `patches_start_after_a_confirmed_cancel` flashed 50 hosts before the fix. It now names its width, since the default has become 5%. Each case then passed 5 runs of 5, on a loaded machine. `HostCommand.DropsARunThatIsNoLongerWantedWhenItsTurnComes` tests the queue.

**Cost.** Each patch waits for one more turn of its cell's loop, and one controller's patches start one after another. A controller that freezes between that answer and the start can still start one patch late.

**Review.** A second reader tried to break it by reading, and found nothing.
