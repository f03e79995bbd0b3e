"""With a damaged `current/store`, `recover` refuses, and tells the operator to use a disk from before the last restore.

Breaks Q33 (store.md: for this damage, do "nothing" first) and P110. The store was once restored, so set-aside/ has a disk of the store
before. s1 and s2 lose their disks. The operator does as `recover` says, and every write since that restore is gone.
With `control` the label is sound. It came with the fix for recover_ignores_a_disk_set_aside.
Cause: restart.cc's holds_more puts any labelled disk of another cluster above an unlabelled one, and ignores the lineage.
"""

import os
import re
import sys

from fleet import main, until
from store_scenes import lacking_at, working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store, backup = working_store(), sandbox.ROOT / "backup"
    recover = ["recover", "--others-are-gone", *store.flags("s0")]
    ferry_store("backup", backup, *store.flags("s0"))
    store.kill()
    ferry_store(*recover, "--from", backup)
    store.start()
    store.wait_until_whole()
    store.make_leader("s0")
    store.write("s0")
    store.kill()
    for name in ("s1", "s2"):
        store.set_disk(name, "empty")
    current = store.disk("s0") / "current"
    if "control" not in sys.argv:
        (current / "store").write_text("0" + (current / "store").read_text()[1:])
    if (done := ferry_store(*recover, code=None)).returncode != 0:
        print(done.stderr, file=sys.stderr)
        advised = re.search(r"put (\S+) in its place", done.stderr)[1]
        current.rename(sandbox.ROOT / "away")
        os.rename(advised, current)
        ferry_store(*recover)
    store.start()
    lost = until(lambda: (keys := lacking_at(store, "s0")) is not None and [keys], "a read")[0]
    if lost:
        return f"after the steps that recover advised, the store lacks {len(lost)} of 40 confirmed writes"


main(check)
