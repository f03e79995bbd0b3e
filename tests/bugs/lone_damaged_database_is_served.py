"""A store of one member serves a database with a flipped bit, since no other member's contradicts it.

Breaks: never lose what was confirmed as saved.
Cause: etcd's database has no checksums of its contents. store_member/restart.cc could only compare members' databases.
CONTROL=1 flips nothing.
"""

from store_scenes import *


def check():
    store = working_store(1)
    store.stop("s0")
    if not os.environ.get("CONTROL"):
        path = etcd_file(store, "s0", "snap/db")
        assert b"k15" in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(b"k15", b"j15"))
    store.start()
    if within(20, lambda: store.status().returncode == 0):
        if lost := until(
            lambda: [keys] if (keys := lacking_at(store, "s0")) is not None else None, "a read"
        )[0]:
            return f"the only member answers without the confirmed keys {lost}"


main(check)
