"""`ferry migration abort` says that the guest "had been handed over" of a move that the abort does end, or that is lost first.

    refused  the source commits unheard, and the destination obeys the abort. The guest goes back once the two can talk
    lost     the source is silent, and loses its power before any handover

Breaks P35, and cli.md's exit codes.
Cause: the command stopped waiting at any state after `preparing`, and took all but `aborted` for a start.
"""

from admitted_rig import *


def check():
    fleet = HeldFleet(["prepare", "handover"])
    fleet.start()
    fleet.boot("vm", "r0h0")
    fleet.move("vm", "r1h0")
    move = lambda: fleet.get("migrations?vm=vm")["items"][0]
    until(lambda: fleet.hosts["r0h0"].ask()["migrations"][0].get("released"), "the order to go")
    silence = fleet.fault("cut", ("r0h0", "c0"))
    if "refused" in sys.argv:
        fleet.held.pop().release()
        until(lambda: fleet.held, "the handover", 60)
    cut = fleet.fault("cut", ("r0h0", "r1h0"))
    abort = fleet.ferry(f"migration abort {move()['id']}", wait=False)
    is_asked = lambda: any("abort" in e["message"] for e in events(fleet, "kind=audit"))
    until(is_asked, "the request", 60)

    if "lost" in sys.argv:
        fleet.fault("power_off", "r0h0")
        said = abort.communicate(timeout=90)[0]
        assert move()["state"] == "lost" and not fleet.feed.find("committed"), (said, move())
        if "handed over" in said or abort.returncode != 1:
            return f"the guest was never handed over, and the command said {said!r}"
        return None

    has_refused = lambda: all(
        side["state"] == "REFUSING" for side in fleet.hosts["r1h0"].ask().get("migrations", [])
    )
    until(has_refused, "the refusal", 60)
    silence.end()
    until(lambda: move()["state"] != "preparing", "the leader to hear of the commit", 60)
    within(3, lambda: abort.poll() is not None)
    cut.end()
    fleet.release()
    until(lambda: move()["state"] == "aborted", "the move's end", 60)
    said = abort.communicate(timeout=90)[0]
    if abort.returncode != 0:
        return f"the move was aborted, and the command exited with {abort.returncode}: {said!r}"


main(check)
