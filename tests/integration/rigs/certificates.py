"""Certificates that are about to expire, and clocks that step."""

import time
from pathlib import Path

from tests.lab import sandbox, system
from tests.lab.fleet import credentials

DAY_S = 86400


def isolate_faketime():
    """It names its shared memory by process id, and every sandbox has the same ids."""
    system.mount("tmpfs", Path("/dev/shm"))


def issue_certificate(host, expires_in_s):
    """Returns the Unix time at which it expires."""
    isolate_faketime()
    back_dated = ["faketime", "-f", f"{expires_in_s - DAY_S:+}"]
    credentials.certify_hosts([host.name], credentials.FOLDER, "--days", 1, wrapper=back_dated)
    return time.time() + expires_in_s


def fake_clock(host):
    """Returns a function that sets that agent's wall clock so many seconds from the true one."""
    isolate_faketime()
    offset = sandbox.ROOT / "clock-offset"
    offset.write_text("+0")
    environment = {
        "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME_TIMESTAMP_FILE": offset,
        "FAKETIME_CACHE_DURATION": 1,
        "FAKETIME_DONT_FAKE_MONOTONIC": 1,
    }
    # Guests keep the true time, by which they are judged.
    guest = sandbox.ROOT / "guest-with-true-clock"
    guest.write_text(f'#!/bin/sh\nexec env -u LD_PRELOAD {system.program("ferry-guest")} "$@"\n')
    guest.chmod(0o755)
    plain = [*host.command(), f"--guest-program={guest}"]
    host.command = lambda: ["env", *(f"{k}={v}" for k, v in environment.items()), *plain]

    def step(seconds):
        offset.write_text(f"{seconds:+}")
        time.sleep(2)  # for the library's cache

    return step
