# The simulator: what is real in it, and what it took to find bugs

*2027-01-04*

**Problem.** Twenty thousand runs must fit in a test, and each must get a guest into trouble.

**The agent was mirrored at first, not linked.** The two cores were pure, but the agent's host-level code was
bound to threads, processes and files. Putting an interface under it would have made the simulator
cover about 500 more lines, at the price of reshaping code that several people were changing. We
mirrored those lines instead, under the same names. Only this option was built. Its cost showed at
once: in the first hour the real agent changed three times in ways that the mirror had to follow. The
mirror has [since gone](host-core.md).

**Pages are numbers**, each write a new one, and guests have at most 330. So every held page is
compared with the truth after every step, and a seed still takes about 5 ms.

**Faults follow milestones.** A move takes milliseconds and a storm seconds, so faults also strike
just after a migration's steps, and each seed uses only some of the kinds. The counters showed one
path that this never reached in 60,000 seeds: a second control block needs a lost report, a killed
guest and a forgetful agent within one second. It got a fault of its own, and now occurs some 70 times
in 20,000.

**What it found** is in [bugs-found.md](bugs-found.md). We expected trouble in the handover and the
fence, and found none there; but a redial that never came took 400,000 seeds to show. Most bugs were in the controller, were failures to *finish*, and showed
only because each run heals and then demands an end. Four checks were wrong at first, and were
corrected: a destination may start, finish and complete in one step; a second control block may abort
though the first had started; the last job must be submitted again if its leader falls; and a move
known only from a rolled-back store can't be told from its retry between the same hosts.

