"""A member is killed between the two renames with which it gives up its disk. `recover` then ignores previous/, and begins an empty store.

Breaks Q31, P110 and P15. strace only makes the first rename slow to return. With `control` the kill comes just after the second.
"""

import sys
import time

from fleet import main, until
from store_scenes import hold_back_a_rejoin, lacking_at, working_store

from tests.integration.rigs.programs import BIN as PROGRAMS, ferry_store
from tests.lab import sandbox


def check():
    store = working_store()
    disk = store.disk("s0")
    for name in store.addresses:
        until(lambda: '"event":"voting"' in store.log(name).read_text(), f"{name} to know it votes")
    if "control" in sys.argv:
        hold_back_a_rejoin(store, "s0", sandbox.ROOT / "never")
    else:
        slow = sandbox.ROOT / "slow" / "ferry-store"
        slow.parent.mkdir()
        delay = f"strace -o /dev/null -P {disk}/current -e inject=/^rename:delay_exit=60000000"
        slow.write_text(f'#!/bin/sh\nexec {delay} {PROGRAMS}/ferry-store "$@"\n')
        slow.chmod(0o755)
        store.kill("s0")
        store.programs["s0"] = slow.parent
        store.start("s0")
        until(lambda: not (disk / "current").exists(), "s0 to give up its disk", 60)
        store.programs = {}
    store.kill()
    time.sleep(1)
    for name in ("s1", "s2"):
        store.set_disk(name, "empty")
    assert list(disk.glob("previous/etcd/member/wal/*.wal"))
    done = ferry_store("recover", "--others-are-gone", *store.flags("s0"), code=None)
    said = " ".join((done.stdout + done.stderr).split())
    print(said, file=sys.stderr)
    if done.returncode != 0:
        assert "previous" in said, said
        return None
    store.start()
    store.wait_until_whole()
    lost = until(lambda: (keys := lacking_at(store, "s0")) is not None and [keys], "a read")[0]
    if lost:
        return f"recover exited 0, and the store lacks {len(lost)} of 20 confirmed writes that s0 has in previous/"


main(check)
