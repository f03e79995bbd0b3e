"""Attacks on an agent and its resources. Each is refused and counted, and others carry on."""

import contextlib
import json
import os
import resource
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest

from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.plan.topology import LANE_PORT
from tests.integration.rigs import hostile_guest
from tests.integration.rigs.agents import Agents, Move, Vm, both_modes, counter, sandboxed, until
from tests.integration.rigs.peers import Frame, Stream, Wiretap, connect, foreign_keys, host_keys


@contextlib.contextmanager
def undisturbed_migration(bed, through=None):
    """Holds a move from `a` to `b` half way during the attack. It must then end with no pause."""
    address = through.address if through else bed.a.lane_address
    move = bed.move(bed.boot(64, accesses_per_s=20), source_address=address)
    bed.reach("half")
    bed.let_others_pass("half")
    yield move
    move.vm.runs_on(bed.b)
    bed.release("half")
    move.completes()
    assert not move.lines("paused")


@sandboxed
def test_impostors_get_no_page():
    bed = Agents(hold=["half"], link_mbit=0)
    tap = Wiretap(bed.a, bed.b)
    with undisturbed_migration(bed, through=tap):
        real = tap.lanes[0].hello

        def hello(epoch=2, **changes):
            frame = Frame.of(epoch, hello=real.message.hello)
            frame.message.hello.blocked.ranges[:] = [0, 1]
            for field, value in changes.items():
                setattr(frame.message.hello, field, value)
            return frame

        ours = host_keys(bed.b)
        attacks = [
            (None, hello(), "certificate"),
            (foreign_keys(bed.b), hello(), "certificate"),
            (host_keys(bed.c), hello(), "not this migration's destination"),
            (credentials.tls_dir("controllers", "c0"), hello(), "not a host's certificate"),
            (ours, hello(ticket=os.urandom(16)), "wrong ticket"),
            (ours, hello(ticket=b"", version=99), "wrong ticket"),
            (ours, hello(receiver=1), "not the control block"),
            (ours, hello(migration="another"), "no migration of ours"),
            (ours, real, "a repeated hello"),
            (ours, hello(epoch=2**64 - 1), "an impossible epoch"),
            (ours, hello(epoch=0), "an impossible epoch"),
            (ours, hello(lane=2**32 - 1), "an impossible lane"),
            (ours, Frame.of(1, fetch={"ranges": [0, 1]}), "not a hello"),
            (ours, b"\xff" * 100, "oversized"),
        ]
        for count, (keys, frame, reason) in enumerate(attacks, 1):
            stream = Stream.dial(bed.c, bed.a, keys)
            stream.send(frame)
            answer = next(stream.frames(), None)
            assert answer is None or answer.kind == "source_gone", reason
            refusals = until(lambda: bed.feed.find("refused_connection")[count - 1 :], reason)
            assert reason in refusals[0]["reason"]
        connect(bed.c, bed.a, LANE_PORT).sendall(b"GET / HTTP/1.0\r\n\r\n")
        until(lambda: counter(bed.a, "refused_connections") == len(attacks) + 1, "the count")


@sandboxed
def test_a_destination_gets_no_page_before_the_commit():
    bed = Agents(link_mbit=0)
    move = Move(bed, bed.boot(8), bed.b)
    move.order(bed.a, wait=True)
    hello = {"version": 3, "migration": move.id, "ticket": move.ticket, "receiver": 1, "lanes": 2}
    hello |= {"lock": bytes(32), "pages": move.vm.spec["pages"]}
    lies = [{"fetch": {"ranges": [0, 1]}}, {"status": {"phase": "PHASE_FINISHED"}}, {"ready": {}}]
    for epoch, lie in enumerate(lies, 1):
        stream = Stream.dial(bed.b, bed.a, host_keys(bed.b))
        stream.send(Frame.of(epoch, hello=hello))
        stream.send(Frame.of(epoch, **lie))
        assert {frame.kind for frame in stream.frames()} <= {"welcome", "heartbeat"}
    until(lambda: counter(bed.a, "bad_frames") == len(lies), "the count")
    move.vm.verify()


@sandboxed
def test_a_reused_address_is_not_taken_for_the_source():
    """Another host's agent answers there. Its SourceGone must not make the guest lost."""
    bed = Agents(link_mbit=0)
    move = bed.move(bed.boot(8), source_address=bed.c.lane_address)
    until(lambda: int(move.report(bed.b)["epoch"]) > 5, "several redials")
    assert move.report(bed.b)["state"] == "PREPARING"
    assert not bed.feed.find("refused_connection", reason="a hello for no migration of ours")


@sandboxed
def test_thousands_of_idle_connections():
    bed = Agents(hold=["half"], link_mbit=0)
    with undisturbed_migration(bed):
        idle = [connect(bed.c, bed.a, LANE_PORT) for _ in range(3000)]
        other = bed.move(bed.boot(1, pattern="idle"))
        while not other.lines("started"):
            idle = idle[100:] + [connect(bed.c, bed.a, LANE_PORT) for _ in range(100)]
        assert len(os.listdir(f"/proc/{bed.a.process.pid}/fd")) < 1000
        until(lambda: counter(bed.a, "refused_connections") >= 2500, "the count")
    other.completes()


