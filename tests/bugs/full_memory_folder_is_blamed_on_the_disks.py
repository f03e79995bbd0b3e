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
    numbers = iter(range(60))

    def verdict():
        with contextlib.suppress(OSError):
            for number in numbers:
                store.call(
                    "s0", "kv/put", {"key": text(b"big%d" % number), "value": text(b"x" * 2**19)}
                )
        print(said := states(store), file=sys.stderr)
        # The other two go on if only one has taken the write that did not fit.
        is_told = said.count("enlarge that tmpfs") > ("no majority" in said)
        return ("disks are gone" in said or is_told) and said

    said = within(40, verdict) or ""
    for name in store.addresses:
        system.run("mount", "-o", "remount,size=200m", str(sandbox.ROOT / name))
    store.check_whole()
    if "disks are gone" in said:
        return "the tmpfs was full and every disk sound, but status said that a majority of the disks are gone, and to recover"
    if not said and "control" not in sys.argv:
        return "the tmpfs was full, and status did not say so"


main(check)
