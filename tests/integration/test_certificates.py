"""Certificates' dates, and the keys of a lane."""

import signal
import ssl
import time

import pytest

from tests.integration.rigs.agents import Agents, counter, sandboxed, until
from tests.integration.rigs.certificates import DAY_S, fake_clock, issue_certificate
from tests.integration.rigs.peers import Wiretap

SIDES = pytest.mark.parametrize("side", ["a", "b"])


def give_certificate(host, expires_in_s):
    expiry = issue_certificate(host, expires_in_s)
    host.process.send_signal(signal.SIGHUP)
    return expiry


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
