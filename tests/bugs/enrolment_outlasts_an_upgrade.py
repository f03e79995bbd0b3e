"""A domain is enrolled under 0.4 while it is off. The package is upgraded, and then the domain is started.

Its ferry-qemu and the library in its QEMU are then of two releases. It must start, leave and come back all the same (P99).
With `back` it is enrolled under this release, and started under 0.4.
"""

import sys

import packaged
from fleet import ENDED, until
from libvirt_rig import is_stamped, run
from packaged import NEW, Rack
from promise_scenes import must_ferry

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    first, then = (NEW, OLD) if "back" in sys.argv else (OLD, NEW)
    fleet = Rack(first, then)
    here = fleet.all[0]
    xml, disk = fleet.stamping_domain("web")
    assert here.libvirt.virsh("define", xml) == ""
    must_ferry(fleet, f"vm enrol web --host r0h0 --libvirt {here.libvirt.uri}")
    defined = lambda: here.libvirt.virsh("dumpxml", "--inactive", "web")
    until(lambda: "ferry-emulator" in defined(), "the enrolment", 60)
    fleet.install(here, then)
    if said := here.libvirt.virsh("start", "web"):
        return f"the enrolled domain does not start: {packaged.one_line(said)}"
    until(lambda: fleet.shown("web")[0] == "running", "web to run", 60)
    ended = lambda job: (now := fleet.get("jobs/" + job))["state"] in ENDED and now
    for host in "r0h1", "r0h0":
        job = fleet.post("jobs", kind="migrate", vm="web", destination=host)["id"]
        if (end := until(lambda job=job: ended(job), "the move", 90))["state"] != "completed":
            return f"its move to {host} {end['state']}: {end['reason']}"
    if not is_stamped(disk):
        return "it has moved, and no longer writes to its disk"


run(check)
