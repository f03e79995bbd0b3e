"""A third host's agent forwards a move's lanes round a cut between its own two hosts."""

import base64
import hashlib
import hmac
import os
import socket

import pytest

from tests.integration.rigs import previous_release
from tests.integration.rigs.agents import (
    PATIENCE_S,
    Agents,
    Move,
    both_modes,
    counter,
    sandboxed,
    until,
)
from tests.integration.rigs.peers import Frame, Stream, host_keys
from tests.integration.test_keys import FOLDER, KeyedFleet, ferry
from tests.integration.test_upgrade import replace
from tests.lab import sandbox, system


def pass_for(third, destination, source_name, address):
    """As a leader makes it."""
    key = base64.b64decode(third.ask()["forwarding_key"])
    text = f"{len(destination.name)} {len(source_name)} {destination.name}{source_name}{address}"
    return hmac.digest(key, text.encode(), hashlib.sha256)[:16]


def forwarders(bed):
    """Every host but `a` and `b`. There is no controller, so nothing here can depend on one."""
    passes = {
        third: pass_for(third, bed.b, bed.a.name, bed.a.lane_address)
        for third in list(bed.hosts.values())[2:]
    }
    return [
        {"host": third.name, "address": third.lane_address, "pass": base64.b64encode(made).decode()}
        for third, made in passes.items()
    ]


def make_bed(hold=(), hosts=3):
    return Agents(hold=hold, link_mbit=1000, hosts_per_rack=hosts, forwarding=True)


def begin(bed, mode="POSTCOPY", named=None, **spec):
    vm = bed.boot(32, pattern="uniform", accesses_per_s=10)
    move = Move(bed, vm, bed.b, mode, **spec)
    move.order(bed.a)
    move.spec["forwarders"] = named or forwarders(bed)
    move.order(bed.b)
    return move


def way_of(move):
    """The third host that its pages go through, or "" if they go direct; None if they don't go."""
    report = move.report(move.destination)
    return report["forwarder"] if report and report["state"] == "TRANSFERRING" else None


@both_modes
@sandboxed
def test_a_guest_that_is_handed_over_into_a_cut_arrives_while_it_lasts(mode):
    bed = make_bed(hold=["handover"])
    move = begin(bed, mode)
    bed.reach("handover")
    bed.fault("cut", move.path)
    bed.release()
    move.completes()
    assert move.lines("switched", role="source", forwarder=bed.c.name)
    if mode == "POSTCOPY":
        assert counter(bed.c, "forwarded_bytes") >= counter(bed.b, "page_bytes_received") > 0


@sandboxed
def test_a_split_guest_outlasts_its_forwarders_and_its_agent_and_goes_back():
    bed = make_bed(hold=["half"], hosts=4)
    move = begin(bed)
    bed.reach("half")
    cut = bed.fault("cut", move.path, one_way="in")
    for fault in ("pause", "crash"):
        failing = until(lambda: way_of(move), "a forwarder")
        struck = bed.fault(fault, failing)
        until(lambda: way_of(move) not in (None, failing), "the other forwarder")
        move.vm.runs_on(bed.b)
        bed.heal(struck)
    bed.heal(bed.fault("crash", bed.b.name))
    until(lambda: way_of(move), "the new agent to find a forwarder")
    cut.end()
    until(lambda: way_of(move) == "", "the direct path")
    bed.release()
    move.completes()


def check_that_a_precopy_waits(bed, named=None):
    move = begin(bed, "HYBRID", named, bandwidth_mbit=1)
    move.wait("flowing")
    cut = bed.fault("cut", move.path)
    report = lambda: move.report(bed.b)
    until(lambda: "through a third" in report()["obstacle"], "the move to be shown as stuck")
    arrived = report()["data_pages_arrived"]
    bed.b.ask({"bandwidths": [{"migration": move.id, "mbit": 0}]})
    stuck_ms = int(report()["stuck_for_ms"])
    until(lambda: int(report()["stuck_for_ms"]) > stuck_ms + 500, "it to stay so")
    assert report()["data_pages_arrived"] == arrived and not report()["connects"]
    assert not bed.feed.find("forwarding", urgent=False)
    move.tell(bed.b, "ABORT")
    move.aborts()
    cut.end()


@sandboxed
def test_a_precopy_sends_nothing_through_a_third_host_but_its_abort():
    check_that_a_precopy_waits(make_bed())


@previous_release.needed
@sandboxed
def test_a_source_of_the_last_release_is_reached_through_a_third_host_of_that_release():
    bed = make_bed(hold=["half"])
    named = forwarders(bed)
    for host in (bed.a, bed.c):
        replace(host, previous_release.PROGRAMS)
        until(host.ask, "the old agent")
    check_that_a_precopy_waits(bed, named)
    move = begin(bed, named=named)
    bed.reach("half")
    bed.fault("cut", move.path)
    bed.release()
    move.completes()
    assert move.lines("switched", role="destination", forwarder=bed.c.name)


@previous_release.needed
@sandboxed
def test_the_last_release_takes_over_a_split_guest_whose_order_names_forwarders():
    bed = make_bed(hold=["half"])
    move = begin(bed)
    bed.reach("half")
    replace(bed.b, previous_release.PROGRAMS)
    until(bed.b.ask, "the old agent")
    bed.release()
    move.completes()


@pytest.mark.parallel
@pytest.mark.parametrize("revoked", ["r0h0", "r0h1"])
def test_a_leader_names_and_shows_a_forwarder_which_serves_no_revoked_key(revoked):
    def check():
        fleet = KeyedFleet("postcopy")
        for host in fleet.hosts.values():
            host.flags["forwarding"] = None
        fleet.start()
        fleet.until("/v1/hosts/r0h2", "in_service")
        move, hold = fleet.begin_move("db", "r0h0", "r0h1")
        cut = fleet.fault("cut", ("r0h0", "r0h1"))
        until(lambda: (fleet.api.get(move) or {}).get("forwarder") == "r0h2", "the API to show it")
        ferry("keys", "revoke", FOLDER, revoked)
        fleet.reload_controller()
        reason = f"can't forward: the key of {revoked} is revoked"
        fleet.feed.wait("refused_connection", PATIENCE_S, host="r0h2", reason=reason)
        cut.end()
        hold.release()
        fleet.feed.wait("ended", PATIENCE_S, role="destination", result="completed")

    sandbox.run(check)


@sandboxed
def test_a_third_host_connects_only_to_the_lanes_of_the_host_that_a_pass_names():
    bed = make_bed()
    with system.inside(bed.a.name):
        other_port = socket.create_server((bed.a.place.address, 2222))
    other_port.setblocking(False)

    def refusal(caller, source, address, made):
        stream = Stream.dial(caller, bed.c, host_keys(caller))
        request = {"source": source, "source_address": address, "pass": made}
        stream.send(Frame.of(0, forward=request))
        return next(stream.frames()).message.forwarding.refusal

    a, lanes, elsewhere = bed.a.name, bed.a.lane_address, f"{bed.a.place.address}:2222"
    good = pass_for(bed.c, bed.b, a, lanes)
    assert "no leader" in refusal(bed.b, a, elsewhere, good)
    assert "no leader" in refusal(bed.a, a, lanes, good)
    assert "no leader" in refusal(bed.b, a, lanes, os.urandom(16))
    with pytest.raises(BlockingIOError):
        other_port.accept()
    # As if a host had reported another's address for its own.
    assert "another host" in refusal(bed.b, "liar", lanes, pass_for(bed.c, bed.b, "liar", lanes))
    assert counter(bed.c, "forwarded_connections") == 0
    assert refusal(bed.b, a, lanes, good) == ""
