"""With `overcommit`, another program still takes the memory that was reserved for a sparse guest, though that guest has not grown.

Breaks P143: "no guest is handed over without its memory".

Scene: an idle guest has touched half of its memory. Once it is split, a program keeps writing to its destination's small tmpfs.
With `control` the host does not overcommit.

Cause: Inbound::pages_to_reserve reserves in place only if the host keeps room for the guest to grow.
"""

import contextlib
import os

from admitted_rig import CONTROL, HeldFleet
from fleet import in_background, main, until

from tests.lab import system


def keep_writing(path):
    with open(path, "wb", buffering=0) as log:
        while True:
            with contextlib.suppress(OSError):
                log.write(bytes(1 << 16))


def check():
    fleet = HeldFleet(["half"], racks=1, hosts_per_rack=2, overcommit=not CONTROL)
    source, destination = fleet.hosts.values()
    folder = destination.run_dir / "small_images"
    system.mount("tmpfs", folder, "size=80m")
    fleet.start()
    fleet.boot("vm", source.name, 64, 1, {"huge_pages": False}, pattern="idle", zero_percent=50)
    fleet.move("vm", destination.name, mode="postcopy")
    in_background(keep_writing, folder / "log")
    until(lambda: os.statvfs(folder).f_bavail == 0, "the folder to be full")
    fleet.release()
    is_short = lambda: any("out of memory" in line["reason"] for line in fleet.feed.find("paused"))
    until(lambda: is_short() or fleet.feed.find("ended"), "the move's end", 60)
    if is_short():
        return "a split guest waits for memory that had been reserved for it"


if __name__ == "__main__":
    main(check)
