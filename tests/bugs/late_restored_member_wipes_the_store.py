"""The restore was run on two machines. One of them starts late, while the store of the other has just lost its majority.

s0 and s2 vote and confirm writes. s2 restarts, so they wait for s1, and the operator starts that as the runbook says. All three reach
each other, and no disk is lost. Yet s1 starts a second store from the backup, which answers without those writes. Breaks P15, and
store.md ("only one of those that can reach each other starts"). With `earlier`, s1 was restored before s0, and not after it.
With `control` s2 does not restart.
Cause: start_recovered_store (store_member/member.cc) heeds only a member that is still founding. It overlooks one that has voted in a
store which this member's lineage does not replace.
"""

import sys

from fleet import main, until, within
from store_scenes import lacking_at, states, working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store, backup = working_store(), sandbox.ROOT / "backup"
    has_logged = lambda name, event: f'"event":"{event}"' in store.log(name).read_text()
    ferry_store("backup", backup, *store.flags("s0"))
    store.kill()
    for name in ("s1", "s0") if "earlier" in sys.argv else ("s0", "s1"):
        ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags(name))
    for name in store.addresses:
        store.log(name).unlink()
    store.start("s0", "s2")
    until(lambda: has_logged("s2", "voting"), "s2 to vote", 60)
    store.write("s0")
    if "control" not in sys.argv:
        store.stop("s2")
        store.start("s2")
        until(lambda: "the newest disk may be with s1" in states(store), "the wait for s1", 60)
    store.start("s1")
    forgetful = lambda: [name for name in store.addresses if lacking_at(store, name)]
    if names := within(15, forgetful):
        return f"{names} answer without the confirmed writes: {states(store)}"


main(check)
