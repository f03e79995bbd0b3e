# B35: a roll patched outside its window after the clock was corrected

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A controller was elected while its clock was an hour ahead. After the correction, a roll patched every host half an hour before its window.

**Cause.** A leader read the date once, and counted on from there.

**Fix.** The leader is given the date before each poll, and before each patch starts. Events and records get the corrected date too. Timeouts still go by the monotonic clock.

**Test.** `window_ignores_a_corrected_clock` patched four hosts before the fix; `behind` tries the other direction. Each case then passed 5 runs of 5, on a loaded machine. `Jobs.AWindowGoesByTheDateAsItIsNow` is the unit test.

**Cost.** Within one term, the times of events can now go back if the clock does.

**Review.** A second reader tried to break it by reading, and found nothing.
