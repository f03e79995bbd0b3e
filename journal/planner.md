# What the planner starts, and where

*2027-01-04*

**The problem.** A guest stalls, and can be frozen by a fault, for as long as it is split across two
hosts. The job must also be quick, and move few guests twice. These pull against each other.

**How it was measured.** `journal/experiments/planner-policies/compare.py` builds the planner of commit a5f45b0
once for each policy, with the edits that it lists, and rolls three uneven fleets in the [fluid model](forecast.md)
of that time (300, 60 and 5 runs each). That commit's model took a guest to be blocked for 10% of
its split. Moves, stall and split are for each guest; "frozen" is guests for each switch reboot.

| 16 hosts, half full, 5 s patches | job s | moves | stall s | split s | % cross-rack | frozen |
| --- | --- | --- | --- | --- | --- | --- |
| first version | 67 | 1.13 | 0.51 | 2.7 | 36 | 0.66 |
| start all that the ceilings allow | 67 | 1.13 | 2.57 | 11.8 | 58 | 3.99 |
| prepare nothing ahead | 73 | 1.12 | 0.47 | 2.6 | 16 | 0.51 |
| no liking for the own rack | 66 | 1.13 | 0.58 | 2.7 | 64 | 0.84 |
| hosts not spread over racks | 62 | 1.11 | 0.52 | 2.6 | 44 | 0.77 |
| never wait for patched room | 65 | 1.26 | 0.53 | 2.9 | 25 | 0.64 |
| a first wave of one host | 81 | 1.02 | 0.50 | 2.4 | 46 | 0.55 |
| heavy hosts first, after the first wave | 69 | 1.13 | 0.50 | 2.7 | 31 | 0.62 |
| wait for room in the own rack | 77 | 1.13 | 0.44 | 2.6 | 1 | 0.43 |
| own rack before an idle link | 67 | 1.13 | 0.49 | 2.6 | 26 | 0.62 |
| hosts with room in their rack first | 67 | 1.13 | 0.51 | 2.7 | 36 | 0.66 |
| the same, and no limit for each rack | 61 | 1.13 | 0.53 | 2.7 | 38 | 0.82 |
| chosen: own rack first, for hosts and for guests | 67 | 1.13 | 0.49 | 2.6 | 26 | 0.62 |

| 48 hosts, 80% full, 5 s patches | job s | moves | stall s | split s | % cross-rack | frozen |
| --- | --- | --- | --- | --- | --- | --- |
| first version | 168 | 1.10 | 0.51 | 2.9 | 47 | 1.27 |
| start all that the ceilings allow | 170 | 1.11 | 2.19 | 12.7 | 55 | 5.63 |
| prepare nothing ahead | 185 | 1.09 | 0.48 | 2.9 | 36 | 1.02 |
| no liking for the own rack | 169 | 1.10 | 0.51 | 2.9 | 59 | 1.29 |
| hosts not spread over racks | 169 | 1.10 | 0.47 | 2.9 | 33 | 1.07 |
| never wait for patched room | 160 | 1.14 | 0.52 | 3.0 | 58 | 1.40 |
| a first wave of one host | 211 | 1.01 | 0.49 | 2.8 | 53 | 0.98 |
| heavy hosts first, after the first wave | 190 | 1.10 | 0.47 | 2.9 | 30 | 0.95 |
| wait for room in the own rack | 219 | 1.10 | 0.42 | 2.8 | 4 | 0.65 |
| own rack before an idle link | 167 | 1.10 | 0.49 | 2.9 | 42 | 1.19 |
| hosts with room in their rack first | 168 | 1.10 | 0.49 | 2.9 | 36 | 1.14 |
| the same, and no limit for each rack | 164 | 1.10 | 0.48 | 2.9 | 37 | 1.15 |
| chosen: own rack first, for hosts and for guests | 168 | 1.10 | 0.48 | 2.9 | 33 | 1.12 |

