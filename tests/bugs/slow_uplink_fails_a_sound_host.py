"""A rack's uplink is slow. The roll fails the sound canary whose guest crosses it, and halts.

Breaks P85: "A host fails for the causes that the guide lists, and for no other."
Cause: the source's test stayed inside its rack, was quick, and so put the blame on the canary (jobs/dispatch.cc).
With `source` it is the uplink of the source's rack.
With `alone` the canary's rack has no other open host, so no test can cross its uplink.
"""

from fleet import main, until
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(host_link_mbit=400, flags={"stuck-after-s": 40})
    fleet.start()
    for name in "abc":
        fleet.boot(name, "r1h0", 16, accesses_per_s=20)
    if FORM == "alone":
        fleet.post("hosts/r0h1/cordon")
    fleet.fault("slow", "r1" if FORM == "source" else "r0", mbit=12)
    roll = fleet.roll(["r0h0", "r1h0"], soak_s=2, max_hosts_down=1)
    until(lambda: "slower" in fleet.get(roll).get("held", ""), "the hold", 90)
    if fleet.outcome(roll, 240)["state"] != "completed":
        return f"only an uplink is slow, and the roll is {fleet.story(roll)}"


main(check)
