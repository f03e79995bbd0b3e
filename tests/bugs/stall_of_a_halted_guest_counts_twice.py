"""A move that was called lost shows more stall than the time that it lasted.

A vCPU waits for a page through a cut, and the source is then declared dead. It returns, and the move completes.
With `control` nobody declares it dead.
"""

import time

from admitted_rig import CONTROL
from fleet import Fleet, main, until


def check():
    fleet = Fleet(host_link_mbit=100, power_probe=False)
    fleet.start()
    fleet.boot("vm", "r0h0", 64, pattern="uniform", accesses_per_s=500)
    began = time.time()
    fleet.post("jobs", kind="migrate", vm="vm", destination="r1h0")
    until(lambda: fleet.get("migrations?state=postcopy")["items"], "the split", 30)
    cut = fleet.fault("cut", "r0h0")
    time.sleep(10)
    if not CONTROL:
        fleet.post("hosts/r0h0/declare-dead")
    time.sleep(5)
    cut.end()
    (move,) = until(lambda: fleet.get("migrations?state=completed")["items"], "the end", 60)
    if move["stall_s"] > (took_s := time.time() - began) + 1:
        return f"the move took {took_s:.0f} s in all, and is shown with {move['stall_s']:.0f} s of stall"


main(check)
