"""After a restore, a concern that the backup has as open is never announced again, though the pager was told that it had cleared (P89, P39).

Scene: a guest hangs while the backup is made. It recovers, and the webhook gets `cleared`. Later the controller's machine is restored
from that backup, and the guest hangs again. With `control` the backup is made before the first hang.

Cause: Watch (controller/status/watch.cc) learns what has been announced from the store's events, which the restore took back.
"""

from admitted_rig import back_up, pid_of, restore
import os
import signal

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, Endpoint


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    pager = Endpoint(fleet, "r0h2")
    fleet.start()
    fleet.boot("web", "r0h0")
    guest, controller = pid_of(fleet, "r0h0", "web"), fleet.controllers["c0"]

    def told():
        once = {event["id"]: event for event in pager.taken if event["kind"] == "concern"}
        return [one["state"] for one in once.values() if one["concern"]["kind"] == "guest_disobeys"]

    def shown():
        concerns = fleet.get("status")["concerns"]
        return next((one["severity"] for one in concerns if one["kind"] == "guest_disobeys"), None)

    if CONTROL:
        back_up(fleet)
    os.kill(guest, signal.SIGSTOP)
    until(lambda: told() == ["critical"], "the page", 60)
    if not CONTROL:
        back_up(fleet)
    os.kill(guest, signal.SIGCONT)
    until(lambda: told()[-1] == "cleared", "the page to be cleared", 30)
    start = controller.crash()
    os.kill(guest, signal.SIGSTOP)
    restore(fleet)
    until(lambda: "UNRESPONSIVE" in str(fleet.hosts["r0h0"].ask()), "the agent to notice", 30)
    start()
    until(shown, "the status to show the hang", 60)
    if not within(15, lambda: told()[-1] != "cleared"):
        return f"the status shows a hung guest as {shown()}, but the pager was told only {told()}"


if __name__ == "__main__":
    main(check)
