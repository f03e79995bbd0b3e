"""A store of one member whose log folder is gone deletes its intact database, and starts empty without a word.

The disk counts as empty, and since it has no log it is not even kept in `previous/`. `ferry-store recover` would have saved everything.
A log that is cut to nothing also starts an empty store, though that disk is kept.

Breaks: docs/reference/store.md:19-20 and 27 ("The disk that a member last gave up stays in previous/").
Cause: store_member/raft_log.cc:165 and member.cc:109 take "no voters found" for an empty disk; disk.cc:37-41.
CONTROL=1 runs `ferry-store recover` first.
"""

from store_scenes import *


def check():
    store = working_store(1)
    time.sleep(1)
    store.kill()
    shutil.rmtree(etcd_file(store, "s0", "wal"))
    if os.environ.get("CONTROL"):
        ferry_store("recover", *store.flags("s0"))
    store.start()
    within(20, lambda: store.status().returncode == 0)
    if lost := lacking_at(store, "s0"):
        kept = any(
            b"k15" in path.read_bytes() for path in store.disk("s0").glob("*/etcd/member/snap/db")
        )
        return f"the store works, without {len(lost)} confirmed writes, and its old database is {'kept' if kept else 'deleted'}"


main(check)