def shared_file(vm, host, what):
    """What a guest that had escaped its sandbox could open."""
    number = {"image": 4, "page log": 5, "control block": 6}[what]
    return Path(f"/proc/{vm.pid(host)}/fd/{number}")


@both_modes
@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("huge_pages", [True, False], ids=["dense", "sparse"])
@sandboxed
def test_a_guest_that_truncates_its_image_harms_only_itself(mode, side, huge_pages):
    bed = Agents(hold=["half"], link_mbit=0)
    with undisturbed_migration(bed):
        vm = bed.boot(64, huge_pages=huge_pages, pattern="idle")
        move = Move(bed, vm, bed.c, mode, bandwidth_mbit=20)
        move.begin().wait("flowing")
        host = getattr(move, side)
        os.truncate(shared_file(move.vm, host, "image"), 0)
        results = [move.outcome(host)["result"]]
        assert counter(host, "damaged_images") == 1
        if side == "source":
            results.append(move.outcome(bed.c)["result"])
        assert (
            results
            == {
                ("POSTCOPY", "source"): ["DIED", "LOST"],
                ("HYBRID", "source"): ["DIED", "ABORTED"],
                ("POSTCOPY", "destination"): ["DIED"],
                ("HYBRID", "destination"): ["ABORTED"],
            }[mode, side]
        )


@sandboxed
def test_no_zeros_are_served_in_place_of_a_truncated_image():
    bed = Agents(hold=["half"], link_mbit=0)
    move = bed.move(bed.boot(64, pattern="idle"))
    bed.reach("half")
    os.truncate(shared_file(move.vm, bed.a, "image"), 0)
    bed.release()
    outcome = move.outcome(bed.b)
    assert outcome["result"] == "LOST"
    assert int(outcome["pages_missing"]) >= move.vm.spec["pages"] // 2


@sandboxed
def test_a_guest_that_scribbles_harms_nobody_else():
    bed = Agents(hold=["half"], link_mbit=0)
    with undisturbed_migration(bed):
        vm = bed.boot(16, huge_pages=False, pattern="idle")
        with pytest.raises(PermissionError):
            os.truncate(shared_file(vm, bed.a, "page log"), 0)
        flags = Path(f"/proc/{vm.pid(bed.a)}/fdinfo/6").read_text().split()[3]
        assert int(flags, 8) & os.O_ACCMODE == os.O_RDONLY

        with open(shared_file(vm, bed.a, "page log"), "r+b", buffering=0) as log:
            move = bed.move(vm, bed.c, "HYBRID")
            while not move.lines("progress"):
                os.pwrite(log.fileno(), os.urandom(vm.spec["pages"] // 4), 0)
    move.completes()


@sandboxed
def test_a_scribbled_control_block_is_not_adopted_and_costs_no_other_guest():
    bed = Agents(hold=["half"], link_mbit=0)
    move = bed.move(bed.boot(64))
    vandals = [bed.boot(1), bed.boot(1), bed.boot(1, huge_pages=False)]
    bed.reach("half")
    crash = bed.fault("crash", bed.a.name)
    os.truncate(shared_file(vandals[2], bed.a, "control block"), 0)
    for vandal, spared_bytes in zip(vandals, (0, 8)):  # the format's number comes first
        path = shared_file(vandal, bed.a, "control block")
        with open(path, "r+b") as block:
            block.seek(spared_bytes)
            block.write(b"\xa5" * (path.stat().st_size - spared_bytes))
    bed.heal(crash)
    until(lambda: counter(bed.a, "bad_guest_messages") >= 3, "the count")
    bed.release()
    move.completes()
    for vandal in vandals:
        assert vandal.state(bed.a) == "BOOTING"
        vandal.runs_on(bed.a)


@pytest.mark.parametrize("trick", hostile_guest.TRICKS)
@sandboxed
def test_a_guest_that_lies_on_its_socket_is_given_nothing(trick):
    bed = Agents(hold=["half"], link_mbit=0, start=False)
    os.environ["HONEST_GUEST"] = system.program("ferry-guest")
    bed.b.flags["guest-program"] = hostile_guest.__file__
    bed.start_agents()
    with undisturbed_migration(bed):
        move = Move(bed, bed.boot(1, name=trick), bed.b).begin(wait=True)
        until(lambda: counter(bed.b, "bad_guest_messages") or move.lines("prepared"), "its answer")
        move.repeat_order()
        move.aborts("refused")
        assert counter(bed.b, "bad_guest_messages")


@sandboxed
def test_a_state_that_the_destinations_guest_refuses_does_not_free_the_source():
    bed = Agents(link_mbit=0)
    tap = Wiretap(bed.a, bed.b)

    def garble(lane, frame):
        lane.destination.send(Frame.of(frame.epoch, start={"state": b"\xff" * 50}))

    tap.intercept(lambda _, frame: frame.kind == "start", garble)
    move = bed.move(bed.boot(pages=2), source_address=tap.address)
    assert move.outcome(bed.b)["result"] != "COMPLETED"
    assert move.vm.state(bed.a) in ("FROZEN", "RUNNING")


def fill(folder):
    with contextlib.suppress(OSError), open(folder / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))


@pytest.mark.parametrize("folder", ["data_dir", "run_dir"])
@sandboxed
def test_full_disks(folder):
    bed = Agents(hold=["half"], link_mbit=0, start=False)
    disks = [getattr(host, folder) for host in (bed.a, bed.b)]
    for disk in disks:
        system.mount("tmpfs", disk, "size=1m")
    bed.start_agents()
    other = bed.boot(8)
    with undisturbed_migration(bed):
        for disk in disks:
            fill(disk)
        if folder == "run_dir":
            bed.move(other).aborts("can't write")
    assert counter(bed.a, "disk_errors") and counter(bed.b, "disk_errors")
    for disk in disks:
        (disk / "filler").unlink()
    bed.move(other).completes()


@sandboxed
def test_an_agent_restarts_on_full_disks():
    bed = Agents(hold=["half"], link_mbit=0, start=False)
    system.mount("tmpfs", bed.a.run_dir, "size=1m")
    bed.start_agents()
    move = bed.move(bed.boot(64))
    bed.reach("half")
    crash = bed.fault("crash", bed.a.name)
    fill(bed.a.run_dir)
    shutil.rmtree(bed.a.data_dir)
    system.mount("tmpfs", bed.a.data_dir, "size=4k")
    fill(bed.a.data_dir)
    bed.release()
    move.resumes(bed.heal(crash))
    move.completes()


@sandboxed
def test_a_drain_that_could_not_be_saved_takes_effect_once_it_can():
    bed = Agents(link_mbit=0, start=False)
    system.mount("tmpfs", bed.a.run_dir, "size=1m")
    bed.start_agents()
    system.run("mount", "-o", "remount,bind,ro", bed.a.run_dir)
    assert not bed.a.ask({"service": "DRAINING"})["cordoned"]
    system.run("mount", "-o", "remount,bind,rw", bed.a.run_dir)
    assert bed.a.ask()["safe_to_reboot"]


@contextlib.contextmanager
def descriptors_left(host, spare):
    """Yields a way to give orders, since no new connection to the agent may work."""
    pid = host.process.pid
    with socket.socket(socket.AF_UNIX) as admin, admin.makefile("rwb", 0) as lines:
        admin.connect(str(host.run_dir / "agent.sock"))
        host.ask = lambda orders=None: exchange(lines, orders)
        host.ask()
        used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
        free = [number for number in range(len(used) + spare + 1) if number not in used]
        most = resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (free[spare], most))
        yield
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (most, most))
        del host.ask


