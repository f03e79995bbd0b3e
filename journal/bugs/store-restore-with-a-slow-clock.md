# store-restore-with-a-slow-clock: a store that is restored under a slow clock gives way to the old one

**Partly fixed.**

**Found by.** A tester, by reading.

**How it showed.** Every member was stopped, and `recover --from` ran on an empty one whose clock was an hour behind. The new store confirmed 20 writes, and the other members stayed out, saying why.
After a power cut they restarted the old store. The restored member joined it, and the 20 writes were only in its `set-aside/`.

**Cause.** Of two stores that don't work, the one with the higher number restarts. With an empty disk and no member to ask, `recover` can only take the time for that number.
So it goes wrong if the clock shows a time before the old store's founding, as that store's founder dated it.

**Fix.** While any member is silent, `recover --from` is refused if the clock is over a minute behind the date of the backup's file. The runbook says to check the clock.

**What is left.** The file's date shows nothing if the slow clock gave it, as after a plain `scp`, or if the old store's founder had a fast clock. Nor does it cover a store that was founded after the backup.
Taking that date for the number would let one wrong date spoil every later recovery. Letting a recovered store raise its number when it meets a higher one would let an abandoned recovery win over a later one.
A backup that carried its store's number would close most of the gap. That changes its format, and there was no time to try it.

**Test.** `restore_with_a_slow_clock_loses_to_the_old_store` failed without the fix, and passed 5 runs of 5 with it. With `copied` it still fails, 5 runs of 5, and is expected to.

**Cost.** A backup whose file is dated in the future must be touched before it is restored.
