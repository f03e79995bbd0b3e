"""After a power cut, a member needs well over four times its database.

Breaks Q27. The figure is the anonymous memory of a member's processes and what its tmpfs holds, less what it needs when empty.
Each member is held against its own database, since the same writes can leave twice as many free pages in one as in another.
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

    def size(name):
        return store.database_in_memory(name).stat().st_blocks * 512

    def is_saved(name):
        return etcd_file(store, name, "snap/db").stat().st_size > 0.9 * max(size(name), written)

    def watch():
        while True:
            for name in store.addresses:
                with contextlib.suppress(OSError, KeyError):
                    peaks[name] = max(peaks[name], use(name))
            time.sleep(0.02)

    peaks, empty, written = dict.fromkeys(store.addresses, 0), use("s0"), 100 * 990_000
    for n in range(100):
        store.insist("s0", "kv/put", {"key": encoded(f"b{n}"), "value": "QUFB" * 330_000})
    until(lambda: all(map(is_saved, store.addresses)), "the checkpoints", 300)
    sizes = {name: size(name) for name in store.addresses}
    in_background(watch)
    if "control" not in sys.argv:
        store.kill()
        store.start()
    store.wait_until_whole()
    times = {name: (peak - empty) / sizes[name] for name, peak in peaks.items()}
    print({name: (round(times[name], 1), sizes[name] >> 20) for name in times}, file=sys.stderr)
    if times[worst := max(times, key=times.get)] > 4:
        return f"a member needed {times[worst]:.1f} times its database of {sizes[worst] >> 20} MiB"


main(check)
