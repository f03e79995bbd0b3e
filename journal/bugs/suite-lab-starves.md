# suite-lab-starves: in a large fleet on a slow machine, the lab and the controllers got almost no CPU

**Fixed.** Only for root, who alone may raise a session's priority.

**Found by.** CI, on a VM whose host was taking much of its CPU time.

**How it showed.** In `in-flight-2000` the cell had 32 terms, so 144 moves could not begin. The lab holds all moves halfway until 2,000 are in flight, so the job ran out of time.
The lab read the logs minutes late, took up to 17 s to end a hang, and said that 12 agents had not counted their stale frames.

**Cause.** Linux shares the cores equally among sessions. Each of 200 agents and 4,000 guests has one, and so had each controller, each member of the store, and the whole lab.
Two of the lab's threads also went through every move each 10 ms. The 12 agents had not answered the lab's last question within 1 s, so it had no counter of theirs.

**Fix.** With 300 guests or more, the lab, the controllers and the store share one session of the highest priority (`sandbox.py`). A trigger's polling keeps to a twentieth of a core. The last question may take 30 s.

**Test.** The scenario itself, on ten cores. Before, the lab printed no progress after 47 s of a run that we ended at 135 s. After, it kept up, and in one whole run no leader stepped down.

**Cost.** The hosts get less of the machine.

**Review.** A tester only read the change. Faults find a controller's processes by id or by network, so they reach it in the shared session too. [The table of replaced checks](../replaced-checks.md) has what it does to the scenarios.
