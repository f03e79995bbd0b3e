"""One member restarts with its disk intact, and another loses its disk before the first has caught up. The store stays down.

A member that restarts gives its disk up and joins as a learner, so two voters are left, and one of those is then lost.
Breaks P17 of tests/promises: one disk was lost, and service does not return by itself.
With `damaged` as an argument the disk's log is damaged instead. With `old`, the last voter comes back with an old disk as well,
and then the store must wait for an operator.
"""

from store_scenes import *


def store_id(store):
    def ask():
        with contextlib.suppress(OSError):
            return store.call("s0", "kv/range", {"key": "AA=="})["header"]["cluster_id"]

    return until(ask, "a read")


def check():
    store, go = working_store(), sandbox.ROOT / "go"
    first_id = store_id(store)
    until(lambda: store.log("s0").read_text().count('"event":"voting"'), "s0 to know that it votes")
    hold_back_a_rejoin(store, "s2", go)
    if "old" in sys.argv:
        store.write("s0", 1)
        store.copy_disk("s0")
    store.write("s0")
    store.kill("s1")
    if "damaged" in sys.argv:
        log = etcd_file(store, "s1", "wal/*.wal")
        log.write_bytes(log.read_bytes().replace(b"k1", b"j1", 1))
    else:
        store.set_disk("s1", "empty")
    if "old" in sys.argv:
        store.kill("s0")
        store.set_disk("s0", "old")
        store.start("s0")
    go.touch()
    store.start("s1")

    if "old" in sys.argv:
        until(lambda: "run 'ferry-store recover'" in states(store), "a call for an operator", 60)
        return within(6, lambda: store.try_write("s0")) and "the store went on from an old disk"
    if not within(90, lambda: store.status().returncode == 0):
        return f"one disk was lost, and the store stays down: {states(store)}"
    lacking = lambda name: [keys] if (keys := lacking_at(store, name)) is not None else None
    for name in store.addresses:
        if lost := until(lambda: lacking(name), "a read")[0]:
            return f"{name} lacks the confirmed keys {lost}"
    return store_id(store) != first_id and "it became another store, which pauses every job"


main(check)
