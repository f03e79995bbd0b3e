"""A member needs over 10 s to read its disk, as it does for a database near 2 GiB. It counts as silent, so the store never restarts.

A pipe among etcd's snapshots stands in for the large database: each reading of the disk waits 12 s at it.
Breaks P17 of tests/promises: no disk was lost, and service does not return by itself.
"""

from store_scenes import *


def check():
    store = working_store(1)
    store.kill()
    os.mkfifo(pipe := etcd_file(store, "s0", "snap") / "slow.snap")

    def let_readers_pass():
        while True:
            time.sleep(12)
            pipe.open("w").close()

    in_background(let_readers_pass)
    store.start()
    if not within(90, lambda: '"event":"restarting"' in store.log("s0").read_text()):
        return f"the only member has a sound disk, and does not start: {states(store)}"


main(check)
