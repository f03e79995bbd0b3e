"""The programs of the release before this one. Running this module builds them."""

import subprocess

from bench import ferry
from tests.lab import system

COMMIT = "d9a3d6e"
PROGRAMS = system.REPOSITORY / "build/bench" / COMMIT / "build/release/bin"

if __name__ == "__main__":
    known = subprocess.run(["git", "cat-file", "-e", COMMIT], cwd=system.REPOSITORY)
    if known.returncode == 0:  # a shallow clone lacks it
        ferry.build(COMMIT)
