"""The last unpatched host of a small roll has a slow card. The roll fails the sound host to which it sends, and halts.

Breaks P84: "A host that seems slow is cleared if its source is shown to be the slow one."
With `firmware` that source is sound, and the second patched host is slow. The roll must then halt.
"""

from fleet import main, until
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(
        racks=1,
        hosts_per_rack=3,
        host_link_mbit=400,
        host_memory_mib=128,
        flags={"stuck-after-s": 30},
    )
    fleet.start()
    fleet.boot("first", "r0h1", 48, more={"host_selector": "name!=r0h2"}, accesses_per_s=20)
    fleet.boot("last", "r0h2", 12, more={"host_selector": "name!=r0h0"}, accesses_per_s=20)
    fleet.boot("next", "r0h2", 40, more={"host_selector": "name!=r0h0"}, accesses_per_s=20)
    slow = "r0h1" if FORM == "firmware" else "r0h2"
    fleet.after_flash = lambda host: host == "r0h1" and fleet.fault("slow", slow, mbit=16)
    roll = fleet.roll(soak_s=2, max_hosts_down=1)
    until(lambda: "slower" in fleet.get(roll).get("held", ""), "the hold", 90)
    assert [flash["host"] for flash in fleet.flashes] == ["r0h0", "r0h1"], fleet.flashes
    if fleet.outcome(roll, 180)["state"] != ("halted" if FORM == "firmware" else "completed"):
        return f"{slow} is slow, and the roll is {fleet.story(roll)}"


main(check)
