"""A roll with `--max-hosts-down 1` patches a second host while the first one's patch command still runs.

Forms: `skip` (the default) skips the first host, and in `deadline` it is only late,
in a roll that tolerates one failure. With `control` nothing is done to it.
Promise: P71, at most `max_hosts_down` hosts of a roll are being patched at once.
"""

import os
import sys
import time

from fleet import Fleet, main, shell_script, until, within

from tests.lab import sandbox


def check():
    form = "deadline" if "deadline" in sys.argv else "skip"
    (runs := sandbox.ROOT / "runs").mkdir()
    patch = shell_script("patch", f"echo $$ >{runs}/.$1; mv {runs}/.$1 {runs}/$1; exec sleep 100")
    fleet = Fleet(racks=1, hosts_per_rack=4, flags={"patch-command": patch})
    fleet.start()
    fleet.boot("db", "r0h3")
    running = lambda: sorted(
        p.name for p in runs.glob("r*") if os.path.exists(f"/proc/{int(p.read_text())}/exe")
    )
    late = (
        {"patch_deadline_s": 3, "max_failed_hosts": 1}
        if form == "deadline" and "control" not in sys.argv
        else {}
    )
    fleet.post(
        "jobs",
        kind="rolling",
        hosts=["all"],
        patch_level="new",
        soak_s=1,
        max_hosts_down=1,
        max_hosts_down_per_rack=1,
        **late,
    )
    (first,) = until(running, "the first patch", 30)
    time.sleep(1)
    if "control" not in sys.argv and form != "deadline":
        fleet.ferry(f"host skip {first}")
    if both := within(
        12, lambda: len(running()) > 1 and (time.sleep(3) or len(running()) > 1) and running()
    ):
        return f"with --max-hosts-down 1, the patch commands of {' and '.join(both)} have run together for 3 s ({form})"


main(check)
