"""Another program can take memory that a partly touched guest without huge_pages had on its source.

Breaks P143: "no guest is handed over without its memory".

    exchange  (default) the program keeps writing to the full tmpfs, and takes each spare page as it
              is exchanged. The guest then waits, split, until there is room
    zeros     the guest reads zeros after a hybrid move has copied them as holes. They arrive with
              no memory
"""

import contextlib
import os
import sys

from admitted_rig import HeldFleet
from fleet import in_background, main, until

from tests.lab import system

ZEROS = "zeros" in sys.argv


def image_of(host):
    (folder,) = host.images()
    return folder / "ferry-image"


def write_until(is_over, path):
    with open(path, "wb", buffering=0) as log:
        while not is_over:
            with contextlib.suppress(OSError):
                log.write(bytes(1 << 16))


def check():
    fleet = HeldFleet(["half"], racks=1, hosts_per_rack=2)
    source, destination = fleet.hosts.values()
    folder = destination.run_dir / "small_images"
    system.mount("tmpfs", folder, "size=80m")
    fleet.start()
    fleet.boot("vm", source.name, 64, 1, {"huge_pages": False}, pattern="idle", zero_percent=50)
    fleet.move("vm", destination.name, mode="hybrid" if ZEROS else "postcopy")
    is_over = []
    if ZEROS:
        with open(image_of(source), "r+b", buffering=0) as image:  # as if it had read them
            os.pwrite(image.fileno(), image.read(8 << 20), 0)
    else:
        in_background(write_until, is_over, folder / "log")
        until(lambda: os.statvfs(folder).f_bavail == 0, "the folder to be full")
    had = image_of(source).stat().st_blocks
    fleet.release()
    is_short = lambda: any("out of memory" in line["reason"] for line in fleet.feed.find("paused"))
    until(lambda: is_short() or fleet.feed.find("ended"), "the move's end", 60)
    is_over.append(True)
    if is_short():
        return "a split guest waits for memory that had been reserved for it"
    if (has := image_of(destination).stat().st_blocks) < had:
        return f"the guest arrived with {(had - has) // 2} KiB less memory than it had"


main(check)
