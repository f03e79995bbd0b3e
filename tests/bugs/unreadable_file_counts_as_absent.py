"""An agent removes an outcome that it can't read, though that may tell of a loss. Breaks P107.

With `rotation`, the switch passes over a controller whose certificate it can't read, which so keeps its old key. Breaks P78.
"""

import sys

from fleet import Fleet, main

from tests.integration.rigs.programs import BIN
from tests.lab import sandbox, system


def make_unreadable(file):
    """Even for root."""
    file.unlink(missing_ok=True)
    file.symlink_to(file)


def check_outcome():
    fleet = Fleet(racks=1)
    (outcome := fleet.hosts["r0h0"].data_dir / "outcomes/one").parent.mkdir(parents=True)
    make_unreadable(outcome)
    fleet.start()
    if not outcome.is_symlink():
        return "the agent removed an outcome that it could not read"


def check_rotation():
    folder = sandbox.ROOT / "fleet"
    members = ["--controller", "c1=127.0.0.1", "--store", "s1=127.0.0.1"]
    system.run(f"{BIN}/ferry", "init", folder, *members)
    rotate = lambda step: system.run(f"{BIN}/ferry", "keys", "rotate", folder, step, "--force")
    rotate("trust")
    make_unreadable(folder / "controllers/c1/cert.pem")
    try:
        rotate("switch")
    except system.LabError as refusal:
        assert "cert.pem" in str(refusal)
        return None
    return "the switch succeeded, and c1 has its old key"


main(check_rotation if "rotation" in sys.argv else check_outcome)
