"""A patch command fails while its controller is down, and that machine then reboots. The failure is forgotten, and the roll goes on and completes.

Breaks P119, P68 and P69.

Scene: the controller crashes. The first run for the first host fails meanwhile; any other run succeeds.
The machine then reboots, which empties /dev/shm. With `store` the controller stays up, and it is the store that is down when the run fails.
With `control` only the programs restart.

Cause: PatchLocks::failure_file (controller/services/patch_locks.cc) keeps the only word of the failure in /dev/shm. The owner of a stored lock
that finds no run and no word erases the lock, and the run is repeated.
"""

import os
import sys
import time
from pathlib import Path

from admitted_rig import CONTROL
from fleet import ENDED, Fleet, main, shell_script, until, within

from tests.lab import sandbox, system

RUNS, GO, FAILED = (sandbox.ROOT / name for name in ("runs", "go", "failed"))


def check():
    system.run("mount", "-t", "tmpfs", "-o", "size=64m", "shm", "/dev/shm")  # the sandbox's own
    RUNS.touch()
    patch = shell_script(
        "patch",
        f"echo $1 >>{RUNS}; until test -e {GO}; do sleep 0.05; done\n"
        f"test -e {FAILED} || {{ touch {FAILED}; echo the flash did not verify; exit 3; }}",
    )
    fleet = Fleet(racks=1, hosts_per_rack=3, flags={"patch-command": patch})
    controller = fleet.controllers["c0"]
    (state := controller.folder / "state").mkdir()
    os.environ["STATE_DIRECTORY"] = str(state)  # as in the shipped unit
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=1)["id"]
    runs, shown = lambda: RUNS.read_text().split(), lambda: fleet.get(f"jobs/{job}")
    until(runs, "the first patch", 60)
    time.sleep(1)
    if "store" in sys.argv:
        controller.stop_store()
        time.sleep(4)
    start = controller.boot if "store" in sys.argv else controller.crash()
    GO.touch()
    until(FAILED.exists, "the failure", 60)
    time.sleep(2)
    if CONTROL:
        start()
    else:
        power_on = controller.power_off()
        for file in Path("/dev/shm").glob("ferry-*"):
            file.unlink()
        if "store" not in sys.argv:
            start()
        power_on()
    within(40, lambda: shown()["halted"] or shown()["state"] in ENDED)
    if len(set(runs())) > 1:
        return f"the patch of {runs()[0]} had failed, but the roll ran {runs()[1:]} and is {shown()['state']}"


main(check)
