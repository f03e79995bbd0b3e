"""A running VM's card is moved to another bridge with `virsh update-device`. Ferry still demands the old one of every destination.

So a host that has just the new bridge is ruled out, for a false reason, and the evacuation is refused. With `control` the VM begins on the new bridge.
Cause: `machine.needs` is worked out once, from the XML at creation (src/wire/machine.cc), and the planner goes by that for life.
"""

import re

from libvirt_rig import *


def check():
    fleet = Fleet(racks=1, real_vms=True)
    for name, host in fleet.hosts.items():
        with host.on_its_network():
            system.batch("ip", ["link add new type bridge", "link set new up"])
        host.flags["vm-bridges"] = "tenants,new" if name == "r0h0" else "new"
    fleet.start()
    virsh, xml = fleet.hosts["r0h0"].libvirt.virsh, domain_xml("web", 32, 1, nic=True)
    rewired = lambda text: text.replace("bridge='tenants'", "bridge='new'")
    fleet.post("vms", id="web", host="r0h0", domain=rewired(xml) if "control" in sys.argv else xml)
    until(lambda: fleet.get("vms/web")["state"] == "running", "the VM to run", 60)
    until(
        lambda: "web" in fleet.hosts["r0h0"].libvirt.domains("--persistent"), "its definition", 30
    )
    card = re.search("<interface.*</interface>", virsh("dumpxml", "web"), re.S)[0]
    (path := sandbox.ROOT / "card.xml").write_text(rewired(card))
    virsh("update-device", "web", path, "--live", "--config")
    assert "bridge='tenants'" not in virsh("dumpxml", "web") + virsh("dumpxml", "web", "--inactive")
    # A look ends with this call, so the second look is the first that surely began after the change.
    looks, is_judged = [time.monotonic()], threading.Event()

    def allow_one_look(_, call):
        if call == GET_JOB_INFO and not is_judged.is_set():
            looks.append(time.monotonic())
            if len(looks) > 2:
                is_judged.wait()

    relay(fleet.hosts["r0h0"], allow_one_look)
    has_heard = within(120, lambda: fleet.ferry("evacuate r0h0 --dry-run").returncode == 0)
    is_judged.set()
    if not has_heard:
        return "web no longer uses the bridge 'tenants', and one look did not tell the planner"
    if any(later - earlier > 20 for earlier, later in zip(looks, looks[1:])):
        return "Ferry did not look at web for 20 s, and the guide says every 10 s"
    done = fleet.ferry("evacuate r0h0 --timeout 180")
    if done.returncode != 0:
        assert "tenants" in done.text, done.text
        return f"web no longer uses the bridge 'tenants', and its evacuation exits with {done.returncode}: {done.text.strip()}"


run(check)
