"""A stream that hangs for over a minute delivers its stale pages to a closed socket, and nothing counts them.

The guest's memory is not harmed. The brief's switches stay down for longer than that. `control` hangs for 10 s.
HANG_S=130 also outlasts the kernel's patience with an unanswered connection.
OVERLOAD=1 then overloads the link for a while, which used to reset every fenced lane of both hosts.

Admitted in promises.md (promise 3, "Limits"). Breaks promise 3's "and counted".
Cause: retired_lanes.cc:6 resets a fenced lane after 60 s, and leaves no trace of having done so.
"""

from admitted_rig import *

HANG_S = 10 if CONTROL else int(os.environ.get("HANG_S", 65))


def check():
    fleet = HeldFleet(["half"])
    fleet.start()
    fleet.boot("vm", "r0h0", 64, pattern="uniform", accesses_per_s=20)
    fleet.move("vm", "r1h0")
    # So that the hang is sure to hold a page, the source is kept from answering a fault until it has landed.
    frozen = fleet.fault("pause", "r0h0")
    until(
        lambda: any(
            since < time.time() - 0.3 for since, _ in record_of(fleet, "r1h0", "vm").blocked
        ),
        "a fault",
    )
    # Landing it can take seconds, in which the destination must not give the stream up.
    waiting = fleet.fault("pause", "r1h0")
    hang = fleet.fault("hang", ("r0h0", "r1h0"))
    frozen.end()
    waiting.end()
    fleet.feed.wait("reconciled")
    time.sleep(HANG_S)
    if os.environ.get("OVERLOAD"):
        lossy = fleet.fault("slow", "r0h0", mbit=1, loss_percent=30)
        time.sleep(8)
        lossy.end()
        time.sleep(5)
    assert not fleet.feed.find("finished")
    counter = lambda name: int(fleet.hosts["r1h0"].ask()["counters"].get(name, 0))
    before = counter("stale_frames_rejected")
    hang.end()
    time.sleep(3)
    held = json.loads((fleet.records.folder / "fault_ends.jsonl").read_text().splitlines()[-1])[
        "held_bytes"
    ]
    counted = counter("stale_frames_rejected") - before
    shown = fleet.get("migrations?vm=vm")["items"][0].get("stale_frames")
    reset = counter("stale_lanes_reset")
    say(f"{held} bytes woke up; counted {counted}; the API shows {shown}; lanes reset: {reset}")
    assert held > 4096
    if not counted:
        return f"{held} bytes of epoch 1 woke up after {HANG_S} s, in a move still under way, and no frame was counted"


main(check)
