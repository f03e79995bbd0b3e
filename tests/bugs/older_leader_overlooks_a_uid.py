"""In the middle of an upgrade from 0.4, a new controller passes a start by `uid` to an old leader, which overlooks the uid.

Breaks P99, and openapi.yaml on `uid`.

Scene: a real VM shuts down, and is started again with its `uid`. That is refused, as if its name were in use.
With `unknown` the uid names no guest, and yet a new VM is made. With `control` all controllers are new.
"""

from fleet import until
from libvirt_rig import domain_xml, run
from tool_scenes import CONTROL, FORM, HandFleet

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=1, controllers=3, real_vms=True)
    for controller in fleet.controllers.values():
        controller.programs = None if CONTROL else OLD
    fleet.start()
    request = {"id": "a", "host": "r0h0", "domain": domain_xml("a", 32, 1)}
    uid = "g-0"
    if FORM != "unknown":
        uid = fleet.post("vms", **request)["uid"]
        until(lambda: fleet.get("vms/a")["state"] == "running", "the VM to run", 90)
        fleet.hosts["r0h0"].libvirt.virsh("destroy", "a")
        until(lambda: fleet.get("vms/a")["state"] == "shut_down", "the shutdown", 60)
        until(lambda: not fleet.processes_on("r0h0"), "its process to end", 60)
    leader = until(fleet.leader, "a leader", 30)
    other = next(one for name, one in fleet.controllers.items() if name != leader)
    other.programs = None
    other.restart()
    fleet.controllers = {other.name: other}
    again = lambda: fleet.call("POST", "/v1/vms", request | {"uid": uid})
    status, answer = until(lambda: (got := again())[0] and got, "an answer", 60)
    if status == 201 and answer["uid"] != uid:
        return f"a request to start {uid} again made the new VM {answer['uid']}"
    if "there is already" in answer.get("error", ""):
        return f"the start is refused with no word of the upgrade: {status} {answer['error']}"


if __name__ == "__main__":
    run(check)
