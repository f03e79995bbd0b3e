"""`ferry init`, run again to add a member, turns an edited admin.toml back to the admin's token and the bare addresses.

Breaks cli.md: "It makes only what the folder lacks". With `tokens`, the list was moved to the controllers, and the admin's only token
is replaced with one that they don't know. With `control` nothing was edited or moved.
Cause: write_client_files always writes, and make_tokens looks only for the list (cli/setup/fleet_folder.cc).
"""

import sys

from fleet import main

from tests.integration.rigs.programs import ferry
from tests.lab import sandbox


def check():
    folder = sandbox.ROOT / "fleet"
    ferry("init", folder, "--controller", "c0=127.0.0.1", "--store", "s0=127.0.0.1")
    file = folder / ("admin.token" if "tokens" in sys.argv else "admin.toml")
    if "control" in sys.argv:
        pass
    elif "tokens" in sys.argv:
        (folder / "tokens").rename(sandbox.ROOT / "installed")
    else:
        file.write_text(file.read_text().replace("admin.token", "alice.token"))
    before = file.read_text()
    done = ferry("init", folder, "--store", "s1=127.0.0.2", code=None)
    if file.read_text() != before:
        return f"{file.name} was overwritten, and init said only {done.stdout.strip()!r}"
    ferry("keys", "token", folder, "alice", code=None)
    if "tokens" in sys.argv and (folder / "tokens").exists():
        return "a list of tokens was begun anew"
    ferry("init", folder, "--controller", "c1=127.0.0.2")
    if "127.0.0.2" not in (folder / "admin.toml").read_text():
        return "admin.toml did not get a new controller"


main(check)
