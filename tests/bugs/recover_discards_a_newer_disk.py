"""`ferry-store recover` throws away confirmed writes that are on a sound disk within its reach.

Breaks P15 of tests/promises: nothing confirmed is lost while a majority of the store's disks are intact.
s0 is gone for good, and the operator recovers on s1, and then does what a refusal says. With `lagging`, s1 missed the last writes, and
s2 has them and answers. With `empty`, s1 has a new disk as well. With `rejoining`, s2 is gone too, and s1 had just given up its disk to catch up.
"""

from store_scenes import *


def check():
    store = working_store()
    if "rejoining" in sys.argv:
        until(lambda: lacking_at(store, "s1") == [], "s1 to have every write")
        hold_back_a_rejoin(store, "s1", sandbox.ROOT / "never")
        store.kill()
    else:
        store.kill("s1")
        store.write("s2")
        store.kill()
        store.set_disk("s1", "empty" if "empty" in sys.argv else "kept")
        store.start("s2")
        until(lambda: "s2 waiting" in states(store), "s2 to answer")

    recover = lambda name, code: ferry_store(
        "recover", "--others-are-gone", *store.flags(name), code=code
    )
    founder, done = "s1", recover("s1", None)
    if "the disk of s2" in done.stderr:
        store.stop(founder := "s2")
    elif "the disk that it gave up" in done.stderr:
        (store.disk("s1") / "current").rename(sandbox.ROOT / "moved")
        (store.disk("s1") / "previous").rename(store.disk("s1") / "current")
    else:
        assert done.returncode == 0, done.stderr
    if done.returncode != 0:
        recover(founder, 0)
    store.start(founder)
    read = lambda: [keys] if (keys := lacking_at(store, founder)) is not None else None
    if lost := until(read, "a read", 60)[0]:
        return f"{len(lost)} confirmed writes are gone, after '{done.stdout.strip()}'"


main(check)
