"""A new store whose first etcd could not start for a moment never forms, and says that "a store has existed".

Breaks P17 and store.md's first table. Another program, as Debian's own etcd may, has s0's port until its etcd has exited twice.
With `control` the port is free.
Cause: the second founding moves the first's empty folder to set-aside/, which Disk::has_history then takes for a store.
"""

import socket
import sys

from fleet import main, until, within
from store_scenes import states

from tests.integration.rigs.store_cluster import StoreCluster
from tests.lab import sandbox, system


def check():
    system.run("ip", "link", "set", "lo", "up")
    store = StoreCluster(sandbox.ROOT / "store", 3)
    if "control" in sys.argv:
        store.start()
    else:
        with socket.create_server((store.addresses["s0"], 2380)):
            store.start()
            until(lambda: store.log("s0").read_text().count("etcd exited") >= 2, "two tries", 30)
    if not within(25, lambda: store.status().returncode == 0):
        return "25 s after the port was freed: " + states(store)[:200]


main(check)