| one cell of the weekend | job s | moves | stall s | split s | % cross-rack | frozen |
| --- | --- | --- | --- | --- | --- | --- |
| first version | 29,270 | 1.04 | 9.66 | 91.0 | 53 | 0.67 |
| start all that the ceilings allow | 28,462 | 1.04 | 40.99 | 390.4 | 70 | 2.95 |
| prepare nothing ahead | 31,170 | 1.04 | 9.52 | 90.9 | 40 | 0.52 |
| no liking for the own rack | 29,411 | 1.04 | 9.69 | 91.3 | 81 | 0.73 |
| hosts not spread over racks | 28,949 | 1.04 | 9.55 | 90.6 | 42 | 0.57 |
| never wait for patched room | 27,814 | 1.17 | 10.14 | 98.0 | 32 | 0.55 |
| a first wave of one host | 31,444 | 1.00 | 9.44 | 89.3 | 56 | 0.61 |
| heavy hosts first, after the first wave | 32,797 | 1.04 | 9.52 | 91.0 | 61 | 0.54 |
| wait for room in the own rack | 77,817 | 1.04 | 9.40 | 90.6 | 3 | 0.15 |
| own rack before an idle link | 29,324 | 1.04 | 9.50 | 91.0 | 47 | 0.54 |
| hosts with room in their rack first | 29,006 | 1.04 | 9.54 | 91.0 | 41 | 0.54 |
| the same, and no limit for each rack | 28,967 | 1.04 | 9.49 | 90.8 | 43 | 0.54 |
| chosen: own rack first, for hosts and for guests | 29,123 | 1.04 | 9.51 | 90.9 | 38 | 0.57 |

**Chosen, and why.**
- *Only what the links serve* is the one large effect: over four times less stall than filling the
  ceilings, for at most 3% more time.
- *Preparing ahead* saves 6 to 9% of the time. It was expected to be free, and is not: destinations are
  chosen earlier, so more moves leave their rack and a reboot freezes about a quarter more. Putting the own
  rack before an idle link, and first emptying hosts whose rack has room, won part of that back for no time.
- *Waiting for patched room* costs 3 to 5% of the time, and saves 4 to 13 moves in a hundred guests. A first wave of
  one host moves nearly every guest once, but takes up to a quarter longer.
- *Waiting for room in the own rack* has the least stall on every fleet, and was the tempting one: on the
  small fleet it costs only 10 s. With 45-minute patches it takes 2.7 times as long, because the empty hosts
  are in some racks only. Rejected.
- *Heavy hosts first* was expected to shorten the job's tail. It was slower everywhere: light hosts make
  patched room grow faster.
- *Spreading hosts over racks* helps on the small fleet only (0.66 frozen against 0.77, for 8% more time), and
  is no better than not spreading on the larger two. It is kept because it bounds what one switch can
  freeze, which a mean over random reboots hardly shows.

**What only real processes showed.**
- A destination counts its channel as down while it prepares. After a slow prepare, a move looked paused at the moment of
  its commit, so the next was let go beside it and both took 5.1 s instead of 2.8. A pause now needs the state too.
- In `drain-rack`, the host with most to send got only every other turn, because hosts with no move were
  preferred when preparing as well as when starting. It then ran alone for the last 6 s, on half of the uplink.
  With that mended the job took 77.8 s instead of 83.6 (single runs; the machine was also less busy).
- With no hints, 8 hosts of 500 Mbit/s behind an uplink of 2,000 settled on 5 moves at a time, one more than
  it serves, and took 1.15 times the links' bound.
- A controller that was itself overloaded took thousands of hosts for flapping, and started nothing on them.

**A rule that was removed.** *2027-01-05.* `ba8afabb` let a host whose backlog stood out go ahead of the others, to shorten `drain-rack`, and recorded no figures.
We forecast 100 random uneven fleets of each kind with and without it ([the script](experiments/planner-policies/critical_hosts.py)). It took 50 lines and three constants.

| without the rule | the job's time, mean | fleets over 1% slower | over 1% faster |
| --- | --- | --- | --- |
| a rack of 6 hosts is evacuated | +0.1% | 1 (by 8%) | 0 |
| a rack of 20 large hosts | the same | 0 | 0 |
| 18 hosts are rolled | +0.2% | 13 | 12 |
