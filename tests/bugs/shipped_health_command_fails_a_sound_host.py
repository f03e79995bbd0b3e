"""With the shipped `check-host`, one broken ssh connection fails a sound host, and halts its roll.

Breaks P13 and P85 (a flapping switch halts no roll). ssh, systemctl, journalctl and runuser are stand-ins, and the first ssh exits with 255.
With `debug`, ssh works, and the kernel's log has a harmless line with "DEBUG:", which the pattern "BUG:" matches. `control` has neither.
Cause: check-host does not try again after 255, as patch-host does, and its pattern has no word boundary.
"""

import sys

from fleet import Fleet, main, until

from tests.lab import sandbox, system


def check():
    (tools := sandbox.ROOT / "tools").mkdir()
    breaks = f"! mkdir {tools}/broke || {{ echo 'ssh: Connection timed out'; exit 255; }}\n"
    stand_ins = {
        "ssh": ("" if sys.argv[1:] else breaks) + 'for last; do :; done; exec sh -c "$last"',
        "systemctl": "",
        "journalctl": "echo 'kernel: bnxt_en: DEBUG: link up'" if sys.argv[1:] == ["debug"] else "",
        "runuser": "",
    }
    for name, text in stand_ins.items():
        (tools / name).write_text(f"#!/bin/sh\n{text}\n")
        (tools / name).chmod(0o755)
    health = f"PATH={tools}:$PATH sh {system.REPOSITORY}/deploy/commands/check-host"
    fleet = Fleet(racks=1, flags={"patch-command": "true", "health-command": health})
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=1)["id"]
    over = lambda: (view := fleet.get(f"jobs/{job}"))["state"] != "running" and view
    view = until(over, "the roll to end", 60)
    if view["state"] != "completed":
        return f"the roll is {view['state']}: {view['reason']}"


main(check)
