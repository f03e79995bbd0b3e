"""The example `patch-host` says that no reboot is pending, though its upgrade needs one.

    microcode  the upgrade rewrites the initramfs of the kernel that runs
    kernel     it installs a new build of that kernel, with the same release
    note       it leaves /run/reboot-required
    nothing    the control: those files are older than the boot, so there must be no reboot
The host is a few stand-ins, and a /boot and a /run of the sandbox's own.
Cause: the script compared only the kernel's release.
"""

import subprocess
import sys
from pathlib import Path

from fleet import main

from tests.lab import sandbox, system

SCENE = sys.argv[1]
FILES = {
    "microcode": "/boot/initrd.img-6.1",
    "kernel": "/boot/vmlinuz-6.1",
    "note": "/run/reboot-required",
    "nothing": "/boot/*-6.1",
}
PROGRAMS = {
    "ssh": 'for last; do :; done; exec sh -c "$last"',
    "pgrep": "exit 1",
    "systemd-run": f"touch -t 200001010000 {FILES[SCENE]}",  # dpkg keeps the date of a build
    "systemctl": "test $1 != reboot || echo reboot >>boot; echo running",
    "linux-version": "echo 6.1",
    "uname": "echo 6.1",
    "cat": 'case $1 in */boot_id) set boot; esac; exec /bin/cat "$1"',
    "uptime": f"date -d {'tomorrow' if SCENE == 'nothing' else 'yesterday'} '+%F %T'",
}


def check():
    (host := sandbox.ROOT / "host").mkdir()
    system.mount("tmpfs", "/boot")
    if SCENE == "nothing":
        Path(FILES["kernel"]).touch()
    for program, script in PROGRAMS.items():
        (host / program).write_text(f"#!/bin/sh\n{script}\n")
        (host / program).chmod(0o755)
    (host / "boot").write_text("first\n")
    command = ["sh", Path("deploy/commands/patch-host").resolve(), "h1"]
    said = subprocess.check_output(command, cwd=host, env={"PATH": f"{host}:/usr/bin:/bin"})
    assert b"no reboot is pending" in said, said
    if (reboots := (host / "boot").read_text().count("reboot")) != (SCENE != "nothing"):
        return f"patch-host said that no reboot is pending, after {reboots} reboots"


main(check)
