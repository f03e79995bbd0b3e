"""Only a rotation of the whole authority ends the power of a controller's stolen key. Breaks P78."""

from fleet import main

from tests.integration.rigs.programs import ferry
from tests.lab import sandbox


def check():
    folder = sandbox.ROOT / "fleet"
    ferry("init", folder, "--controller", "c0=127.0.0.1", "--store", "s0=127.0.0.1")
    done = ferry("keys", "revoke", folder, "c0", code=None)
    if done.returncode != 0:
        return f"a controller's key can't be revoked: {done.stderr.strip()}"


main(check)
