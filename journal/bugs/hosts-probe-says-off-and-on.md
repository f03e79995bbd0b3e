# hosts-probe-says-off-and-on: a power probe that printed `off` and then `on` had its host called dead

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A probe asked both of a silent host's outlets, and printed `off` and `on`, each on a line. The host's guest was shown as lost while it ran (P30, P49).

**Cause.** The controller read only the first line of what the probe printed.

**Fix.** It reads all of it. Anything but one word, `on` or `off`, means that the probe doesn't know, as the reference always said.

**Test.** `probe_says_off_and_on`.

**Cost.** A probe that prints more lines after its `off` no longer proves a death, so its hosts' losses stay presumed.

**Review.** A tester froze 13 hosts' agents, and gave each another probe, in one run. No guest was lost if `on` followed `off` after a line end, a zero byte, 400 empty lines or a second's pause, if the probe exited with 1, or if it printed nothing, empty lines or `on`.
A lone `off` was still believed with no line end, with `\r\n` and an empty line, and with a warning on standard error. By reading, nothing else uses what a command prints when it succeeds.
