"""Real VMs whose disks are in their hosts' own pools."""

import contextlib
import json
import os
import signal
from pathlib import Path
from typing import Any, Callable, Iterator

from tests.integration.rigs.agents import Move, until
from tests.integration.rigs.real_vms import LinuxAgents, LinuxVm
from tests.lab import sandbox, system
from tests.lab.fleet import disks
from tests.lab.fleet.host import LOCAL_DIR, Host
from tests.lab.linux import image, ledger
from tests.lab.linux.domain import disk_xml


def local_disk(name: str, target: str = "vda", format: str = "raw", inside: str = "") -> str:
    xml = disk_xml(LOCAL_DIR / name, target, format, inside)
    return xml.replace("<driver ", "<driver cache='none' discard='unmap' ")


def make_overlay(path: Path, base: str) -> None:
    """`base` is relative to its folder."""
    path.parent.mkdir(parents=True, exist_ok=True)
    system.run("qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", base, str(path))


def check_ledger(disk: Path, data_mib: int, console: str) -> int:
    """For a disk that no QEMU writes any more. Returns how many writes were confirmed."""
    assert not image.kernel_bugs(console), console
    confirmed = ledger.lines(console)[-1][0]
    if disk.suffix == ".qcow2":
        system.run("qemu-img", "convert", "-O", "raw", str(disk), str(sandbox.ROOT / "flat"))
        disk = sandbox.ROOT / "flat"
    assert not (wrong := ledger.wrong_blocks(disk, data_mib, confirmed)), (len(wrong), wrong[:20])
    return confirmed


def monitor(vm: LinuxVm, command: str) -> Any:
    return json.loads(vm.virsh("qemu-monitor-command", json.dumps({"execute": command})))["return"]


class LocalAgents(LinuxAgents):
    def __init__(self, **keys: Any) -> None:
        super().__init__(pools=True, **keys)
        for host in self.hosts.values():
            until(lambda: not host.ask()["pools"][0]["trouble"], "the pool to be read")

    def move_disks(self, vm: LinuxVm, to: Host | None = None, **spec: Any) -> Move:
        """As a leader does, it names the disks that the source reports."""
        return self.move(vm, to, **{"mode": "HYBRID", "disks": vm.condition()["disks"]} | spec)

    @contextlib.contextmanager
    def in_rounds(self, vm: LinuxVm, **spec: Any) -> Iterator[Move]:
        """A move whose rounds go on until the block ends, since its destination starts no QEMU."""
        spec = {"mode": "HYBRID", "disks": vm.condition()["disks"]} | spec
        move = Move(self, vm, self.b, **spec).begin(wait=True)
        find = lambda: [pid for name, _, pid in self.b.guests() if name == vm.name]
        waiting = os.pidfd_open(until(find, "the destination's ferry-qemu")[0])
        signal.pidfd_send_signal(waiting, signal.SIGSTOP)
        move.repeat_order()
        yield move
        with contextlib.suppress(ProcessLookupError):  # the move has been aborted
            signal.pidfd_send_signal(waiting, signal.SIGCONT)
        os.close(waiting)

    def marks_become(self, vm: LinuxVm, *wanted: str) -> None:
        def states() -> tuple[str, ...] | None:
            try:
                return tuple(copy.state for copy in disks.copies_of(vm.name, self.hosts.values()))
            except FileNotFoundError:  # an agent has just removed one
                return None

        until(lambda: states() == wanted, f"the marks {wanted}")

    def end(self, vm: LinuxVm) -> None:
        """Its QEMU closes its disks."""
        vm.host.ask({"remove": [{"vm": vm.name, "generation": vm.generation}]})
        until(lambda: vm.state(vm.host) is None, f"{vm.name} to end")


def position_of(move: Move) -> dict[str, int]:
    found = (move.report(move.destination) or {}).get("disks", {})
    return {key: int(found.get(key, 0)) for key in ("round", "from", "data_blocks")}


def reach_mib(move: Move, mib: int) -> None:
    _reach(move, lambda at: at["round"] > 0 or at["data_blocks"] >= mib * 256)


def reach_round(move: Move, number: int) -> None:
    _reach(move, lambda at: at["round"] >= number)


def _reach(move: Move, is_there: Callable[[dict[str, int]], bool]) -> None:
    def has_come() -> bool:
        ends = [each for each in move.destination.ask()["outcomes"] if each["id"] == move.id]
        assert not ends, (ends[0]["reason"], move.outcome(move.source)["reason"])
        return is_there(position_of(move))

    until(has_come, "the copy to get on")


def disk_mib_sent(move: Move) -> float:
    """For a move that has ended."""
    return int(move.outcome(move.destination)["last_report"]["disks"]["data_blocks"]) / 256
