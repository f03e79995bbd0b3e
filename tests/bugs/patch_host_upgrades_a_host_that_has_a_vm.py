"""The example `patch-host` upgrades a host on which a VM was started while its connection was down.

Breaks Q72 (it neither upgrades nor reboots a host that may run a domain). The host is a few stand-ins. The connection for the upgrade
fails, for however long, and meanwhile a QEMU starts. With `control`, that happens to the connection before it.
Cause: only the reboot's step has the check in the same command. The upgrade's is tried again without it.
"""

import subprocess
import sys
from pathlib import Path

from fleet import main

from tests.lab import sandbox

STEP = "is-system-running" if "control" in sys.argv else "dist-upgrade"
PROGRAMS = {
    "ssh": f'for last; do :; done; case $last in *{STEP}*) ! mkdir vm || exit 255; esac; exec sh -c "$last"',
    "sleep": "",
    "virsh": "",
    "tail": 'test $# = 3 || exec /usr/bin/tail "$@"',
    "pgrep": "test -d vm && echo 77 qemu-system-x86",
    "systemd-run": 'while [ "$1" != sh ]; do shift; done; exec "$@"',
    "dpkg": "",
    "apt-get": "touch upgraded",
    "systemctl": "echo running",
    "linux-version": "uname -r",
}


def check():
    (host := sandbox.ROOT / "host").mkdir()
    for program, script in PROGRAMS.items():
        (host / program).write_text(f"#!/bin/sh\n{script}\n")
        (host / program).chmod(0o755)
    done = subprocess.run(
        ["sh", Path("deploy/commands/patch-host").resolve(), "h1"],
        cwd=host,
        env={"PATH": f"{host}:/usr/bin:/bin"},
        capture_output=True,
        timeout=50,
    )
    assert (host / "vm").exists()
    if (host / "upgraded").exists():
        return f"patch-host upgraded a host that runs a VM, and exited with {done.returncode}"


main(check)
