"""If `systemctl reboot` is refused once, the example `patch-host` never asks again, and waits until its time limit fails the host.

Breaks Q72 and P85. From systemd 257 on (Debian 13), a block inhibitor binds root too, and apt holds one while it runs dpkg, as for unattended-upgrades.
ssh, systemd, uname and apt are stand-ins. With `control` the reboot is accepted.

Cause: `on_host "... systemctl reboot" || [ $? != 3 ]` takes every failure but 3 for a reboot that has begun.
"""

import subprocess
import sys
from pathlib import Path

from fleet import main, until

from tests.lab import sandbox

REFUSAL = "if mkdir refused 2>&-; then echo 'Operation inhibited by \"APT\"' >&2; exit 1; fi"
PROGRAMS = {
    "ssh": 'for last; do :; done; sh -c "$last"',
    "sleep": "echo >>naps",
    "pgrep": "exit 1",
    "systemd-run": "",
    "systemctl": "test $1 = reboot || exec echo running\n"
    + ("" if "control" in sys.argv else REFUSAL)
    + "\necho new | tee boot >kernel",
    "linux-version": "echo new",
    "uname": "cat kernel",
    "cat": 'case $1 in */boot_id) set boot; esac; exec /bin/cat "$1"',
}


def check():
    (host := sandbox.ROOT / "host").mkdir()
    for program, script in PROGRAMS.items():
        (host / program).write_text(f"#!/bin/sh\n{script}\n")
        (host / program).chmod(0o755)
    for name, text in {"kernel": "old\n", "boot": "old\n", "naps": ""}.items():
        (host / name).write_text(text)
    command = ["sh", Path("deploy/commands/patch-host").resolve(), "h1"]
    run = subprocess.Popen(command, cwd=host, env={"PATH": f"{host}:/usr/bin"}, stdout=sys.stderr)
    until(lambda: run.poll() is not None or (host / "naps").stat().st_size > 100, "its end", 240)
    if run.poll() is None:
        return "the reboot was refused once, and after 100 waits patch-host has not asked again"
    assert run.returncode == 0 and (host / "kernel").read_text() == "new\n"


main(check)
