"""`--flag=` with nothing after the sign, as from `--flag="$UNSET"`, takes the next flag for its value. A dry run becomes a real one.

    roll  (default) `roll r1 --patch-level= --dry-run` patches a host, for the level "--dry-run"
    key   `migrate vm --key= --dry-run` moves the guest

Breaks P62: "A dry run starts nothing". With `control` the flag has its value.
Cause: CLI11 reads `--flag=` as `--flag`, so refuse_empty_values (cli/commands/command.cc) never sees an empty value.
"""

import sys

from admitted_rig import CONTROL
from fleet import Fleet, main, shell_script

from tests.lab import sandbox


def check():
    (runs := sandbox.ROOT / "patched").touch()
    fleet = Fleet(flags={"patch-command": shell_script("patch", f"echo $1 >> {runs}")})
    fleet.start()
    fleet.boot("vm", "r0h0")
    line = "migrate vm --key=" if "key" in sys.argv else "roll r1 --soak-s 0 --patch-level="
    line += ("v2" if CONTROL else "") + " --dry-run"
    done = fleet.ferry(line + " --timeout 3")
    assert done.returncode == 0 or not CONTROL, done.text
    if fleet.get("jobs")["items"]:
        host, patched = fleet.get("vms/vm")["host"], runs.read_text().split()
        return (
            f"`ferry {line}` started a job: the guest is on {host}, and the patch ran for {patched}"
        )


main(check)
