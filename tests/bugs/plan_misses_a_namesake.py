"""The only other host keeps an old definition that makes it refuse a VM. The planner still counts on that host.

    (default)  it has the VM's name. A dry run knows that now, but `ferry plan` says that the roll fits
    uuid       it has the VM's UUID under another name, as after a rename. The dry run fits, and the job fails

Breaks P150 and Q77. With `control` the old domain is undefined first.
"""

import re
import sys

from libvirt_rig import domain_xml, run, within
from small_vms import CONTROL, Rack, one_line


def with_uuid(name, digit):
    xml = re.sub("<uuid>.*?</uuid>", "", domain_xml(name, 32, 1))
    return xml.replace("</name>", f"</name><uuid>{digit * 32}</uuid>", 1)


def check():
    a, b = (rack := Rack(flags={"patch-command": "true"})).all
    old, digit = ("old", "1") if "uuid" in sys.argv else ("web", "2")
    rack.launch(with_uuid(old, digit), b)
    rack.remove(old)
    if CONTROL:
        assert b.libvirt.virsh("undefine", old) == ""
    rack.launch(with_uuid("web", "1"), a)
    fits = within(3, lambda: rack.ferry(f"evacuate {a.name} --dry-run").returncode == 0)
    assert fits or not CONTROL
    if "uuid" in sys.argv:
        if fits and (done := rack.ferry(f"evacuate {a.name} --timeout 25")).returncode != 0:
            why = {move.get("reason") for move in rack.get("migrations")["items"]}
            return f"the dry run fitted, and the job exits with {done.returncode}: {one_line(why)}"
        return None
    assert (listed := rack.ferry("inventory --host-link-mbit 10000 --patch-s 60")).returncode == 0
    plan, roll = rack.ferry(f"plan {rack.file(listed.text)}"), rack.ferry("roll all --dry-run")
    if (plan.returncode == 0) != (roll.returncode == 0):
        return f"`ferry plan` exits with {plan.returncode}; a dry run: {one_line(roll.text)[-300:]}"


run(check)
