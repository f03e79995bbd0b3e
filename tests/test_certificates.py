"""Certificates' dates, and the keys of a lane."""

import signal
import ssl
import time
from pathlib import Path

import pytest

from lab import sandbox, system
from lab.fleet import credentials
from tests.rigs.agents import Agents, counter, sandboxed, until
from tests.rigs.peers import Wiretap

DAY_S = 86400
SIDES = pytest.mark.parametrize("side", ["a", "b"])


def isolate_faketime():
    """It names its shared memory by process id, and every sandbox has the same ids."""
    system.mount("tmpfs", Path("/dev/shm"))


def give_certificate(host, expires_in_s):
    """Returns the Unix time at which it expires."""
    isolate_faketime()
    back_dated = ["faketime", "-f", f"{expires_in_s - DAY_S:+}", system.program("ferry")]
    system.run(*back_dated, "init", credentials.FOLDER, "--renew", "--days", 1, "--host", host.name)
    host.process.send_signal(signal.SIGHUP)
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


def resumes_after(bed, move, fault):
    move.vm.blocks_on(bed.b)
    healed = bed.heal(fault)
    move.vm.runs_on(bed.b)
    assert time.time() - healed <= 10


def split_guest(bed):
    move = bed.move(bed.boot(128, pattern="uniform", accesses_per_s=100))
    bed.reach("postcopy")
    return move


@SIDES
@sandboxed
def test_a_move_resumes_after_a_certificate_has_expired(side):
    bed = Agents(hold=["postcopy"])
    expiry = give_certificate(getattr(bed, side), expires_in_s=10)
    bed.feed.wait("certificates_reloaded")
    move = split_guest(bed)
    time.sleep(expiry + 1 - time.time())
    for host in (bed.a, bed.b):
        resumes_after(bed, move, bed.fault("crash", host.name))
    bed.release()
    move.completes()


@SIDES
@pytest.mark.parametrize("days", [-2, 1000])
@sandboxed
def test_a_move_resumes_after_a_clock_has_stepped(side, days):
    bed = Agents(hold=["postcopy"], start=False)
    step = fake_clock(getattr(bed, side))
    bed.start_agents()
    move = split_guest(bed)
    cut = bed.fault("cut", move.path)
    step(days * DAY_S)
    move.wait("paused")
    resumes_after(bed, move, cut)
    bed.release()
    move.completes()


@SIDES
@sandboxed
def test_no_move_begins_on_an_expired_certificate(side):
    bed = Agents()
    give_certificate(getattr(bed, side), expires_in_s=-60)
    bed.feed.wait("certificates_reloaded")
    move = bed.move(bed.boot(16))
    other = bed.b if side == "a" else bed.a
    until(lambda: counter(other, "refused_connections") >= 3, "three refusals")
    assert "has expired" in bed.feed.wait("refused_connection")["reason"]
    assert not move.lines("connected")
    move.vm.verify()


@pytest.mark.parametrize("fast_cipher", ["true", "false"])
@sandboxed
def test_a_lane_changes_its_key_as_it_goes(fast_cipher):
    """Python's TLS, in the middle, follows each change and counts it."""
    changes = []

    def count(_connection, direction, _version, _content, kind, _data):
        if (direction, kind) == ("read", ssl._TLSMessageType.KEY_UPDATE):
            changes.append(kind)

    ssl.SSLContext.__init__ = lambda self, *_: setattr(self, "_msg_callback", count)
    bed = Agents(start=False)
    bed.a.flags["fast-cipher"] = fast_cipher
    bed.start_agents()
    if fast_cipher == "false":
        assert "switched off" in bed.feed.wait("no_fast_cipher")["reason"]
    tap = Wiretap(bed.a, bed.b)
    vm = bed.boot(255, pattern="idle")
    bed.move(vm, source_address=tap.address).completes()
    assert changes
