"""A domain is enrolled on a host, which then loses power. Once the guest is presumed lost, the enrolment is repeated.

`ferry vm enrol` says "enrolled" and exits with 0, though no host waits for the domain.
Cause: the API takes the request for a repeat of the first, and the command took `presumed_lost` for a success.
"""

from libvirt_rig import *


def check():
    fleet = Fleet(
        racks=1,
        hosts_per_rack=3,
        real_vms=True,
        power_probe=False,
        flags={"presume-lost-after-s": 5},
    )
    fleet.start()
    here = fleet.hosts["r0h0"].libvirt
    (xml := sandbox.ROOT / "db.xml").write_text(domain_xml("db", 32, 1))
    enrol = lambda: fleet.ferry(f"vm enrol db --host r0h1 --libvirt {here.uri}")
    state = lambda: fleet.get("vms/db")["state"]
    assert here.virsh("define", xml) == here.virsh("start", "db") == ""
    assert (done := enrol()).returncode == 0, done.text
    until(lambda: state() == "stopped", "the enrolment", 120)
    fleet.hosts["r0h1"].power_off()
    until(lambda: state() == "presumed_lost", "the presumption", 120)
    if (done := enrol()).returncode == 0:
        return f"db is presumed lost, and `ferry vm enrol` says: {done.text.strip()}"
    assert done.returncode == 5 and "presumed_lost" in done.text, done.text


run(check)
