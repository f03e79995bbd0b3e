"""One flipped bit in a record's length ends a member's log early, unnoticed, and confirmed writes are lost.

s2 is down while s0 and s1 confirm writes. After a power cut s1's disk is empty, and one bit of s0's log has flipped.
The longer length reaches into the file's unused zeros, so the record counts as a torn write, and the valid records behind it
are ignored. The members should wait for an operator. Instead they restart from s2's shorter log. Worse, s0's database is now ahead
of its log, so its etcd skips the new entries at those indices: members that all vote give different answers to a linearizable read.

Breaks: docs/reference/store.md:30-31 ("If a log is damaged ... members that have no majority wait"); journal/store-restart.md:29-32.
Cause: store_member/raft_log.cc:71 (and 60, for a length of 0). Nothing compares the log's end with the index in `db`.
CONTROL=1 flips a bit of the same record's content, which is noticed.
"""

from store_scenes import *


def check():
    store = working_store()
    store.kill("s2")
    store.write("s0", 30)
    time.sleep(0.5)
    store.kill()
    store.set_disk("s1", "empty")
    path = etcd_file(store, "s0", "wal/*.wal")
    log = bytearray(path.read_bytes())
    offset = next(offset for offset, record in frames_of(log) if b"k15" in record)
    if os.environ.get("CONTROL"):
        log[log.index(b"k15")] ^= 1
    else:
        log[offset + 2] ^= 1  # 64 KiB longer
    path.write_bytes(log)

    store.start()
    if not within(40, lambda: store.status().returncode == 0):
        assert "waiting: on s0" in states(store)
        return None
    store.write("s2", 10)
    lacking = {name: lacking_at(store, name) for name in store.addresses}
    if any(lacking.values()):
        counts = ", ".join(
            f"{name} lacks {len(keys)}" for name, keys in lacking.items() if keys is not None
        )
        return f"nobody waited; of {len(store.confirmed)} confirmed writes {counts}. Status: {states(store)}"


main(check)
