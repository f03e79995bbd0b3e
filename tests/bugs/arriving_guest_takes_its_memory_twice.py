"""A split guest without huge_pages takes nearly twice its size on its destination, far beyond --memory-mib.

The guest has touched every page on its source, so it takes nothing new, and most of its pages are zeros. The
destination reserves its whole size as spare pages. Each fault on a page of zeros then takes a further page, and frees
no spare one. `control` moves a guest with no pages of zeros.
"""

from admitted_rig import CONTROL, say
from fleet import Fleet, main, until

MIB, HOST_MIB = 64, 72


def allocated_mib(host):
    try:
        return sum((folder / "ferry-image").stat().st_blocks for folder in host.images()) / 2048
    except FileNotFoundError:
        return 0


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=HOST_MIB)
    source, destination = fleet.hosts.values()
    fleet.start()
    workload = {"pattern": "sequential", "zero_percent": 0 if CONTROL else 85, "write_percent": 0}
    fleet.boot("vm", source.name, MIB, 2, {"huge_pages": False}, accesses_per_s=40_000, **workload)
    until(lambda: allocated_mib(source) == MIB, "the guest to touch every page", 60)
    fleet.post(
        "jobs", kind="migrate", vm="vm", mode="postcopy", bandwidth_mbit=100 if CONTROL else 15
    )
    sizes = []
    ended = lambda: sizes.append(allocated_mib(destination)) or fleet.feed.find("ended")
    until(ended, "the move's end", 90)
    say(f"the image took up to {max(sizes):.0f} MiB")
    if max(sizes) > HOST_MIB:
        return f"a guest of {MIB} MiB took {max(sizes):.0f} MiB as it arrived, on a host with --memory-mib={HOST_MIB}"
    return None


main(check)
