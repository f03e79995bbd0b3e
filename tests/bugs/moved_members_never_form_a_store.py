"""Members whose addresses changed while the store was stopped resume under their old ones, and never form a store.

Breaks Q35 and P17. All are stopped, the lists get new ports, and all start. `status` says only "no majority", and `recover` is
refused because "the store works". With `one`, only s2 moves: the store works, but counts the old address for ever.
With `swap`, s0 and s2 take each other's addresses, after the log was cut short by a snapshot. With `beside`, s2 moves and resumes
beside s1, which runs on. With `control` nobody moves.
Cause: start_without_majority launches etcd on a log that has the old peer URLs, and nothing updates them.
"""

import sys

from fleet import main, until, within
from store_scenes import states, working_store

from tests.integration.rigs.programs import ferry, ferry_store


def check():
    store = working_store()
    for name in store.addresses:
        until(lambda: '"event":"voting"' in store.log(name).read_text(), f"{name} to vote")
    store.make_leader("s2")
    if "swap" in sys.argv:
        store.churn("s2", 10_400)
        until(lambda: list(store.disk("s2").glob("current/etcd/member/snap/*.snap")), "a snapshot")
    store.stop("s0")
    store.write("s2")
    stopped = ["s2"] if "beside" in sys.argv else ["s1", "s2"]
    store.kill(*stopped)
    if "swap" in sys.argv:
        store.addresses |= {"s0": store.addresses["s2"], "s2": store.addresses["s0"]}
        store.members = [f"{name}={ip}" for name, ip in store.addresses.items()]
        ferry("init", store.folder, "--store", *store.members)
    elif "control" not in sys.argv:
        for index in [2] if sys.argv[1:] else [0, 1, 2]:
            store.members[index] += ":2479"
            store.ports[f"s{index}"] = 2479
    store.start("s0", *stopped)
    if within(40, lambda: store.status().returncode == 0):
        return store.check_whole()
    said = states(store)
    store.stop("s0")
    refusal = ferry_store("recover", *store.flags("s0"), code=None).stderr.strip()
    return f"40 s after all three started: {said}. recover: {refusal}"


main(check)
