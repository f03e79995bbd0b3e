"""A store member that stays a learner raises no concern, so the next fault stops the store unannounced.

Breaks P89, P91 and P41. s2 restarts, and its `ferry-store` is paused before it is promoted. With `control`, s2 is killed.
Cause: Client::alarms (io/store/client.cc) takes any answer to Status for health, even a learner's.
"""

import signal
import sys

from fleet import main, until, within
from store_scenes import cell_of_agents, hold_back_a_rejoin, states

from tests.lab import sandbox


def check():
    plane, _, _ = cell_of_agents(1)
    store, api = plane.store, plane.client()
    store.wait_until_whole()
    store.make_leader("s0")
    concerns = lambda: [one["kind"] for one in api.get("/v1/status").get("concerns", [])]
    own = lambda: store.insist("s2", "maintenance/status", {})
    until(lambda: not concerns(), "calm", 30)
    if "control" in sys.argv:
        store.kill("s2")
    else:
        hold_back_a_rejoin(store, "s2", sandbox.ROOT / "go")
        store.processes["s2"].send_signal(signal.SIGSTOP)
        (sandbox.ROOT / "go").touch()
        until(lambda: own().get("isLearner"), "s2's etcd to answer", 30)
        within(10, lambda: not concerns())  # that of the restart itself
    if not within(20, lambda: "store_member_down" in concerns()):
        return f"after 20 s the concerns are {concerns()}, while ferry-store says: {states(store)}"


main(check)
