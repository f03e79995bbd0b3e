"""The programs of releases 0.3 and 0.4. Running this module builds them."""

import platform
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench import ferry
from tests.lab import system

COMMIT = ferry.PREVIOUS_COMMIT
PROGRAMS = system.REPOSITORY / "build/bench" / COMMIT / "build/release/bin"
COMMIT_OF_0_4 = "202b616"
PROGRAMS_OF_0_4 = system.REPOSITORY / "build/bench" / COMMIT_OF_0_4 / "build/release/bin"

needed = pytest.mark.skipif(
    not (PROGRAMS / "ferry-agent").exists(),
    reason="the previous release is not built: python3 -m tests.integration.rigs.previous_release",
)

each = pytest.mark.parametrize("old", [PROGRAMS, PROGRAMS_OF_0_4], ids=["0.3", "0.4"])

if __name__ == "__main__" and COMMIT:
    if platform.freedesktop_os_release().get("VERSION_CODENAME") == "bookworm":
        with ThreadPoolExecutor() as pool:
            list(pool.map(ferry.build, [COMMIT, COMMIT_OF_0_4]))
    else:
        print("SKIPPED the previous release, which builds only on Debian 12")
