"""If a roll's cells take turns, one silent rack keeps every later cell from starting.

Breaks P166: "A roll goes on past a rack that is silent or flaps".

Scene: a roll with the default limits covers two cells of two racks. A switch of the first cell is down.
With `raised` the operator then raises `max_hosts_down` to 4, which frees no cell either (P57).
With `control` the roll may have two hosts down, so that its cells take no turns.
"""

from fleet import main, until
from tool_scenes import CONTROL, FORM, HandFleet, say


def check():
    fleet = HandFleet(racks=4, hosts_per_rack=2, racks_per_cell=2, flags={"stuck-after-s": 5})
    fleet.start()
    fleet.fill([name for name in fleet.hosts if name != "r0h0"])
    roll = fleet.roll(soak_s=1, **{"max_hosts_down": 2} if CONTROL else {})
    assert until(fleet.due, "the canary", 30) == ["r0h0"]
    fleet.fault("switch_reboot", "r1")
    assert fleet.patch_until(lambda: "r0h1" in fleet.flashed)
    if FORM == "raised":
        fleet.post(roll + "/change", max_hosts_down=4)
    goes_on = fleet.patch_until(lambda: any(name >= "r2" for name in fleet.flashed), 25)
    say(fleet.story(roll), fleet.concerns())
    if not goes_on:
        return f"rack r1 is silent, and for 25 s no host was down and the second cell did not begin; the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
