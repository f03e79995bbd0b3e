"""A controller that replaces a fleet's only one, during the rotation for a stolen signing key, gets a signing key (P112, P136).

Cause: only the controllers' folders showed that the key was taken away, and the last had been deleted.
"""

import shutil

from fleet import *
from tests.integration.rigs.programs import ferry


def check():
    folder = sandbox.ROOT / "keys"
    ferry("init", folder, "--controller", "c0=localhost")
    (folder / "controllers/c0/issuer-key.pem").unlink()
    ferry("keys", "rotate", folder, "trust", "--force")
    shutil.rmtree(folder / "controllers/c0")
    ferry("init", folder, "--controller", "c1=localhost")
    if (folder / "controllers/c1/issuer-key.pem").exists():
        return "the new controller has a signing key"

    for step in ("switch", "retire"):
        ferry("keys", "rotate", folder, step, "--force")
    (folder / "controllers/c1/issuer-cert.pem").unlink()
    ferry("init", folder, "--renew", "--controller", "c1=localhost")
    if not (folder / "controllers/c1/issuer-key.pem").exists():
        return "after the recipe's end, the controller has no signing key"


main(check)
