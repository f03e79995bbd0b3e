"""Single frames are lost, late, repeated, reordered or malformed, between two real agents."""

import os
import time

import pytest

from tests.integration.rigs.agents import Agents, Move, both_modes, counter, sandboxed, until
from tests.integration.rigs.peers import HEADER, Frame, Stream, Wiretap, host_keys

STARTED, FINISHED = 1, 2  # values of Phase in lane.proto
PAGE = 4096


def tapped(hold=(), mode="POSTCOPY", mib=32, **guest):
    """The migration has not begun."""
    bed = Agents(hold=hold, link_mbit=0)
    tap = Wiretap(bed.a, bed.b)
    vm = bed.boot(mib, **{"accesses_per_s": 200} | guest)
    return bed, tap, Move(bed, vm, bed.b, mode, source_address=tap.address)


def first(caught):
    return until(lambda: caught, "the frame")[0]


def hang_up(lane, _):
    lane.source.close()
    lane.destination.close()


def is_kind(kind):
    return lambda lane, frame: frame.kind == kind


def is_status(phase):
    return lambda lane, frame: frame.kind == "status" and frame.message.status.phase == phase


def carries_pages(lane, frame):
    return lane.index > 0 and frame.payload


LOSSES = {
    "hello": is_kind("hello"),
    "bulk hello": lambda lane, frame: frame.kind == "hello" and lane.index > 0,
    "welcome": is_kind("welcome"),
    "proceed": is_kind("proceed"),
    "ready": is_kind("ready"),
    "start": is_kind("start"),
    "status of the start": is_status(STARTED),
    "pages": carries_pages,
    "status of the finish": is_status(FINISHED),
    "source_gone": is_kind("source_gone"),
}


@both_modes
@pytest.mark.parametrize("lost", LOSSES)
@sandboxed
def test_the_stream_ends_just_before_a_frame(mode, lost):
    # Bulk transfer waits for the status of the start, or the two statuses could become one.
    bed, tap, move = tapped(["postcopy"] if lost == "status of the start" else [], mode)
    caught = tap.intercept(LOSSES[lost], hang_up)
    move.begin()
    first(caught)
    bed.release()
    move.completes()


