"""While a source can't be heard, its move is shown as it last was, with nothing to say so.

    stopped  the source commits unheard. `ferry migration explain` says that the guest "still runs" there, though it runs nowhere
    revoked  its key is revoked after its commit, so the destination refuses. The guest runs again, and is said to be stopped

Breaks P41. Cause: a move's view gave a reason only if both of its hosts were silent.
"""

from admitted_rig import *
from stolen_key import revoke


def check():
    revoked = "revoked" in sys.argv
    fleet = HeldFleet(["handover"] if revoked else ["prepare", "handover"])
    fleet.start()
    fleet.boot("vm", "r0h0")
    fleet.move("vm", "r1h0")
    move = lambda: fleet.get("migrations?vm=vm")["items"][0]
    if revoked:
        until(lambda: move()["state"] == "handover", "the leader to hear of the commit", 60)
        revoke(fleet, "r0h0")
        until(lambda: runs_on(fleet, "r0h0", "vm"), "the guest to go back", 60)
    else:
        until(lambda: fleet.hosts["r0h0"].ask()["migrations"][0].get("released"), "the order to go")
        fleet.fault("cut", ("r0h0", "c0"))
        fleet.held.pop().release()
        until(lambda: fleet.held, "the handover", 60)
        fleet.fault("cut", ("r0h0", "r1h0"))
        assert not runs_on(fleet, "r0h0", "vm")
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the source to be missed", 60)

    story = lambda: " ".join(fleet.ferry("migration explain vm").text.split())
    truth = "r1h0 has refused vm" if revoked else "It may have been since"
    if not within(15, lambda: truth in story() and move().get("reason")):
        return (
            f"the guest runs {'on r0h0' if revoked else 'nowhere'}, its move is {move()['state']} "
            f"with the reason {move().get('reason')}, and the story is: {story()[:90]}"
        )


main(check)
