"""A guest is resumed on its source when its destination has every page, but before the source has heard that.
The move stays `completed` for good, no event says `ran_twice`, and the source keeps an image of the running guest
that nothing frees. So that host can't be emptied, and its reason advises deleting the healthy guest.

    control  does not resume it
    far      uses no hold point: the two hosts are 1 s of round trip apart, so the destination's word is on its way

Breaks promise 1's report (P111, and runbook.md: "the move's state and an event then say `ran_twice`, as soon as the source is heard").
Cause: a source whose channel is up notices the mark at once, and `Source::recall` ends as LOST and keeps the image.
Only a source's COMPLETED with a reason counts as a second run (`second_run_of`, `Observer::note_second_run`).
Its `SourceGone` also makes the finished destination erase its proof, which alone could free that image.
"""

import socket

from admitted_rig import *
from tests.lab.fleet.messages import message

FAR = "far" in sys.argv


def resume(fleet):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
        link.connect(str(next(fleet.hosts["r0h0"].run_dir.glob("guests/*/socket"))))
        link.send(COMMAND)
        link.recv(1 << 16)


def check():
    global COMMAND
    COMMAND = message("GuestCommand", run={}).SerializeToString()
    fleet = HeldFleet([], round_trip_us=1e6) if FAR else HeldFleet(["finish"])
    fleet.start()
    fleet.boot("vm", "r0h0", 1 if FAR else 16, pattern="uniform", accesses_per_s=500)
    job = fleet.post("jobs", kind="migrate", vm="vm", destination="r1h0")["id"]
    fleet.feed.wait("finished", host="r1h0", timeout_s=90)
    before = steps_of(fleet, "r0h0", "vm")
    if not CONTROL:
        resume(fleet)
        fleet.feed.wait("ran_after_commit", host="r0h0")
    fleet.release()
    until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job's end", 60)
    until(lambda: state_of(fleet, "vm") == "running", "the guest to run", 30)
    move = lambda: fleet.get("migrations?vm=vm")["items"][0]["state"]
    is_told = lambda: move() == "ran_twice" and events(fleet, "kind=vm&state=ran_twice")
    is_freed = lambda: image_on(fleet, "r0h0") is None
    if within(20, lambda: is_freed() and (CONTROL or is_told())):
        return None
    steps = steps_of(fleet, "r0h0", "vm") - before
    emptied = fleet.ferry("evacuate r0h0 --timeout 10")
    say(emptied.text, fleet.concerns())
    return (
        f"the guest made {steps} steps on its source after the handover; its move is {move()}, "
        f"with {len(events(fleet, 'kind=vm&state=ran_twice'))} events of a second run; the source's image is "
        f"{image_on(fleet, 'r0h0')}, its evacuation exits with {emptied.returncode}, and the host says: "
        f"{fleet.get('hosts/r0h0').get('reason')}"
    )


main(check)