@sandboxed
def test_the_last_pages_are_lost_and_the_end_of_the_stream_is_no_success():
    bed, tap, move = tapped(["paused"], pattern="idle")
    pages = iter(range(move.vm.spec["pages"], 0, -1))

    def is_last(_, frame):
        return 1 in [next(pages, 0) for _ in range(len(frame.payload) // PAGE)]

    tap.intercept(is_last, hang_up)
    move.begin()
    bed.reach("paused")
    move.wait("paused", role="source")
    assert int(move.report(bed.b)["pages_missing"]) > 0 and not move.lines("finished")
    assert (move.vm.state(bed.a), move.vm.state(bed.b)) == ("FROZEN", "SPLIT")
    bed.release()
    move.completes()


@sandboxed
def test_a_source_that_dies_with_its_last_pages_sent_but_not_installed_loses_the_guest():
    bed, tap, move = tapped(mib=1, pattern="idle")
    caught = tap.intercept(carries_pages)
    move.begin()
    _, frame = first(caught)
    bed.heal(bed.fault("power_off", bed.a.name))
    for lane in tap.lanes:
        hang_up(lane, None)
    outcome = move.outcome(bed.b)
    assert outcome["result"] == "LOST"
    assert int(outcome["pages_missing"]) >= len(frame.payload) // PAGE


@sandboxed
def test_a_lost_request_for_a_fault_is_made_again():
    bed, tap, move = tapped(["postcopy"], vcpus=1)
    caught = tap.intercept(is_kind("fetch"), hang_up)
    move.begin()
    first(caught)
    move.wait("reconciled")
    move.vm.runs_on(bed.b)  # with bulk transfer still held
    bed.release()
    move.completes()


@both_modes
@sandboxed
def test_late_pages_do_not_overwrite_what_the_guest_has_written(mode):
    bed, tap, move = tapped(
        ["finish"], mode, pattern="sequential", write_percent=100, accesses_per_s=20_000
    )
    late = []

    def keep_back(lane, frame, onward):
        if onward is lane.destination and (carries_pages(lane, frame) and not late):
            late.append((lane, frame))
        if stuck := bool(late) and lane is late[0][0]:
            lane.deaf = True
        return stuck

    tap.rule = keep_back
    move.begin()
    lane, frame = first(late)
    move.wait("finished")
    move.wait("paused", role="destination")  # faults alone may have finished it in the old epoch
    steps = lambda: min(move.vm.record(bed.b).last_steps)
    every_page_rewritten = max(move.vm.record(bed.b).last_steps) + move.vm.spec["pages"]
    until(lambda: steps() > every_page_rewritten, "the guest to rewrite its memory")
    before = counter(bed.b, "stale_frames_rejected")
    lane.destination.send(frame)
    until(lambda: counter(bed.b, "stale_frames_rejected") > before, "the frame to be counted")
    bed.release()
    move.completes()


@sandboxed
def test_a_page_that_comes_twice_in_one_epoch_is_dropped():
    """A fault overtakes the bulk lane, and the bulk answer then has a hole in its middle."""
    bed, tap, move = tapped(mib=1, vcpus=1, pattern="uniform", write_percent=100)

    def dawdle(lane, frame, onward):
        if carries_pages(lane, frame):
            time.sleep(0.3)

    tap.rule = dawdle
    move.begin().completes()
    assert counter(bed.b, "duplicate_pages_dropped") > 0


@pytest.mark.parametrize("urgent", [True, False], ids=["urgent", "bulk"])
@pytest.mark.parametrize("silent_end", ["source", "destination"])
@sandboxed
def test_one_lane_hangs_one_way_and_only_one_side_notices(urgent, silent_end):
    bed, tap, move = tapped(["half"])
    move.begin()
    bed.reach("half")
    hung = next(lane for lane in tap.lanes if (lane.index == 0) == urgent)
    for lane in tap.lanes:
        lane.deaf = True
    began = time.time()
    tap.rule = lambda lane, _, onward: lane is hung and onward is getattr(lane, silent_end)
    move.wait("reconciled")
    bed.release()
    move.resumes(began, after_epoch=1)
    move.completes()


@sandboxed
def test_old_hellos_and_old_connections_leave_the_new_channel_alone():
    bed, tap, move = tapped(["half"])
    move.begin()
    bed.reach("half")
    old = list(tap.lanes)
    for lane in old:
        lane.deaf = True
    old[0].destination.close()  # the source's channel looks healthy, and is displaced
    epoch = move.wait("reconciled")["epoch"]
    move.wait("connected", epoch=epoch)

    for lane in old:
        Stream.dial(bed.b, bed.a, host_keys(bed.b)).send(lane.hello)
        lane.source.send(Frame.of(1, status={"phase": FINISHED}))
    until(lambda: len(move.lines("stale_frame", role="source")) >= 2 * len(old), "stale frames")
    for lane in old:
        hang_up(lane, None)
    assert move.vm.state(bed.a) == "FROZEN"
    bed.release()
    move.completes()
    assert move.wait("finished")["epoch"] == epoch


@sandboxed
def test_lanes_arrive_out_of_order():
    bed, tap, move = tapped()

    def send_bulk_first(lane, frame):
        bulk = Frame.of(frame.epoch, hello=frame.message.hello)
        bulk.message.hello.lane = 1
        early = Stream.dial(bed.b, bed.a, host_keys(bed.b))
        early.send(bulk)
        next(early.frames())  # a heartbeat, so it was taken
        lane.source.send(frame)

    tap.intercept(is_kind("hello"), send_bulk_first)
    move.begin().completes()


@sandboxed
def test_a_start_after_an_abort_is_ignored():
    """Abort races commit, and the destination's refusal gives the guest back."""
    bed, tap, move = tapped()
    caught = tap.intercept(is_kind("start"))
    move.begin()
    lane, start = first(caught)
    refusal = tap.intercept(is_kind("status"))
    move.tell(bed.a, "ABORT")  # too late on this side
    move.tell(bed.b, "ABORT")
    _, status = first(refusal)
    assert move.vm.state(bed.a) == "FROZEN"
    lane.destination.send(start)
    lane.source.send(status)
    move.aborts("refused")
    assert not move.vm.record(bed.b).runs


@sandboxed
def test_an_old_start_does_not_reach_a_newer_migration():
    bed, tap, move = tapped()
    caught = tap.intercept(is_kind("start"))
    move.begin()
    lane, start = first(caught)
    move.tell(bed.b, "ABORT")
    move.aborts("refused")

    newer = Move(bed, move.vm, bed.b).begin(wait=True)
    newer.wait("connected")
    lane.destination.send(start)
    replay = Stream.dial(bed.b, bed.a, host_keys(bed.b))
    replay.send(lane.hello)
    assert next(replay.frames()).kind == "source_gone"
    assert not newer.lines("started")
    newer.repeat_order()
    newer.completes()


@sandboxed
def test_a_repeated_start_is_harmless():
    bed, tap, move = tapped(["half"])
    caught = tap.intercept(is_kind("start"), lambda lane, frame: lane.destination.send(frame))
    move.begin()
    lane, start = first(caught)
    bed.reach("half")
    lane.destination.send(start)
    bed.release()
    move.completes()


@sandboxed
def test_an_unknown_version_is_refused_before_the_handover():
    bed, tap, move = tapped()

    def from_the_future(lane, frame, _):
        if frame.kind == "hello":
            frame.message.hello.version = 99

    tap.rule = from_the_future
    move.begin().aborts("unknown protocol version 99")
    assert [run.stop for run in move.vm.record(bed.a).runs] == [None]


def with_pages(frame, **fields):
    pages = {"fetch": frame.message.pages.fetch, "data": frame.message.pages.data} | fields
    return Frame.of(frame.epoch, os.urandom(len(frame.payload)), pages=pages)


# Each takes the place of an answer, and has garbage for its pages.
BAD_ANSWERS = {
    "malformed": lambda frame: HEADER.pack(frame.epoch, 8, 0) + b"\xff" * 8,
    "oversized message": lambda frame: HEADER.pack(frame.epoch, 2**32 - 1, 0),
    "oversized payload": lambda frame: HEADER.pack(frame.epoch, 0, 2**31),
    "part of a page": lambda frame: HEADER.pack(frame.epoch, 0, 100) + bytes(100),
    "short payload": lambda frame: Frame(frame.epoch, frame.message, bytes(PAGE)),
    "outside the image": lambda frame: with_pages(
        frame, data=[2**40, len(frame.payload) // PAGE]
    ),
    "not asked for": lambda frame: with_pages(frame, fetch=2**50),
    "other pages": lambda frame: with_pages(frame, data=[60_000, len(frame.payload) // PAGE]),
    "another epoch": lambda frame: Frame(0, frame.message, os.urandom(len(frame.payload))),
    "out of turn": lambda frame: Frame.of(frame.epoch, welcome={}),
    "a destination's message": lambda frame: Frame.of(frame.epoch, ready={}),
}
BAD_QUESTIONS = {
    "malformed": BAD_ANSWERS["malformed"],
    "oversized": BAD_ANSWERS["oversized message"],
    "outside the image": lambda frame: Frame.of(frame.epoch, fetch={"ranges": [-5, 1]}),
    "too many pages": lambda frame: Frame.of(frame.epoch, fetch={"ranges": [0, 4096]}),
    "no pages": lambda frame: Frame.of(frame.epoch, fetch={}),
    "a refusal after the start": lambda frame: Frame.of(frame.epoch, status={"phase": 3}),
    "a map out of turn": lambda frame: Frame.of(frame.epoch, map_part={"last": True}),
}


@pytest.mark.parametrize("victim", ["source", "destination"])
@sandboxed
def test_each_bad_frame_is_counted_and_costs_one_channel(victim):
    bed, tap, move = tapped(["postcopy"], mib=256, pattern="idle")
    bystander = bed.move(bed.boot(16, pattern="idle"))
    forgeries = list((BAD_QUESTIONS if victim == "source" else BAD_ANSWERS).values())
    count, spoilt = len(forgeries), set()

    def forge(lane, frame, onward):
        is_bulk = frame.kind == "fetch" if victim == "source" else len(frame.payload) > PAGE
        if is_bulk and forgeries and frame.epoch not in spoilt:
            spoilt.add(frame.epoch)
            onward.send(forgeries.pop()(frame))
        return is_bulk and frame.epoch in spoilt

    tap.rule = forge
    move.begin()
    until(lambda: (move.report(bed.a) or {}).get("state") == "TRANSFERRING", "the start")
    bed.release()
    move.completes()
    assert not forgeries and counter(getattr(move, victim), "bad_frames") == count
    bystander.completes()
    assert not bystander.lines("paused")


@sandboxed
def test_half_a_frame_installs_nothing():
    bed, tap, move = tapped()

    def break_off(lane, frame):
        lane.destination.send(bytes(with_pages(frame))[:-1])
        hang_up(lane, frame)

    tap.intercept(carries_pages, break_off)
    move.begin().completes()
