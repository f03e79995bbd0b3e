# canary-awaits-a-kept-images-room: a roll waited for ever for room on its canary

**Fixed.** Found by the simulator's crowded cells, in one seed of about 200,000.

**How it showed.** A guest was lost on its way to the canary, which kept its image. No other guest fitted beside that, and the canary stayed `loading`.

**Cause.** Any image that was not running was taken for room that is about to be freed.

**Fix.** A kept image counts as one that stays. So the canary soaks empty, and gives way.

**Cost.** None.

**Test.** `Soaks.ACanaryAwaitsNoRoomFromAnImageThatItKeeps`, and the simulator's check "nothing stranded". It has not been shown on real processes.
