# jobs-starved-uplink: behind a starved uplink, pre-copies were restarted in vain

**Fixed.** No release had it.

**How it showed.** The leader left a slow pre-copy for another host, whose path crossed the same uplink.

**Cause.** It could put a slow move down to its source, its destination or their pair, but not to a link that many pairs share.

**Fix.** Slow paths to two hosts are put down to an uplink that both cross, until a quick move crosses it. A move's expected time includes that, so the planner neither chooses such a path nor leaves a move for one.

| on model hosts | restarts before | now | seconds before | now |
| --- | --- | --- | --- | --- |
| a rack of four guests is emptied over an uplink at a thirtieth of its speed | 4 | 0 | 220 | 193 |
| four guests leave a host, and the emptiest rack's uplink is at a hundredth | 4 | 2 | 39 | 21 |

**Test.** `StarvedUplinks.*`, which are those two scenes.

**What is left.** With only one move over the uplink, it takes one restart to learn this. A concern may still name the hosts behind the uplink: to clear them would also clear firmware that slows a whole rack.
