"""`ferry keys rotate switch` is killed between its two renames, or with `retire`, that step is killed as it removes the old authority.

The same command is then refused for good, with words that name no way out, and so are `keys sign` and `init`. Only --force
goes on, and that skips the check that nobody is locked out (P100).
Cause: check_fleet (cli/commands/keys.cc) opens the authorities before rotate_authorities can finish what was begun.
With `control` the first run is not killed.
"""

import shutil
import subprocess
import sys

from fleet import main, until, within
from promise_scenes import CONTROL, FOLDER, KeyedFleet

from tests.lab import sandbox, system

STEP = "retire" if "retire" in sys.argv else "switch"


def check():
    fleet = KeyedFleet(racks=1, hosts_per_rack=1)
    fleet.start()
    for step in ("trust", "switch")[: 1 + (STEP == "retire")]:
        fleet.rotate(step)
    copy = sandbox.ROOT / "copy"
    command = [system.program("ferry"), "keys", "rotate", copy, STEP]
    run = lambda *before: subprocess.run([*before, *command], capture_output=True, text=True)

    def afresh(*before):
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(FOLDER, copy)
        return run(*before).returncode == 0

    until(afresh, "the fleet to have taken the step before", 90, 1)
    for call in ("/^rename", "unlinkat"):
        for count in range(1, 100):
            killer = (
                []
                if CONTROL
                else ["strace", "-o/dev/null", f"-einject={call}:signal=KILL:when={count}"]
            )
            has_ended = afresh(*killer)
            if not within(5, lambda: run().returncode == 0):
                return f"'{STEP}' was killed, and each further run says: {run().stderr.strip()}"
            if has_ended:
                break


main(check)
