"""The restore is run on two machines, which then start together. Both confirm writes, and those of one are lost.

Breaks P15. Cause: a recovered member starts alone unless another store already works, and the other's etcd is still starting.
"""

import os
import shutil
import time

from fleet import main, until, within
from store_scenes import lacking_at, working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store, backup, go = working_store(), sandbox.ROOT / "backup", sandbox.ROOT / "go"
    both = ("s0", "s1")
    ferry_store("backup", backup, *store.flags("s0"))
    store.kill()
    for name in both:
        store.log(name).unlink()
        ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags(name))
    wait = f'test "$1" = --version || until test -e {go}; do sleep 0.02; done'
    (etcd := sandbox.ROOT / "etcd").write_text(
        f'#!/bin/sh\n{wait}\nexec {shutil.which("etcd")} "$@"\n'
    )
    etcd.chmod(0o755)
    os.environ["PATH"] = f"{sandbox.ROOT}:{os.environ['PATH']}"
    for name in both:
        store.start(name)
        said = lambda: store.log(name).read_text()
        until(lambda: '"founding"' in said() or '"waiting"' in said(), f"{name} to decide")
        time.sleep(0.3)  # its first look at the others finds nobody
    go.touch()
    until(lambda: [name for name in both if store.try_write(name)], "a write", 40)
    within(3, lambda: all([store.try_write(name) for name in both]))
    store.start("s2")
    store.write("s2", 1)
    lost = until(lambda: (keys := lacking_at(store, "s2")) is not None and [keys], "a read")[0]
    if lost:
        return f"two stores confirmed writes, and the one that went on lacks {len(lost)}"


main(check)
