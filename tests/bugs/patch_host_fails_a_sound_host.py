"""The example `patch-host` fails, and so halts a roll, though it had only to wait.

    dpkg      another program has the real dpkg's lock as the upgrade begins
    apt       it takes that lock later, as the real apt-get updates its lists
    stopping  the connection that ordered the reboot breaks, and the next finds libvirt stopped already
    broken    the control: a package's own failure must still be one
ssh, systemd and virsh are stand-ins. dpkg and apt-get have folders of their own.
"""

import fcntl
import os
import subprocess
import sys
from pathlib import Path

from fleet import in_background, main, within

from tests.lab import sandbox

SCENE = sys.argv[1]
PROGRAMS = {
    "ssh": 'for last; do :; done; sh -c "$last" || exit; ! test -e stopping || ! mkdir broke || exit 255',
    "sleep": "touch slept; test ! -d broke || mkdir waited || { echo new | tee boot >kernel; rm -f stopping; }",
    "pgrep": "exit 1",
    "virsh": "test ! -e stopping",
    "systemd-run": 'while [ "$1" != sh ]; do shift; done; exec "$@"',
    "systemctl": "test $1 != reboot || touch stopping; ls stopping 2>&- || echo running",
    "linux-version": "echo new",
    "uname": "cat kernel",
    "cat": 'case $1 in */boot_id) set boot; esac; exec /bin/cat "$1"',
    "tail": 'test $# = 3 || exec /usr/bin/tail "$@"',
    "dpkg": 'exec /usr/bin/dpkg --root="$PWD" --log=log "$@"' if SCENE == "dpkg" else "",
    "apt-get": "test $2 = update" if SCENE == "broken" else 'exec /usr/bin/apt-get "$@"',
}


def check():
    host = sandbox.ROOT / "host"
    for folder in "dpkg/updates", "dpkg/info", "apt/lists/partial", "../cache/apt/archives/partial":
        (host / "var/lib" / folder).mkdir(parents=True)
    os.makedirs("/run/libvirt/qemu")  # the sandbox has a /run of its own
    for program, script in PROGRAMS.items():
        (host / program).write_text(f"#!/bin/sh\n{script}\n")
        (host / program).chmod(0o755)
    files = {
        "kernel": "old\n",
        "boot": "old\n",
        "var/lib/dpkg/status": "",
        "apt.conf": f'Dir "{host}"; APT::Sandbox::User root;',
    }
    for name, text in files.items():
        (host / name).write_text(text)
    if SCENE in ("dpkg", "apt"):
        fcntl.lockf(lock := open(host / "var/lib/dpkg/lock-frontend", "w"), fcntl.LOCK_EX)
        in_background(lambda: within(50, (host / "slept").exists) and lock.close())
    done = subprocess.run(
        ["sh", Path("deploy/commands/patch-host").resolve(), "h1"],
        cwd=host,
        env={"PATH": f"{host}:/usr/sbin:/usr/bin", "APT_CONFIG": host / "apt.conf"},
        stdout=subprocess.PIPE,
        text=True,
        timeout=50,
    )
    if (done.returncode == 0) == (SCENE == "broken"):
        return f"patch-host exited with {done.returncode}: {done.stdout!r}"
    assert (host / "kernel").read_text() == ("old\n" if SCENE == "broken" else "new\n")


main(check)
