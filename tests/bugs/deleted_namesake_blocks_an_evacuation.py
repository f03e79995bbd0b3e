"""A VM is deleted, and created again on another host. The definition that Ferry's own deletion left now refuses every move to the first host.

The planner does not know: a dry run fits, and the evacuation fails. In 0.4 it completed. With `three` another host is free too.
Breaks Q77. With `control` the old domain is undefined first.
"""

import sys

from libvirt_rig import domain_xml, run
from small_vms import CONTROL, Rack, one_line


def check():
    rack = Rack(3 if "three" in sys.argv else 2)
    a, b, *_ = rack.all
    rack.launch(domain_xml("web", 32, 1), b)
    rack.remove("web")
    if CONTROL:
        assert b.libvirt.virsh("undefine", "web") == ""
    rack.launch(domain_xml("web", 32, 1), a)
    if rack.ferry(f"evacuate {a.name} --dry-run").returncode != 0:
        assert not CONTROL
        return None
    if (done := rack.ferry(f"evacuate {a.name} --timeout 35")).returncode != 0:
        return f"the dry run fitted, and the VM stays: {one_line(done.text)[-400:]}"


run(check)
