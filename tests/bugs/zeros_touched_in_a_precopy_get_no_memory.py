"""A guest without huge_pages dies just after a hybrid move, on pages that it had on its source and that were reserved for it.

It reads pages of zeros after they were copied as holes. The destination reserves memory for them, but leaves them as holes,
and frees the reservation as the guest starts. Another program, which is waiting for room in that folder, takes it.
Breaks P143: "no guest is handed over without its memory". With `control` it has read them all before the move, and lives.

Cause: only Pages.zeros carry touched_zeros (agent/outbound.cc). A hole that is read stays clean, so it is never sent again.
"""

import contextlib
import time

from admitted_rig import CONTROL, HeldFleet, runs_on, say, state_of
from fleet import in_background, main, until, within

from tests.lab import system

MIB = 32


def allocated_mib(host):
    return sum((folder / "ferry-image").stat().st_blocks for folder in host.images()) / 2048


def write_log(path):
    with open(path, "wb", buffering=0) as log:
        while True:
            with contextlib.suppress(OSError):
                log.write(bytes(1 << 20))
            time.sleep(0.01)


def check():
    fleet = HeldFleet(["half", "handover"], racks=1, hosts_per_rack=2)
    source, destination = fleet.hosts.values()
    folder = destination.run_dir / "small_images"
    system.mount("tmpfs", folder, "size=48m")
    fleet.start()
    workload = {"pattern": "sequential", "zero_percent": 60, "write_percent": 0}
    fleet.boot("vm", source.name, MIB, 1, {"huge_pages": False}, accesses_per_s=1500, **workload)
    has_all = lambda host: until(lambda: allocated_mib(host) >= MIB, "all of its memory", 60)
    if CONTROL:
        has_all(source)
    fleet.move("vm", destination.name, mode="hybrid", whole_handover_ms=1000)
    has_all(source)
    fleet.held.pop().release()
    until(lambda: fleet.held, "the handover", 60)
    has_all(destination)
    in_background(write_log, folder / "log")
    fleet.release()
    move = lambda: fleet.get("migrations?vm=vm")["items"][0]["state"]
    until(lambda: move() in ("completed", "aborted", "lost"), "the move's end", 60)
    if within(10, lambda: state_of(fleet, "vm") == "lost"):
        return (
            f"a guest that took no new page died, though all its {MIB} MiB were reserved: "
            f"the move is {move()}, and {fleet.get('vms/vm')['reason']}"
        )
    say(move())
    assert runs_on(fleet, fleet.get("vms/vm")["host"], "vm")


main(check)
