"""A split guest's source is wrongly declared dead, and returns, but can't reach the destination. The guest stays halted, and its stall does not grow.

Breaks P42. Cause: the leader took no figures from an orphaned destination, although its move was in flight again.
"""

from admitted_rig import state_of
from fleet import Fleet, main, until, within


def check():
    fleet = Fleet(power_probe=False)
    fleet.start()
    fleet.boot("vm", "r0h0", 64)
    fleet.post("jobs", kind="migrate", vm="vm", destination="r1h0", bandwidth_mbit=2)
    move = lambda: next(iter(fleet.get("migrations")["items"]), {})
    until(lambda: move().get("state") == "postcopy", "the split", 60)
    fleet.fault("cut", ("r0h0", "r1h0"))
    silence = fleet.fault("crash", "r0h0")
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the silence", 60)
    fleet.post("hosts/r0h0/declare-dead")
    until(lambda: state_of(fleet, "vm") == "lost", "the loss", 60)
    silence.end()
    until(lambda: move()["state"] == "paused", "the loss to be retracted", 60)
    before = move()["stall_s"]
    if not within(30, lambda: move()["stall_s"] > before + 2):
        return f"the guest has been halted for 30 s more, and its stall has gone from {before} s to {move()['stall_s']} s"


main(check)
