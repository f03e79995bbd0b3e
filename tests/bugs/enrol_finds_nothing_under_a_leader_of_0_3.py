"""Two of three controllers and every agent run 0.4. The third runs 0.3, and leads the cell. A host runs a plain domain.

`ferry enrol all`, asked of a controller of 0.4, enrols nothing, and exits with 0. Breaks P99, and hypervisor.md, Enrolling running domains.
Cause: a leader of 0.3 never fills `unknown_domains`, and api/enrol.cc:80-84 takes that for a host that has none.
With `control` the leader runs 0.4 too.
"""

import time

from fleet import until
from libvirt_rig import run
from packaged import CONTROL, Rack, one_line, restart

from tests.integration.rigs.previous_release import PROGRAMS as OLD
from tests.integration.rigs.programs import BIN as NEW


def check():
    fleet = Rack(NEW, controllers=3)
    (host,) = fleet.all
    xml, _ = fleet.stamping_domain("web")
    assert host.libvirt.virsh("define", xml) == host.libvirt.virsh("start", "web") == ""
    until(lambda: "web" in fleet.ferry("enrol all --dry-run").text, "the domain to be listed", 60)
    asked, other, last = fleet.controllers.values()
    restart(last, NEW if CONTROL else OLD)
    returns = [controller.crash() for controller in (asked, other)]
    until(lambda: fleet.leader() == last.name, "the last controller to lead", 60)
    for start_again in returns:
        start_again()
    time.sleep(8)
    assert fleet.leader() == last.name and fleet.get(f"hosts/{host.name}")["reachable"]
    done = fleet.ferry(f"--controller {asked.place.address} enrol all --owners-stay")
    assert done.returncode == 0 or not CONTROL, done.text
    if done.returncode == 0 and not fleet.get("vms")["items"]:
        return f"web runs on {host.name} and is not enrolled, but `ferry enrol all` exits with 0: {one_line(done.text)}"


run(check)
