"""If the fleet's folder has lost its revoked.txt, `ferry keys` begins a new list, and says to install it on every controller.

The operator has moved the file to a controller instead of copying it. Each earlier revocation is then lifted.
Forms: `revoke` (the default), `init` (run again, to add a controller) and `sign` (of the revoked key). `control` copies it.
Breaks P78 and Q96. Cause: revoked_keys and fill_fleet_folder (cli/setup/fleet_folder.cc) take a missing list for an empty one.
"""

import shutil
import subprocess
import sys

from admitted_rig import CONTROL
from fleet import main

from tests.lab import sandbox, system


def ferry(*words, check=True):
    command = [system.program("ferry"), *words]
    return subprocess.run(command, capture_output=True, text=True, check=check)


def check():
    folder = sandbox.ROOT / "fleet"
    ferry("init", folder, "--controller=c1=127.0.0.1", "--store=s1=127.0.0.1")
    for host in ("h2", "h1"):
        request = sandbox.ROOT / f"{host}.csr"
        request.write_text(ferry("keys", "request", sandbox.ROOT / host, host).stdout)
        ferry("keys", "sign", folder, request)
    ferry("keys", "revoke", folder, "h1")
    revoked = folder / "revoked.txt"
    (shutil.copy if CONTROL else shutil.move)(revoked, sandbox.ROOT)
    if "sign" in sys.argv:
        done = ferry("keys", "sign", folder, request, check=False)
        return "a revoked key was signed again" if done.returncode == 0 else None
    if "init" in sys.argv:
        done = ferry("init", folder, "--controller=c2=127.0.0.2", check=False)
    else:
        done = ferry("keys", "revoke", folder, "h2", check=False)
    if revoked.exists() and "# h1" not in revoked.read_text():
        return (
            f"the new list lacks h1's revoked key, and ferry said: {' '.join(done.stdout.split())}"
        )


main(check)
