"""The example `patch-host` skips the reboot, and reports a false failure, if ssh breaks just after it has printed the boot's id.

Breaks what the script says of itself: a step whose connection fails is tried again.
Scene: the host is a few files, and the first connection that reads the id breaks after its output has arrived.
Cause: the output of both tries was taken for one id.
With `stopping`, the connection that asks for the reboot breaks, and the next finds the host stopping its libvirt.
"""

import tempfile

from fleet import *

PROGRAMS = {
    "ssh": 'for last; do :; done; sh -c "$last" || exit; case $last in cat*boot_id) ! mkdir broke || exit 255; esac',
    "sleep": "",
    "pgrep": "exit 1",
    "systemd-run": "echo new >installed",
    "systemctl": "test $1 = reboot && echo reboot >>boot && cp installed kernel; echo running",
    "linux-version": "cat installed",
    "uname": "cat kernel",
    "cat": 'case $1 in */boot_id) set boot; esac; exec /bin/cat "$1"',
}


STOPPING = {
    "ssh": 'for last; do :; done; sh -c "$(echo "$last" | sed s,/run/libvirt/qemu,.,)"; code=$?\n'
    "test -e stopping || exit $code; ! mkdir broke || exit 255\n"
    "rm stopping; echo reboot >>boot; cp installed kernel; exit $code",
    "systemctl": "test $1 != reboot || touch stopping; ls stopping || echo running",
    "virsh": "test ! -e stopping",
}


def check():
    with tempfile.TemporaryDirectory() as name:
        host = Path(name)
        for program, script in (PROGRAMS | (STOPPING if "stopping" in sys.argv else {})).items():
            (host / program).write_text(f"#!/bin/sh\n{script}\n")
            (host / program).chmod(0o755)
        for file in ("kernel", "boot"):
            (host / file).write_text("old\n")
        done = subprocess.run(
            ["sh", Path("deploy/commands/patch-host").resolve(), "h1"],
            cwd=host,
            env={"PATH": f"{host}:/usr/bin:/bin"},
            capture_output=True,
            text=True,
            timeout=120,
        )
        reboots = (host / "boot").read_text().count("reboot")
    if done.returncode != 0 or reboots != 1:
        return f"patch-host exited with {done.returncode} after {reboots} reboots: {done.stdout!r}"


main(check)
