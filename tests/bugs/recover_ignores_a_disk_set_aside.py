"""During the upgrade from 0.3, `recover` begins an empty store beside a whole disk in set-aside/.

Breaks P110 and P15. s0 is upgraded, and gives up its disk, which goes to set-aside/ as the other voters are unchecked. Before it has
caught up, all lose power, and s1 and s2 lose their disks. With `control` all are of this release, so the disk goes to previous/.
"""

import sys

from fleet import main, until
from store_scenes import hold_back_a_rejoin, lacking_at

from tests.integration.rigs.previous_release import PROGRAMS as OLD
from tests.integration.rigs.programs import ferry_store
from tests.integration.rigs.store_cluster import StoreCluster
from tests.lab import sandbox, system


def check():
    system.run("ip", "link", "set", "lo", "up")
    store = StoreCluster(sandbox.ROOT / "store", 3)
    if "control" not in sys.argv:
        store.programs = dict.fromkeys(store.addresses, OLD)
    store.start()
    store.wait_until_whole()
    if "control" not in sys.argv:
        store.restart_unchecked()
    store.write("s0")
    until(lambda: '"event":"voting"' in store.log("s0").read_text(), "s0 to know that it votes")
    store.programs = {}
    hold_back_a_rejoin(store, "s0", sandbox.ROOT / "never")
    store.kill()
    assert "control" in sys.argv or (store.disk("s0") / "set-aside").exists()
    for name in ("s1", "s2"):
        store.set_disk(name, "empty")
    done = ferry_store("recover", "--others-are-gone", *store.flags("s0"), code=None)
    said = " ".join((done.stdout + done.stderr).split())
    print(said, file=sys.stderr)
    if done.returncode != 0:
        assert "previous" in said or "set-aside" in said, said
        return None
    store.start()
    store.wait_until_whole()
    lost = until(lambda: (keys := lacking_at(store, "s0")) is not None and [keys], "a read")[0]
    if lost:
        logs = list(store.disk("s0").glob("set-aside/*/etcd/member/wal/*.wal"))
        assert any(all(key.encode() in log.read_bytes() for key in lost) for log in logs)
        return f"recover exited 0, and the store lacks {len(lost)} of 20 confirmed writes that s0 has in set-aside/"


main(check)
