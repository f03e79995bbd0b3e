"""When the database outgrows the members' tmpfs, `ferry-store status` says that the disks are gone, and tells the operator to recover.

Every disk is sound: with a larger tmpfs the store comes back with every write. With `control` the tmpfs is large from the start.
"""

import base64
import contextlib
import os
import sys

from fleet import main, within
from store_scenes import states

from tests.integration.rigs.store_cluster import StoreCluster
from tests.lab import sandbox, system


def check():
    system.run("ip", "link", "set", "lo", "up")
    store = StoreCluster(sandbox.ROOT / "store", 3)
    for name in store.addresses:
        (memory := sandbox.ROOT / name).mkdir()
        system.mount("tmpfs", memory, "size=200m" if "control" in sys.argv else "size=24m")
        os.environ["FERRY_STORE_MEMORY"] = str(memory)
        store.start(name)
    store.wait_until_whole()
    store.write("s0")
    text = lambda data: base64.b64encode(data).decode()
    numbers = list(range(60))

    def blames_the_disks():
        for name in store.addresses:
            with contextlib.suppress(OSError):
                while numbers:
                    record = {"key": text(b"big%d" % numbers[-1]), "value": text(b"x" * 2**19)}
                    store.call(name, "kv/put", record)
                    numbers.pop()
        print(said := states(store), file=sys.stderr)
        return "disks are gone" in said

    is_blamed = within(40, blames_the_disks)
    is_told = states(store).count("enlarge that tmpfs") > 1
    for name in store.addresses:
        system.run("mount", "-o", "remount,size=200m", str(sandbox.ROOT / name))
    store.check_whole()
    if is_blamed:
        return "the tmpfs was full and every disk sound, but status said that a majority of the disks are gone, and to recover"
    if not is_told and "control" not in sys.argv:
        return "the tmpfs was full, and status did not say so"


main(check)
