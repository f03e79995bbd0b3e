"""A roll completes after a backup. The site loses power, and the backup is restored. Every host then "failed in a roll".

Breaks P85 and P151. The runbook says only that such a host is cordoned. With `control` the backup is from after the roll.
"""

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import main, until
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1)
    fleet.start()
    if not CONTROL:
        back_up(fleet)
    assert fleet.outcome(fleet.roll(soak_s=1), 60)["state"] == "completed"
    if CONTROL:
        back_up(fleet)
    switches = [host.power_off() for host in fleet.hosts.values()]
    restore(fleet)
    fleet.controllers["c0"].restart()
    for power_on in switches:
        power_on()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    reasons = {host["id"]: host.get("reason", "") for host in fleet.get("hosts")["items"]}
    if any("failed" in reason for reason in reasons.values()):
        return f"hosts that had passed their roll are shown as {reasons}"


main(check)
