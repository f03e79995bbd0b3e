"""A split guest has waited for seconds when its process and its agent die. Its lost move then shows no stall.

Breaks P42. With `control` the agent lives.
"""

import os
import signal

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("db", "r0h0", 64, pattern="uniform", zero_percent=0)
    fleet.post("jobs", kind="migrate", vm="db", destination="r1h0", bandwidth_mbit=1)
    (move,) = until(lambda: fleet.get("migrations?state=postcopy")["items"], "the split", 60)
    show = lambda: fleet.get(f"migrations/{move['id']}")
    fleet.fault("cut", ("r0h0", "r1h0"))
    until(lambda: show()["stall_s"] > 3, "a stall", 30)
    pid = fleet.hosts["r1h0"].guests()[0][2]
    start_again = (lambda: None) if CONTROL else fleet.hosts["r1h0"].crash()
    os.kill(pid, signal.SIGKILL)
    start_again()
    until(lambda: show()["state"] == "lost", "the loss", 60)
    if within(2, lambda: show()["stall_s"] < 3):
        return f"the move had over 3 s of stall, and now has {show()['stall_s']:.3f} s"


main(check)
