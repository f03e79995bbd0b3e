"""The programs of the release before this one. Running this module builds them."""

import re
import subprocess

from bench import ferry
from tests.lab import system

_VERSION = r"project\(ferry VERSION ([0-9.]+)"


def _git(*arguments):
    """Empty if the history is missing, as in a shallow clone."""
    command = ["git", *arguments]
    return subprocess.run(command, cwd=system.REPOSITORY, capture_output=True, text=True).stdout


# The last commit before the version was raised, so nobody has to remember to change it here.
COMMIT = _git("log", "-1", "--format=%P", f"-G{_VERSION}", "CMakeLists.txt")[:7]
VERSION = "".join(re.findall(_VERSION, _git("show", f"{COMMIT}:CMakeLists.txt"))) if COMMIT else ""
PROGRAMS = system.REPOSITORY / "build/bench" / COMMIT / "build/release/bin"

if __name__ == "__main__" and VERSION:
    ferry.build(COMMIT)
