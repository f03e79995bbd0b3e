"""The programs of the release before this one. Running this module builds them.

FERRY_PREVIOUS_BIN names a folder that has them already.
"""

import os
from pathlib import Path

import pytest

from bench import ferry
from tests.lab import system

COMMIT = ferry.PREVIOUS_COMMIT
_BUILT_HERE = system.REPOSITORY / "build/bench" / COMMIT / "build/release/bin"
PROGRAMS = Path(os.environ.get("FERRY_PREVIOUS_BIN", _BUILT_HERE))
IS_BUILT = (PROGRAMS / "ferry-agent").exists()
NOT_BUILT = "the previous release is not built: python3 -m tests.integration.rigs.previous_release"

needed = pytest.mark.skipif(not IS_BUILT, reason=NOT_BUILT)

if __name__ == "__main__" and PROGRAMS == _BUILT_HERE:
    ferry.build(COMMIT)
