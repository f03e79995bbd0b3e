# rolls-rescue-frees-a-canarys-place: an urgent evacuation of a canary let the next host be patched

**Fixed.** Found by a model, by reading the code.

**How it showed.** A roll took a second canary as soon as its first was rescued, if Ferry had seen nothing wrong with it. A rescued host that had failed no longer counted for `--max-failed-hosts` either. So a monitor that rescues every host with bad firmware could lead the roll through the whole fleet.

**Cause.** A rescued host leaves its roll, which counted only the hosts that it still had.

**Fix.** The rescue of a canary that has yet to pass halts the roll. The job's record counts the failed hosts that were taken from it, and tells the other cells.

**Cost.** Such a roll must be resumed.

**Test.** `Soaks.TheRescueOfACanaryHaltsItsRoll` and `Soaks.AFailedHostStillCountsOnceItHasBeenRescued`.
