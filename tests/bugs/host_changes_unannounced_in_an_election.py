"""A host is announced as dead, and boots again while the controller restarts. No event ever says that it is back.

So the last word of `ferry events --host` and of every webhook is `dead`, for a host that is in service. The nearest promise is P39.
With `control` the controller stays up.
"""

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, leader_of


def check():
    fleet = Fleet(racks=1, power_probe=True)
    fleet.start()
    told = lambda: [event["state"] for event in fleet.get("events?kind=host&host=r0h0")["items"]]
    power_on = fleet.hosts["r0h0"].power_off()
    until(lambda: "dead" in told(), "the event", 30)
    if not CONTROL:
        leader_of(fleet).restart()
    power_on()
    until(lambda: fleet.get("hosts/r0h0")["state"] == "in_service", "the host's return", 30)
    if not within(8, lambda: told()[-1] == "in_service"):
        return f"r0h0 is in service, but its events are: {', '.join(told())}"


main(check)
