"""A controller that is added during the rotation for a stolen signing key gets a signing key, and so would renew the thief.

Breaks security.md: a stolen key has no power once the step `retire` is installed (P112).
Scene: the recipe's commands, with a controller added before each step. rotation_renews_the_thief shows what a signing key then does.
Cause: only a controller's own folder showed that the key had been taken away.
"""

from fleet import *
from tests.integration.rigs.programs import ferry


def check():
    folder = sandbox.ROOT / "keys"
    holders = lambda: sorted(key.parent.name for key in folder.glob("controllers/*/issuer-key.pem"))
    controllers = ["c0=localhost"]
    ferry("init", folder, "--controller", *controllers)
    (folder / "controllers/c0/issuer-key.pem").unlink()
    for step in ("trust", "switch", "retire"):
        controllers.append(f"c{len(controllers)}=localhost")
        ferry("init", folder, "--controller", controllers[-1])
        ferry("keys", "rotate", folder, step, "--force")  # no fleet runs
        if holders():
            return f"after the step {step}, {holders()} have a signing key"

    for certificate in folder.glob("controllers/*/issuer-cert.pem"):
        certificate.unlink()
    ferry("init", folder, "--renew", "--controller", *controllers, "c4=localhost")
    if len(holders()) != 5:
        return f"after the recipe's end, only {holders()} have a signing key"


main(check)
