# controller-memory-grows: a controller's memory was still growing after half an hour of chaos

**Open.** Its cause was looked for and not found, so no fix was tried.

**Found by.** [A run of chaos](../../tests/lab/chaos/README.md#runs) at `312b362`, with seed 42101.

**How it showed.** Every promise held, but the controller that is never killed had a median of 64, 76, 90 and 98 MiB in the four quarters. The limit for the last was 96.
In the run with real VMs it had 51, 70, 76 and 84 MiB, which is within the limit but no flatter. Its descriptors did not grow. A restart of a controller harms no guest.

**Cause.** Unknown. In a second run, of nine minutes, we traced every allocation. The live heap was 11 MB after four minutes and 17 MB after eight, while the resident memory grew by more.
What had grown most was open connections, moves and jobs. All of those are meant to be bounded, but an ended job is now kept for 15 minutes, so that run was too short to show a small leak.
The allocator may also be keeping freed memory: it may use more arenas on this machine's 32 cores than on the 8 of the earlier, flat runs.

**What to try.** The same run with `MALLOC_ARENA_MAX=2`, and a trace that compares the 20th minute with the 40th.

**Test.** `./dev lab chaos --minutes 30 --seed 42101` failed its one run. The suite has no case that is expected to fail, since it would add half an hour.

**Cost.** None.
