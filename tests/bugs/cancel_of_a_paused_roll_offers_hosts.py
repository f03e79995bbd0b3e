"""A roll by hand is paused and then cancelled. While its last move ends, it calls a host safe to patch again. Breaks P56.

With `control` it is only paused.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("db", "r0h0", 128)
    roll = fleet.roll(["r0h0", "r0h1"], canary_hosts=0, max_hosts_down=2, bandwidth_mbit=8)
    until(lambda: fleet.due() and fleet.get("vms/db")["host"] != "r0h0", "the handover", 30)
    fleet.post(roll + "/pause")
    assert not fleet.due()
    if not CONTROL:
        fleet.post(roll + "/cancel")
    if within(5, fleet.due) and not within(5, lambda: not fleet.due()):
        return f"the roll is {fleet.story(roll)}, and {fleet.due()} is patching and safe again"


if __name__ == "__main__":
    main(check)
