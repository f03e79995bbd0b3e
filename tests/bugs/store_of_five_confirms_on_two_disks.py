"""A store of five confirms writes that only two disks hold, and silently loses them with those two.

Breaks P15 (nothing is lost while a majority of the disks are intact), P14 and P20. s4 and then s3 restart, and each goes down again
before it has caught up. s2 goes down. s0 and s1 confirm writes, and come back with old disks. The other three disks are intact.
With `control`, s3 and s4 just go down, so that nothing is confirmed.
Cause: member.cc's rejoin removes a silent learner and then its own vote, however few voters are left.
"""

import shutil
import sys

from fleet import main, until, within
from store_scenes import hold_back_a_rejoin, lacking_at, working_store

from tests.lab import sandbox


def check():
    store = working_store(5)
    store.make_leader("s0")
    for name in ("s4", "s3"):
        if "control" not in sys.argv:
            try:
                hold_back_a_rejoin(store, name, sandbox.ROOT / "never")
            except Exception:
                assert name == "s3"  # a fix may keep the second from giving up its vote
            shutil.rmtree(sandbox.ROOT / "slow")
        store.kill(name)
    store.write("s0")
    for name in ("s0", "s1"):
        store.copy_disk(name)
    store.kill("s2")
    if within(8, lambda: store.try_write("s0")):
        store.write("s0", 19)
    code = store.status().returncode
    store.kill()
    for name in ("s0", "s1"):
        store.set_disk(name, "old")
    store.start()
    store.wait_until_whole()
    lost = until(lambda: (keys := lacking_at(store, "s2")) is not None and [keys], "a read")[0]
    if lost:
        return f"two of five members confirmed {len(lost)} writes (status exited {code}), and the store is whole again without them"


main(check)
