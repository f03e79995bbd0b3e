"""One member restarts with its disk intact, and another loses its disk before the first has caught up. The store stays down.

A member that restarts gives its disk up and joins as a learner, so two voters are left, and one of those is then lost.
Breaks P17 of tests/promises: one disk was lost, and service does not return by itself. `recover` brings back every write.
"""

from store_scenes import *


def check():
    store = working_store()
    go, slow = sandbox.ROOT / "go", sandbox.ROOT / "slow" / "etcd"
    slow.parent.mkdir()
    wait = f'test "$1" = --version || until test -e {go}; do sleep 0.1; done'
    slow.write_text(f'#!/bin/sh\n{wait}\nexec {shutil.which("etcd")} "$@"\n')
    slow.chmod(0o755)
    joins = lambda: store.log("s2").read_text().count('"event":"learning"')
    before, path = joins(), os.environ["PATH"]
    store.kill("s2")
    os.environ["PATH"] = f"{slow.parent}:{path}"
    store.start("s2")
    os.environ["PATH"] = path
    until(lambda: joins() > before, "s2 to begin catching up", 90)
    store.write("s0")
    store.kill("s1")
    store.set_disk("s1", "empty")
    go.touch()
    store.start("s1")
    is_stuck = lambda: "run 'ferry-store recover'" in states(store)
    until(lambda: is_stuck() or store.status().returncode == 0, "the members to decide", 90)
    fault = is_stuck() and "one disk was lost, and the store waits for an operator"
    if fault:
        store.stop("s0")
        ferry_store("recover", *store.flags("s0"))
        store.start("s0")
    store.check_whole()
    return fault


main(check)
