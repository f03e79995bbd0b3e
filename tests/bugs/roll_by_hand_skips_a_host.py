"""A roll with no patch command and no level never offers a host whose level has changed for another reason, and completes.

Breaks P68 ("every patched host passes the health command"), P40, and controller.md: without a command, "the roll waits for you to patch each host".

Scene: the roll is for firmware, and the level is the kernel's package. While the canary is down, a waiting host gets a newer package,
and its agent is restarted, as by an upgrade of Ferry. It is neither emptied nor rebooted. With `control` its level file stays as it was.
"""

from fleet import main, until
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.fill(["r0h1", "r0h2"])
    roll = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=1)["id"]
    assert until(fleet.due, "the canary", 30) == ["r0h0"]
    level = "unpatched" if CONTROL else "newer-kernel"
    fleet.hosts["r0h2"].patch_level_file.write_text(level + "\n")
    fleet.hosts["r0h2"].restart()
    until(lambda: fleet.host("r0h2")["patch_level"] == level, "its level", 30)
    shown = fleet.patch_until(lambda: fleet.has_stopped(roll))
    if shown["state"] == "completed" and "r0h2" not in f"{fleet.flashed}{shown.get('reason')}":
        return f"r0h2 was never emptied, offered or rebooted, but the roll is {fleet.story(roll)}, with hosts {shown['hosts']}"


if __name__ == "__main__":
    main(check)
