"""A real VM with a local disk, moved by Ferry and by `virsh migrate --copy-storage-all`.

    python3 -m bench.local_disks

It writes 500 blocks a second, and every confirmed write is read back. Each run prints one line of
JSON. The pools are in build/, and so on a real disk. It needs root.
"""

import argparse
import json
import re
import statistics
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

from bench.real_vm import odd_sized_qemu
from tests.integration.rigs.agents import until
from tests.integration.rigs.local_vms import LocalAgents, check_ledger, local_disk
from tests.integration.rigs.real_vms import STORAGE, LinuxVm
from tests.lab import sandbox, system
from tests.lab.fleet.host import Host
from tests.lab.linux import image, ledger
from tests.lab.linux.domain import disk_xml

Figures = dict[str, Any]
MIB = 1 << 20
RAM_MIB = 192
SYSTEMS = "ferry", "virsh"
# "shared" has the same disk on shared storage, and gives the blackout and the bytes to subtract.
CASES = "shared", "calm", "reset", "cut"
CUT_S = 60


class Bed(LocalAgents):
    def __init__(self, work: Path, mbit: int) -> None:
        self._work = work
        super().__init__(hosts_per_rack=2, link_mbit=mbit)

    def prepare_hosts(self) -> None:
        for name, host in self.hosts.items():
            (folder := self._work / name).mkdir()
            system.run("mount", "--bind", str(folder), str(host.pool_dir))
        (STORAGE / "disks").mkdir()
        (folder := self._work / "shared").mkdir()
        system.run("mount", "--bind", str(folder), str(STORAGE / "disks"))


def _bytes_sent(host: Host) -> int:
    with host.on_its_network():
        counts = Path("/proc/thread-self/net/dev").read_text()
    return int(re.findall(r"eth0:" + r"\s*\d+" * 8 + r"\s+(\d+)", counts)[0])


def _storage_mbit(disk: Path, data_mib: int) -> float:
    """How fast the storage copies that data by itself, which is the limit on a fast link."""
    copy, began = disk.with_name("probe"), time.time()
    how = "bs=4M", f"count={data_mib // 4}", "iflag=direct", "conv=fdatasync", "status=none"
    system.run("dd", f"if={disk}", f"of={copy}", *how)
    took = time.time() - began
    copy.unlink()
    return data_mib * MIB * 8 / 1e6 / took


def _move_by_ferry(bed: Bed, vm: LinuxVm, is_shared: bool) -> Figures:
    move = bed.move(vm, mode="HYBRID") if is_shared else bed.move_disks(vm)
    has_ended = lambda: any(outcome["id"] == move.id for outcome in bed.a.ask()["outcomes"])
    system.wait_until(has_ended, "the move", 900, 0.05)
    assert (outcome := move.outcome(bed.a))["result"] == "COMPLETED", outcome
    vm.host, vm.generation = bed.b, vm.generation + 1
    return {"blackout_ms": 1e3 * (vm.record(bed.b).runs[0].start - vm.record(bed.a).runs[-1].stop)}


def _move_by_virsh(bed: Bed, vm: LinuxVm, is_shared: bool) -> Figures:
    """At its best, as in real_vm.py. A move that fails is begun again, as an operator would."""
    flags = ["--unsafe" if is_shared else "--copy-storage-all", "--live", "--postcopy"]
    flags += ["--postcopy-after-precopy", bed.b.libvirt.uri, f"tcp://{bed.b.place.address}"]
    vm.virsh("migrate-setmaxdowntime", 1)
    for tries in range(1, 4):
        if not is_shared:
            ledger.make_disk(
                bed.b.pool_dir / "disk", (bed.a.pool_dir / "disk").stat().st_size // MIB, 0
            )
        if "error" not in (said := vm.virsh("migrate", *flags, timeout_s=900) or ""):
            break
        time.sleep(0.5)
    assert "error" not in said, said
    vm.host = bed.b
    events = (STORAGE / "events").read_text()
    when = lambda event: float(re.findall(rf"event {event} at (\S+)", events)[-1])
    return {"blackout_ms": 1e3 * (when("RESUME") - when("STOP")), "tries": tries}


def _boot_for_virsh(bed: Bed, devices: str) -> LinuxVm:
    devices += f"<emulator>{odd_sized_qemu()}</emulator>"
    xml = image.domain(bed.image, "stock", RAM_MIB, 1, loads=["ledger"], devices=devices)
    (STORAGE / "vm.xml").write_text(xml)
    for host in bed.a, bed.b:
        listen = ["stdbuf", "-oL", "virsh", "-c", host.libvirt.uri, "qemu-monitor-event", "--loop"]
        host.spawn(listen, STORAGE / "events")
    assert "error" not in (said := bed.a.libvirt.virsh("create", STORAGE / "vm.xml")), said
    return LinuxVm({"vm": "stock"}, {}, bed.a, loads=("ledger",))


