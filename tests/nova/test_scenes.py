"""The scenes that the suite runs. `./dev nova` runs them all."""

import os
import subprocess
import sys

import pytest

from tests.lab import system
from tests.lab.linux import image

SCENES = "roll_through_a_cut", "leader_crashes", "compute_crashes", "local_disks"


@pytest.mark.parallel
@pytest.mark.long
@pytest.mark.parametrize("scene", SCENES)
def test_under_nova(scene):
    if reason := image.missing_rights():
        pytest.skip(reason)
    if not (system.REPOSITORY / "build/nova/root").exists():
        pytest.skip("Debian 12's Nova is not unpacked: ./dev nova does that")
    done = subprocess.run(
        ["timeout", "600", sys.executable, "tests/nova/lab.py", scene],
        cwd=system.REPOSITORY,
        env=os.environ | {"PYTHONPATH": f"{system.REPOSITORY}:{system.REPOSITORY}/tests/bugs"},
        capture_output=True,
        text=True,
    )
    print(done.stderr, done.stdout, sep="\n")
    errors = [line for line in done.stderr.splitlines() if "Error" in line]
    assert done.returncode == 0, errors[-1:]
