"""Runs the built programs, for tests that need no lab."""

import functools
import os
import random
import subprocess
import time
from pathlib import Path

from tests.lab import system

ROOT = system.REPOSITORY
BIN = Path(os.environ.get("FERRY_BIN", ROOT / "build/release/bin"))


def ferry(*arguments, code=0, program="ferry", **options) -> subprocess.CompletedProcess:
    """Runs the CLI, and demands the exit code unless that is None."""
    command = [BIN / program, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
    assert code in (None, done.returncode), f"exit {done.returncode}\n{done.stdout}{done.stderr}"
    return done


ferry_store = functools.partial(ferry, program="ferry-store")


def loopback_addresses(count: int) -> list[str]:
    """Addresses of our own, so that tests can run side by side on the usual ports."""
    network = f"127.{random.randint(1, 254)}.{random.randint(0, 254)}"
    return [f"{network}.{index + 1}" for index in range(count)]


def wait_until(condition, what: str, seconds: float = 60):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.1)
    return result