def _cut(bed: Bed, vm: LinuxVm, sent: Callable[[], float]) -> Figures:
    first = len(ledger.lines(vm.console()))
    cut = bed.fault("cut", (bed.a.name, bed.b.name))
    time.sleep(CUT_S)
    before, healed = sent(), bed.heal(cut)
    until(lambda: sent() > before + 4, "the copy to resume")
    resume_s = time.time() - healed
    vm.runs_on()  # a write that waits is told of only when it ends
    worst_s = max(wait_s for _, wait_s in ledger.lines(vm.console())[first:])
    return {"resume_s": resume_s, "longest_write_ms": 1e3 * worst_s}


def _move_once(work: Path, by: str, case: str, options: argparse.Namespace) -> Figures:
    bed, is_shared = Bed(work, options.mbit), case == "shared"
    folder = STORAGE / "disks" if is_shared else bed.a.pool_dir
    disk = ledger.make_disk(folder / "disk", options.disk_mib, options.data_mib)
    system.run("sync", str(disk))
    figures: Figures = {"storage_mbit": _storage_mbit(disk, options.data_mib)}
    shared = disk_xml(disk).replace("<driver ", "<driver cache='none' ")
    devices = shared if is_shared else local_disk("disk")
    if by == "ferry":
        vm = bed.boot_linux(RAM_MIB, vcpus=1, devices=devices, loads=["ledger"])
    else:
        vm = _boot_for_virsh(bed, devices)
    vm.runs_on()
    data_mib = disk.stat().st_blocks * 512 / MIB
    before, began = _bytes_sent(bed.a), time.time()
    sent = lambda: (_bytes_sent(bed.a) - before) / MIB
    with ThreadPoolExecutor() as pool:
        move = _move_by_ferry if by == "ferry" else _move_by_virsh
        moving: Future[Figures] = pool.submit(move, bed, vm, is_shared)
        if not is_shared:
            until(lambda: sent() > data_mib / 10 or moving.done(), "a tenth of the disk")
            since, at = time.time(), sent()
            until(lambda: sent() > data_mib / 2 or moving.done(), "half of the disk")
            figures["mbit"] = (sent() - at) * MIB * 8 / 1e6 / (time.time() - since)
        if case == "reset":
            bed.b.reset_connections(bed.a)
            bed.a.reset_connections(bed.b)
        if case == "cut":
            figures |= _cut(bed, vm, sent)
        figures |= moving.result()
    figures |= {"total_s": time.time() - began, "sent_mib": sent(), "data_mib": data_mib}
    vm.runs_on()
    vm.virsh("destroy", "--graceful")
    arrived = disk if is_shared else bed.b.pool_dir / "disk"
    return figures | {"confirmed_writes": check_ledger(arrived, options.data_mib, vm.console())}


def _row(
    title: str, figure: Callable[[Callable[[str, str], float]], float], runs: list[Figures]
) -> str:
    def cell(by: str) -> str:
        def median(case: str, key: str) -> float:
            return statistics.median(
                run[key] for run in runs if (run["by"], run["case"]) == (by, case)
            )

        try:
            return f"{figure(median):.1f}"
        except statistics.StatisticsError:
            return "not run"

    return f"| {title} | {' | '.join(map(cell, SYSTEMS))} |"


def _print_table(runs: list[Figures]) -> None:
    disks_mib = lambda of: of("calm", "sent_mib") - of("shared", "sent_mib")
    rows: dict[str, Callable[[Callable[[str, str], float]], float]] = {
        "MiB sent again after a reset": lambda of: of("reset", "sent_mib") - of("calm", "sent_mib"),
        f"resumes after a cut of {CUT_S} s, in s": lambda of: of("cut", "resume_s"),
        "longest wait for a write in that cut, in ms": lambda of: of("cut", "longest_write_ms"),
        "added blackout, in ms": lambda of: of("calm", "blackout_ms") - of("shared", "blackout_ms"),
        "bytes beyond the data, in %": lambda of: 100
        * (disks_mib(of) / of("calm", "data_mib") - 1),
        "rate of the first round, in Mbit/s": lambda of: of("calm", "mbit"),
        "the storage's own rate, in Mbit/s": lambda of: of("calm", "storage_mbit"),
    }
    print(f"| median | {' | '.join(SYSTEMS)} |\n| --- | --- | --- |")
    print(*(_row(title, figure, runs) for title, figure in rows.items()), sep="\n")


def _run(by: str, case: str, options: argparse.Namespace) -> Figures:
    with tempfile.TemporaryDirectory(dir=system.REPOSITORY / "build") as work:
        figures = sandbox.run(_move_once, Path(work), by, case, options, own_users=False)
    return {"by": by, "case": case} | figures


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench.local_disks", description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cases", type=lambda text: text.split(","), default=CASES)
    parser.add_argument("--systems", type=lambda text: text.split(","), default=SYSTEMS)
    parser.add_argument("--mbit", type=int, default=1000, help="each host's link")
    parser.add_argument("--disk-mib", type=int, default=1024)
    parser.add_argument("--data-mib", type=int, default=768)
    options = parser.parse_args()
    image.build()
    runs = []
    for number in range(options.rounds):
        for case in options.cases:
            for by in options.systems[:: -1 if number % 2 else 1]:
                runs.append(_run(by, case, options))
                print(json.dumps(runs[-1]), flush=True)
    _print_table(runs)


if __name__ == "__main__":
    main()
