"""A checkpoint that does not fit leaves its partial file, which takes the disk's last byte. After a crash the member can't rejoin.

Breaks P17. s2 has 8 MiB free, and a database of 16 MiB. A rejoin would remove previous/, and so has room enough.
With `control` the partial file is removed before the restart.
"""

import base64
import shutil
import sys

from fleet import main, until, within
from store_scenes import states

from tests.integration.rigs.store_cluster import StoreCluster
from tests.lab import sandbox, system


def check():
    system.run("ip", "link", "set", "lo", "up")
    store = StoreCluster(sandbox.ROOT / "store", 3)
    (disk := store.disk("s2")).mkdir(parents=True)
    system.mount("tmpfs", disk, "size=400m")
    store.start()
    store.wait_until_whole()
    text = lambda data: base64.b64encode(data).decode()
    for number in range(32):
        store.insist(
            "s0", "kv/put", {"key": text(b"big%d" % number), "value": text(b"x" * 2**19)}
        )
    said = lambda event: store.log("s2").read_text().count(f'"event":"{event}"')
    until(lambda: said("voting"), "s2 to know that it votes")
    store.write("s2")
    store.stop("s2")
    store.start("s2")  # any member that has ever restarted has a previous/
    until(lambda: said("voting") == 2, "s2 to vote again", 60)
    saved = disk / "current/etcd/member/snap/db"
    until(lambda: store.try_write("s0") and saved.stat().st_size > 2**24, "a checkpoint", 60)
    (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 2**23))
    until(
        lambda: store.try_write("s0") and "No space" in store.log("s2").read_text(),
        "a failure",
        60,
        0.5,
    )
    within(5, lambda: shutil.disk_usage(disk).free == 0)
    store.kill("s2")
    free, drafts = shutil.disk_usage(disk).free, list(disk.glob("current/**/*.new"))
    if "control" in sys.argv:
        for draft in drafts:
            draft.unlink()
    store.start("s2")
    if not within(60, lambda: said("voting") == 3):
        print(states(store), file=sys.stderr)
        return f"a failed checkpoint left {[draft.name for draft in drafts]} and {free} bytes of 8 MiB free; s2 had no vote 60 s after a restart"


main(check)
