"""After a power cut, a member needs well over four times its database.

Breaks Q27. The figure is the anonymous memory of a member's processes and what its tmpfs holds, less what it needs when empty.
With `control` nobody restarts.
Cause: beside the database and a checkpoint's copy of it, etcd holds its recent log in its heap.
"""

import contextlib
import re
import sys
import time
from pathlib import Path

from fleet import in_background, main, until
from store_scenes import etcd_file, working_store

from tests.integration.rigs.store_cluster import encoded


def check():
    store = working_store(5 if "five" in sys.argv else 3)

    def use(name):
        statuses = [Path(f"/proc/{pid}/status").read_text() for pid in store.pids(name)]
        kib = sum(map(int, re.findall(r"RssAnon:\s+(\d+)", "".join(statuses))))
        files = Path(store.memories[name].name).rglob("*")
        return kib * 1024 + sum(file.stat().st_blocks * 512 for file in files)

    def watch():
        while True:
            for name in store.addresses:
                with contextlib.suppress(OSError, KeyError):
                    peaks[name] = max(peaks.get(name, 0), use(name))
            time.sleep(0.02)

    peaks, empty = {}, use("s0")
    for n in range(100):
        store.insist("s0", "kv/put", {"key": encoded(f"b{n}"), "value": "QUFB" * 330_000})
    size = store.database_in_memory("s0").stat().st_blocks * 512
    saved = lambda name: etcd_file(store, name, "snap/db").stat().st_size > 0.9 * size
    until(lambda: all(map(saved, store.addresses)), "the checkpoints", 300)
    in_background(watch)
    if "control" not in sys.argv:
        store.kill()
        store.start()
    store.wait_until_whole()
    times = (max(peaks.values()) - empty) / size
    print({name: round((peak - empty) / size, 1) for name, peak in peaks.items()}, file=sys.stderr)
    if times > 4:
        return f"a member needed {times:.1f} times its database of {size >> 20} MiB"


main(check)
