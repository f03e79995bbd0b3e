"""The example `patch-host` succeeds, with nothing upgraded, if the host can't reach its mirror at that moment.

Breaks Q72 (it outlasts a broken connection) and P40: a roll with no level then completes with that host unpatched.
Scene: the real apt-get, with folders of its own, and a mirror on the sandbox's loopback that has a newer package. The mirror is down
for the first `apt-get update`, as while a switch reboots. ssh, systemd and dpkg are stand-ins. With `control` the mirror is up.
Cause: `apt-get update` only warns of a failed download, and exits with 0, unless it is given --error-on=any.
"""

import functools
import hashlib
import http.server
import subprocess
import sys
from pathlib import Path

from fleet import in_background, main, within

from tests.lab import sandbox, system

PROGRAMS = {
    "ssh": 'for last; do :; done; exec sh -c "$last"',
    "pgrep": "exit 1",
    "virsh": "",
    "find": "",
    "systemd-run": 'while [ "$1" != sh ]; do shift; done; exec "$@"',
    "systemctl": "echo running",
    "linux-version": "uname -r",
    "tail": 'test $# = 3 || exec /usr/bin/tail "$@"',
    "dpkg": 'echo "$@" >>"$HOST/dpkg.log"',
    "apt-get": '/usr/bin/apt-get "$@" >&2; code=$?; touch "$HOST/tried"; exit $code',
}
PACKAGE = "Package: firmware\nArchitecture: all\nMaintainer: x\nDescription: x\n"


def check():
    system.run("ip", "link", "set", "lo", "up")
    host = sandbox.ROOT / "host"
    for (
        folder
    ) in "bin mirror etc/apt var/lib/dpkg var/log/apt var/cache/apt/archives/partial var/lib/apt/lists/partial".split():
        (host / folder).mkdir(parents=True)
    for program, script in PROGRAMS.items():
        (host / "bin" / program).write_text(f"#!/bin/sh\n{script}\n")
        (host / "bin" / program).chmod(0o755)
    digest = hashlib.sha256(b"x").hexdigest()
    for name, text in {
        "mirror/firmware.deb": "x",
        "mirror/Packages": f"{PACKAGE}Version: 2\nFilename: firmware.deb\nSize: 1\nSHA256: {digest}\n",
        "var/lib/dpkg/status": f"{PACKAGE}Version: 1\nStatus: install ok installed\n",
        "etc/apt/sources.list": "deb [trusted=yes] http://127.0.0.1:8080 ./\n",
        "apt.conf": f'Dir "{host}"; Dir::Bin::dpkg "{host}/bin/dpkg"; APT::Sandbox::User root; Dpkg::Use-Pty 0;',
    }.items():
        (host / name).write_text(text)

    def serve():
        if "control" in sys.argv or within(50, (host / "tried").exists):
            files = functools.partial(
                http.server.SimpleHTTPRequestHandler, directory=host / "mirror"
            )
            http.server.HTTPServer(("127.0.0.1", 8080), files).serve_forever()

    in_background(serve)
    done = subprocess.run(
        ["sh", Path("deploy/commands/patch-host").resolve(), "h1"],
        env={"PATH": f"{host}/bin:/usr/bin:/bin", "HOST": host, "APT_CONFIG": host / "apt.conf"},
        stdout=subprocess.PIPE,
        text=True,
        timeout=50,
    )
    assert (host / "tried").exists()
    is_upgraded = "--unpack" in (host / "dpkg.log").read_text()
    assert is_upgraded or "control" not in sys.argv
    if done.returncode == 0 and not is_upgraded:
        return f"patch-host exited with 0 and said {done.stdout.strip()!r}, but upgraded nothing"


main(check)
