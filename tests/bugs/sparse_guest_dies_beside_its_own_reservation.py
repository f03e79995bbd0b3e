"""A guest without huge_pages dies of SIGBUS as it arrives, though all of its memory was reserved for it.

The guest has touched every page on its source, so it takes nothing new, and most of its pages are zeros. The
destination reserves its whole size. Something else then uses up the rest of the destination's folder, once.
The agent lets the guest touch its holes before it frees the spare pages that were set aside for them.

Forms: `whole` (the default: a hybrid move with a whole handover) and `postcopy`. `control` leaves the folder alone.
In the form `tight`, a move by post-copy, nothing else uses the folder. It holds --memory-mib and 4 MiB more, and the
guest fills it by itself. Its `control` has a large folder.
It is a race, so up to six guests are moved, one after another.
"""

import sys
import time

from admitted_rig import CONTROL, runs_on, say, state_of
from fleet import Fleet, main, until

from tests.lab import system

MIB = 32
TIGHT = "tight" in sys.argv
HOW = {
    "mode": "postcopy" if TIGHT or "postcopy" in sys.argv else "hybrid",
    "whole_handover_ms": 100,
}


def allocated_mib(host, name):
    folders = [folder for folder in host.images() if folder.name.startswith(name + "@")]
    return sum(f.stat().st_blocks for folder in folders for f in folder.glob("ferry-image")) / 2048


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=MIB)
    source, destination = fleet.hosts.values()
    folder = destination.run_dir / "small_images"
    system.mount("tmpfs", folder, f"size={MIB + 4 if TIGHT and not CONTROL else 100}m")
    fleet.start()
    for name in [f"vm{i}" for i in range(6)]:
        workload = {"pattern": "uniform", "zero_percent": 60, "write_percent": 0}
        fleet.boot(
            name, source.name, MIB, 4, {"huge_pages": False}, accesses_per_s=40_000, **workload
        )
        until(lambda: allocated_mib(source, name) == MIB, "the guest to touch every page", 60)
        fleet.post(
            "jobs", kind="migrate", vm=name, destination=destination.name, bandwidth_mbit=40, **HOW
        )
        until(lambda: allocated_mib(destination, name) >= MIB, "the reservation", 30)
        if not CONTROL and not TIGHT:
            with open(folder / "other", "wb", buffering=0) as other:
                try:
                    while other.write(bytes(1 << 20)):
                        pass
                except OSError:
                    pass
        move = lambda: fleet.get(f"migrations?vm={name}")["items"][0]
        until(lambda: move()["state"] in ("completed", "aborted", "lost"), "the move's end", 60)
        time.sleep(2)
        alive = [host for host in fleet.hosts if name in fleet.processes_on(host)]
        alive = [host for host in alive if runs_on(fleet, host, name)]
        say(name, move()["state"], "whole:", move().get("whole"), state_of(fleet, name), alive)
        if not alive:
            return (
                f"{name} died as it arrived, though all its {MIB} MiB were reserved: the move is "
                f"{move()['state']}, the guest is {state_of(fleet, name)}, and its source has {len(source.images())} images"
            )
        (folder / "other").unlink(missing_ok=True)
        fleet.must("DELETE", "/v1/vms/" + fleet.get(f"vms/{name}")["uid"])
        until(lambda: state_of(fleet, name) == 404, "the deletion", 30)
    return None


main(check)
