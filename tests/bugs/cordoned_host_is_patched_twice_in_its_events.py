"""A roll patches a host that an operator has cordoned. Its events say `cordoned`, and then `patching` again.

Breaks openapi.yaml's "the state that its subject entered". With `control` it is not cordoned.
"""

from fleet import main, shell_script
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(
        racks=1, hosts_per_rack=3, flags={"health-command": shell_script("health", "true")}
    )
    fleet.start()
    if not CONTROL:
        for host in fleet.hosts:
            fleet.post(f"hosts/{host}/cordon")
    assert fleet.outcome(fleet.roll(soak_s=0), 50)["state"] == "completed"
    for host in fleet.hosts:
        told = [event["state"] for event in fleet.get(f"events?kind=host&host={host}")["items"]]
        if told.count("patching") != 1:
            return f"{host} was patched once, but its events are: {', '.join(told)}"


main(check)
