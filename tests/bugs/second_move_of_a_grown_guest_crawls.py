"""A guest without huge_pages that grew during one move stands nearly still in its next, for many minutes.

It reads its pages of zeros while a hybrid move copies it, and then moves on by post-copy, with no cap.
A cut only makes the first move last, as a large guest's does.
`control` lets it read them all before the first move. The second then takes about two seconds.

Cause: SparePages::put_in_place leaves pages allocated and unwritten. SEEK_DATA calls them a hole and cachestat does not,
so Image::zeros_end walks their whole run, twice, for each single page, under the migration's lock.
"""

from admitted_rig import CONTROL, say
from fleet import ENDED, Fleet, main, until, within

MIB = 2048
PAGES = MIB * 256
WATCH_S = 15


def allocated_mib(host):
    return sum((folder / "ferry-image").stat().st_blocks for folder in host.images()) / 2048


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3, host_memory_mib=MIB)
    first, second, third = fleet.hosts.values()
    fleet.start()
    workload = {"pattern": "sequential", "zero_percent": 99.9, "write_percent": 0}
    fleet.boot("vm", first.name, MIB, 1, {"huge_pages": False}, accesses_per_s=30000, **workload)
    has_read_all = lambda: until(lambda: allocated_mib(first) >= MIB, "all of its memory", 60)
    migrate = lambda to, **how: fleet.post("jobs", kind="migrate", vm="vm", destination=to, **how)
    has_ended = lambda job: fleet.get(f"jobs/{job['id']}")["state"] in ENDED
    if CONTROL:
        has_read_all()
    job = migrate(second.name, mode="hybrid", bandwidth_mbit=8)
    arrived = lambda: sum(int(move["data_pages_arrived"]) for move in second.ask()["migrations"])
    until(lambda: arrived() >= 256, "half of its data", 60)
    cut = fleet.fault("cut", (first.name, second.name))
    has_read_all()
    cut.end()
    until(lambda: has_ended(job), "the first move", 90)
    assert fleet.get("vms/vm")["host"] == second.name

    job = migrate(third.name, mode="postcopy")
    within(WATCH_S, lambda: has_ended(job))
    (move,) = [m for m in fleet.get("migrations?vm=vm")["items"] if m["job"] == job["id"]]
    say(move["state"], move["pages_missing"], move.get("stall_s"))
    assert move["state"] in ("postcopy", "completed"), move
    if move["state"] != "completed" and move["stall_s"] > WATCH_S / 2:
        return (
            f"after {WATCH_S} s on a free link, {move['pages_missing']} of {PAGES} pages are missing, "
            f"nearly all zeros, and the guest has stalled for {move['stall_s']:.0f} s"
        )


main(check)
