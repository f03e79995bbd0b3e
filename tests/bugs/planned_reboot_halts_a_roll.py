"""The reboot of a host that Ferry has called safe fails it as "dead after its patch", if the power probe sees it off.

Breaks P85: a reboot fails only a host that is in service.

Scene: while a roll runs, the operator cordons an empty patched host, is told that it is safe, and power-cycles it. With `control` there is no power probe.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, all_hosts_heard
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, power_probe=not CONTROL)
    fleet.start()
    roll = fleet.roll(soak_s=600)
    until(lambda: fleet.get(roll)["hosts"]["done"], "a patched host", 30)
    host = fleet.flashes[0]["host"]
    fleet.post(f"hosts/{host}/cordon")
    until(lambda: fleet.get(f"hosts/{host}")["safe_to_reboot"], "it to be safe", 30)
    power_on = fleet.hosts[host].power_off()
    within(10, lambda: fleet.get(f"hosts/{host}")["state"] == "dead")
    power_on()
    until(lambda: all_hosts_heard(fleet), "its return", 30)
    if within(3, lambda: fleet.get(roll)["halted"]):
        return f"after a reboot that Ferry called safe, the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
