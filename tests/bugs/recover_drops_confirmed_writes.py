"""`ferry-store recover` throws away confirmed writes that are on the very disk that it recovers from.

All members lose power, and two disks are gone. The survivor's Raft log has every confirmed write, and
`ferry-store status` names it for that reason. But `recover` copies only etcd's `db` file, which is written
up to 100 ms after a write is confirmed, and never reads the log. It then says "holding what this member's disk held".

Breaks: never lose what was confirmed as saved; docs/reference/store.md:25 ("holding what its disk does").
journal/store-restart.md rejects --force-new-cluster for just this loss.
Cause: store_member/recovery.cc:66-70. test_a_new_store_keeps_what_the_survivor_held waits before its kill.
CONTROL=1 waits a second before the power cut.
"""

from store_scenes import *


def check():
    store = working_store()
    survivor = re.search(r"(s\d) leader", states(store))[
        1
    ]  # the best case: it confirmed the writes itself
    store.write(survivor, 50)
    time.sleep(1 if os.environ.get("CONTROL") else 0)
    store.kill()
    log = etcd_file(store, survivor, "wal/*.wal").read_bytes()
    assert all(base64.b64decode(key) in log for key in store.confirmed)
    others = [name for name in store.addresses if name != survivor]
    for name in others:
        store.set_disk(name, "empty")
    store.start()
    until(lambda: f"stop {survivor}" in store.status().stdout, "the advice to recover")
    store.stop(survivor)
    said = ferry_store("recover", *store.flags(survivor)).stdout.strip()
    store.start(survivor)
    store.wait_until_whole()
    if lacking := lacking_at(store, survivor):
        return (
            f"{len(lacking)} confirmed writes were in {survivor}'s log and are gone, after '{said}'"
        )


main(check)
