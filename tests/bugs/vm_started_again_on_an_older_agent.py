"""A VM that is started again on an agent of 0.4 goes back to generation 1. The next leader shows it in conflict.

Breaks P99, P18 and P90.

Scene: a real VM moves once, shuts down, and is started again, by its uid, on a host that has yet to be upgraded.
The controller then restarts, and hears that host last. With `control` that host is upgraded first.
"""

from fleet import until, within
from libvirt_rig import disk_xml, domain_xml, run, stamper
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tool_scenes import CONTROL, HandFleet, say

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3, real_vms=True)
    fleet.hosts["r0h2"].programs = None if CONTROL else OLD
    fleet.start()
    (disk := GUEST_RECORD_DIR / "disk").write_bytes(stamper().ljust(1 << 20, b"\0"))
    request = {"id": "a", "domain": domain_xml("a", 32, 1, devices=disk_xml(disk))}
    uid = fleet.post("vms", host="r0h0", **request)["uid"]
    shown = lambda: fleet.get("vms/" + uid)
    brief = lambda: [shown().get(key) for key in ("state", "host", "generation", "reason")]
    start = lambda host: fleet.call("POST", "/v1/vms", request | {"uid": uid, "host": host})
    running = lambda: [
        name for name, host in fleet.hosts.items() if "a" in host.libvirt.domains("--state-running")
    ]
    until(lambda: shown()["state"] == "running", "the VM to run", 90)
    job = "jobs/" + fleet.post("jobs", kind="migrate", vm="a", destination="r0h1")["id"]
    assert until(lambda: fleet.has_stopped(job), "the move", 60)["state"] == "completed"
    fleet.hosts["r0h1"].libvirt.virsh("destroy", "a")
    until(lambda: shown()["state"] == "shut_down", "the shutdown", 60)
    status, answer = until(lambda: (got := start("r0h2"))[0] and got, "an answer", 60)
    if status >= 400:
        return say("refused:", answer)
    until(lambda: running() == ["r0h2"], "the VM to run again", 60)
    within(10, lambda: shown()["state"] == "running")
    say("started:", answer["generation"], brief())
    wake = fleet.hosts["r0h2"].crash()
    fleet.controllers["c0"].restart()
    until(lambda: fleet.host("r0h1")["reachable"], "its last host", 30)
    say("unheard:", brief())
    wake()
    until(lambda: fleet.host("r0h2")["reachable"], "its host", 30)
    within(10, lambda: shown()["state"] == "running")
    say("heard:", before := brief(), running(), fleet.concerns())
    if before[0] != "running":
        return f"the VM runs only on {running()}, but is shown as {before}"


if __name__ == "__main__":
    run(check)
