"""A domain is enrolled as it runs, and a controller of 0.3 then leads its cell, as happens until the last is upgraded.

An evacuation that names no mode fails, since every move is ordered in hybrid mode. The VM is unharmed. Breaks P99 and Q37.
Cause: only a leader of 0.4 reads `foreign_ram`. The source aborts a hybrid move that a leader of 0.3 orders.
With `control` the controller restarts as 0.4.
"""

import time

from fleet import until
from libvirt_rig import run
from packaged import CONTROL, Rack, restart

from tests.integration.rigs.previous_release import PROGRAMS as OLD
from tests.integration.rigs.programs import BIN as NEW
from tests.lab.linux import image
from tests.lab.linux.tenants import console_of


def check():
    fleet = Rack(
        NEW, NEW, flags={"default-mode": "hybrid"}
    )  # which is the controllers' own default
    here = fleet.all[0]
    xml = fleet.file(image.domain(image.build(), "web", 128, 1))
    assert here.libvirt.virsh("define", xml) == here.libvirt.virsh("start", "web") == ""
    until(lambda: image.READY in console_of("web"), "web to boot", 120)
    assert (done := fleet.ferry(f"enrol {here.name} --owners-stay")).returncode == 0, done.text
    time.sleep(3)
    until(lambda: "unmovable" not in fleet.get("vms/web"), "web to be movable", 60)
    restart(fleet.controllers["c0"], NEW if CONTROL else OLD)
    until(
        lambda: all(host["reachable"] for host in fleet.get("hosts")["items"]), "the new leader", 60
    )
    if (code := fleet.ferry(f"evacuate {here.name} --timeout 45").returncode) != 0:
        moves = fleet.moves_of("web")
        return f"the evacuation exits with {code} after {len(moves)} moves, of which the last is {moves[-1:]}"


run(check)
