"""Members whose addresses changed while the store was stopped resume under their old ones, and never form a store.

Breaks Q35 and P17. All are stopped, the lists get new ports, and all start. `status` says only "no majority", and `recover` is
refused because "the store works". With `one`, only s2 moves: the store works, but counts the old address for ever.
With `control` nobody moves.
Cause: start_without_majority launches etcd on a log that has the old peer URLs, and nothing updates them.
"""

import sys

from fleet import main, until, within
from store_scenes import states, working_store

from tests.integration.rigs.programs import ferry_store


def check():
    store = working_store()
    for name in store.addresses:
        until(lambda: '"event":"voting"' in store.log(name).read_text(), f"{name} to vote")
    store.make_leader("s2")
    store.stop("s0")
    store.write("s2")
    store.kill()
    moved = [] if "control" in sys.argv else [2] if "one" in sys.argv else [0, 1, 2]
    for index in moved:
        store.members[index] += ":2479"
    store.start()
    if within(40, lambda: store.status().returncode == 0):
        return None
    said = states(store)
    store.stop("s0")
    refusal = ferry_store("recover", *store.flags("s0"), code=None).stderr.strip()
    return f"40 s after all three started: {said}. recover: {refusal}"


main(check)
