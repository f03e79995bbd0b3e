"""A domain is enrolled under 0.4 while it is off. The package goes back to 0.3, and the domain is started.

The VM runs, but can move to no host of either release, even once its own is upgraded again. The reason that
is given, about its leases, is false: no host has a lock manager. Breaks Q37 and P99.
Cause: the waiting ferry-qemu of 0.4 asks the library of 0.3 for kFindLockManager (qemu/main.cc:183), and that
library answers every request that it does not know with success.
With `control` the domain is started before the package goes back.
"""

from fleet import until
from libvirt_rig import is_stamped, run
from packaged import CONTROL, Rack

from tests.integration.rigs.previous_release import PROGRAMS as OLD
from tests.integration.rigs.programs import BIN as NEW


def check():
    fleet = Rack(NEW, NEW)
    here, there = fleet.all
    xml, disk = fleet.stamping_domain("web")
    assert here.libvirt.virsh("define", xml) == ""
    done = fleet.ferry(f"vm enrol web --host {here.name} --libvirt {here.libvirt.uri}")
    assert done.returncode == 0, done.text
    until(
        lambda: "ferry-emulator" in here.libvirt.virsh("dumpxml", "--inactive", "web"),
        "the enrolment",
    )
    if CONTROL:
        assert here.libvirt.virsh("start", "web") == ""
    fleet.install(here, OLD)
    if not CONTROL and here.libvirt.virsh("start", "web"):
        return None  # a refusal harms nothing
    until(lambda: fleet.shown("web")[0] == "running", "web to run", 60)
    assert is_stamped(disk)
    fleet.install(here, NEW)
    if fleet.ferry(f"evacuate {here.name} --timeout 40").returncode != 0:
        return f"web runs, and can't be moved although every program is of 0.4 again: {fleet.moves_of('web')[-1:]}"


run(check)