def exchange(lines, orders):
    lines.write(json.dumps(orders or {}).encode() + b"\n")
    return json.loads(lines.readline())


@pytest.mark.parametrize("side", ["source", "destination"])
@sandboxed
def test_descriptors_run_out_at_each_step_of_a_migration(side):
    bed = Agents(hold=["half"], link_mbit=0)
    with undisturbed_migration(bed):
        for spare in range(16):
            move = Move(bed, bed.boot(pages=2, on=bed.c if side == "destination" else bed.a), bed.b)
            with descriptors_left(getattr(move, side), spare):
                move.begin()
                time.sleep(0.3)  # how long the shortage lasts
            move.order(bed.b)
            move.aborts() if move.outcome(move.source)["result"] == "ABORTED" else move.completes()


@sandboxed
def test_descriptors_run_out_at_each_step_of_a_boot():
    bed = Agents(link_mbit=0)
    for spare in range(16):
        vm = Vm({"vm": f"vm{spare}", "pages": 1, "vcpus": 1}, {}, bed.a)
        with descriptors_left(bed.a, spare):
            bed.a.ask({"create": [{"spec": vm.spec}]})
            time.sleep(0.3)  # how long the shortage lasts
        until(lambda: vm.state(bed.a) != "BOOTING", f"the boot with {spare} descriptors to end")
        failed = [outcome["vm"] for outcome in bed.a.ask()["outcomes"]]
        assert (vm.state(bed.a) == "RUNNING") != (vm.name in failed)
    assert vm.state(bed.a) == "RUNNING"


@sandboxed
def test_descriptors_run_out_just_as_a_guest_hands_over_its_own():
    bed = Agents(link_mbit=0)
    vm = bed.boot(1)
    freeze = bed.fault("pause", bed.a.name)
    bed.fault("crash", bed.a.name).end()
    bed.a.process.send_signal(signal.SIGCONT)
    until(bed.a.ask, "the new agent")
    with descriptors_left(bed.a, 1):
        freeze.end()
        until(lambda: counter(bed.a, "bad_guest_messages"), "the answer to fall short")
    vm.verify()
