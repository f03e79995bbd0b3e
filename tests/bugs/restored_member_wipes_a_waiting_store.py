"""The restore was run on two machines. One of them starts late, and can reach only one disk of the other's store.

s0 and s2 vote and confirm writes. Both stop, and only s0 returns, so it waits. s1 reaches s0, and yet starts a second store from the backup.
Breaks P15, and store.md ("only one of those that can reach each other starts"). With `control` s2 returns before s1 starts.
With `unlabelled` the label on s0's disk is damaged too.
Cause: has_begun_unreplaced_store (store_member/member.cc) takes a store on one idle disk for one that never started.
"""

import sys

from fleet import main, until, within
from store_scenes import lacking_at, states, working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store, backup = working_store(), sandbox.ROOT / "backup"
    ferry_store("backup", backup, *store.flags("s0"))
    store.kill()
    for name in "s0", "s1":
        ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags(name))
    store.log("s2").unlink()
    store.start("s0", "s2")
    until(lambda: '"event":"voting"' in store.log("s2").read_text(), "s2 to vote", 60)
    store.write("s0")
    store.kill("s0", "s2")
    if "unlabelled" in sys.argv:
        (store.disk("s0") / "current/store").write_text("damaged")
    store.start("s0", *(["s2"] if "control" in sys.argv else []))
    until(lambda: "s0 waiting" in states(store), "s0 to wait", 60)
    store.start("s1")
    forgetful = lambda: [name for name in store.addresses if lacking_at(store, name)]
    if not within(20, forgetful):
        return None
    store.start("s2")
    within(20, lambda: len(forgetful()) == 3)
    return f"{forgetful()} answer without the confirmed writes: {states(store)}"


main(check)
