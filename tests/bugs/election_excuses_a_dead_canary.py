"""After a change of leader, a canary that its firmware switches off is taken to be off on purpose, and the roll patches the next host.

Breaks P68, P69 and P85: a patched host that is dead fails, unless an operator has closed it since its patch.

Scene: both hosts were cordoned before the roll. The controller restarts while the first soaks. That host then loses power, as the probe sees, and is switched on again.
A new leader does not know when the patch ended (`Visit::since` is not stored), so every cordon seems later. With `control` the controller does not restart.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1)
    fleet.start()
    for host in fleet.hosts:
        fleet.post(f"hosts/{host}/cordon")
    roll = fleet.roll(soak_s=600)
    until(lambda: fleet.get(roll)["hosts"]["done"], "a patched host", 30)
    canary = fleet.flashes[0]["host"]
    if not CONTROL:
        fleet.elect()
    power_on = fleet.hosts[canary].power_off()
    until(lambda: fleet.get(f"hosts/{canary}")["state"] == "dead", "the power probe", 30)
    if within(5, lambda: fleet.get(roll)["halted"]):
        return say(fleet.story(roll))
    power_on()
    fleet.post(roll + "/change", soak_s=2)
    fleet.outcome(roll, 30)
    return f"the canary {canary} was shown as dead in its soak; the roll patched {len(fleet.flashes)} hosts, and is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
