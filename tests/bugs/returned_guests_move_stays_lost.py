"""A rack is cut off in mid-move, both ends are wrongly declared dead, and the lost guest is deleted.
The two hosts end the move before any leader hears them again. The guest is then listed as running,
but its move stays `lost`. With `control` the guest is not deleted, and the move gets its true end.
"""

from promise_scenes import *
from tests.lab.plan.topology import MAIN


def check():
    fleet = KeyedFleet(hold=["half"], power_probe=False)
    fleet.start()
    fleet.boot("db", "r0h0")
    uid = fleet.get("vms/db")["uid"]
    fleet.move("db", "r0h1")
    until(lambda: moves(fleet)[0]["state"] in ("preparing", "postcopy"), "the move's listing", 30)
    heal = fleet.filters.cut(["r0"], MAIN)
    fleet.release()
    for host in ("r0h0", "r0h1"):
        until(lambda: not fleet.get(f"hosts/{host}")["reachable"], "its silence", 30)
        fleet.post(f"hosts/{host}/declare-dead")
    until(lambda: fleet.get("vms/db")["state"] == "lost", "the loss", 30)
    until(lambda: not fleet.processes_on("r0h0"), "the move's end", 30)
    if not CONTROL:
        fleet.must("DELETE", f"/v1/vms/{uid}")
        until(lambda: fleet.call("GET", f"/v1/vms/{uid}")[0] == 404, "the deletion", 30)
    heal()
    guest = lambda: fleet.call("GET", f"/v1/vms/{uid}")[1]
    until(lambda: guest().get("state") == "running", "the guest's return", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts' return", 60)
    assert runs_on(fleet, "r0h1", "db")
    if not within(15, lambda: all(move["state"] != "lost" for move in moves(fleet))):
        return f"db runs on {guest()['host']}, but the move that brought it is still shown as lost"


main(check)
