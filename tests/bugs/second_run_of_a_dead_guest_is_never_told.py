"""A guest is resumed on its source when its destination has every page, and dies before that source is heard.
Its move stays `completed` for good, and no event says that it ran twice, though its disks may have had two writers.

    deleted  deletes the guest instead
    power    cuts its destination's power instead
    election has a new leader hear the source
    control  leaves it alive

Breaks P111. Cause: the proof of completion goes with the guest, so the source is told that its destination is dead.
It then ends as LOST with the verdict's reason, and says nothing of the mark on its image (Source::on_verdict).
"""

import socket

from admitted_rig import *
from tests.lab.fleet.messages import message


def resume(fleet):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
        link.connect(str(next(fleet.hosts["r0h0"].run_dir.glob("guests/*/socket"))))
        link.send(message("GuestCommand", run={}).SerializeToString())
        link.recv(1 << 16)


def check():
    fleet = HeldFleet(["finish"])
    fleet.start()
    fleet.boot("vm", "r0h0")
    fleet.move("vm", "r1h0")
    fleet.feed.wait("finished", host="r1h0", timeout_s=60)
    away = fleet.fault("crash", "r0h0")
    resume(fleet)
    fleet.release()
    move = lambda: fleet.get("migrations?vm=vm")["items"][0]["state"]
    until(lambda: move() == "completed", "the destination's word", 60)
    if "deleted" in sys.argv:
        fleet.must("DELETE", "/v1/vms/" + fleet.get("vms/vm")["uid"])
    elif "power" in sys.argv:
        fleet.reboot("r1h0")
    elif not CONTROL:
        fleet.hosts["r1h0"].kill_guest("vm")
    until(lambda: CONTROL or not fleet.get("hosts/r1h0")["used_mib"], "the guest's end", 60)
    if "election" in sys.argv:
        until(lambda: state_of(fleet, "vm") == "lost", "the loss", 60)
        fleet.controllers["c0"].restart()
    away.end()
    fleet.feed.wait("ended", host="r0h0", timeout_s=60)
    told = lambda: events(fleet, "kind=vm&state=ran_twice")
    if not within(20, lambda: move() == "ran_twice" and told()):
        return f"the source has been heard; the move is {move()}, with {len(told())} events of a second run"


main(check)
