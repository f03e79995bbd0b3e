"""The size of a move counts the zeros that a guest without huge_pages has touched, and its progress does not.

`control` has a guest that has touched none of its zeros.
"""

import os

from admitted_rig import CONTROL, HeldFleet
from fleet import main, within


def check():
    fleet = HeldFleet(["handover"], racks=1, hosts_per_rack=2)
    source, destination = fleet.hosts.values()
    fleet.start()
    fleet.boot("vm", source.name, 64, 1, {"huge_pages": False}, pattern="idle", zero_percent=75)
    (folder,) = source.images()
    if not CONTROL:
        with open(folder / "ferry-image", "r+b", buffering=0) as image:  # as if it had read them
            os.pwrite(image.fileno(), image.read(64 << 20), 0)
    fleet.move("vm", destination.name, mode="hybrid")

    def share():
        (move,) = fleet.get("migrations")["items"]
        return move.get("bytes_done", 0) / max(move.get("bytes_total", 0), 1)

    if not within(20, lambda: 0.95 <= share() <= 1):
        return f"every page has been copied, and the move is shown as {share():.0%} done"


main(check)
