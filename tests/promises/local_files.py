"""Real VMs' local files: making them, and reading back every confirmed write from outside."""

import hashlib
import time

from tests.integration.rigs.local_vms import local_disk, make_overlay
from tests.lab import sandbox, system
from tests.lab.linux import ledger
from tests.lab.linux.tenants import console_of
from tests.promises.disk_watch import read_mark

DISK_MIB, DATA_MIB = 32, 8
BASE = "bases/base"


def _digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else None


def give_disk(recorder, name, host, format):
    """Makes it on that host. Returns what the domain needs to keep a ledger on it."""
    pool = recorder.fleet.hosts[host].pool_dir
    if format == "raw":
        ledger.make_disk(pool / name / "disk", DISK_MIB, DATA_MIB)
    else:
        if not (pool / BASE).exists():
            ledger.make_disk(pool / BASE, DISK_MIB, DATA_MIB)
        make_overlay(pool / name / "disk", f"../{BASE}")
        recorder.add("base", host=host, digest=_digest(pool / BASE))
    recorder.add("local_vm", vm=name, format=format)
    return {"loads": ["ledger"], "devices": local_disk(f"{name}/disk", format=format)}


def wrong_blocks(path, format, confirmed, data_mib=DATA_MIB):
    """It reads twice, since a QEMU may be writing a block just then."""

    def look():
        flat = sandbox.ROOT / "flat"
        if format != "raw":
            system.run("qemu-img", "convert", "-U", "-f", format, str(path), str(flat))
        return set(ledger.wrong_blocks(path if format == "raw" else flat, data_mib, confirmed))

    wrong = look()
    return len(wrong and wrong & look())


def copies_on(host, name):
    """(a file, whether it is at the VM's path, its mark if it has one)"""
    at_path = host.pool_dir / name / "disk"
    has_path = at_path.exists()
    for folder in host.pool_dir.glob("*@*"):
        state, file = read_mark(folder), folder / "disk0"
        if state and file.exists() and f"/{name}/disk".encode() in (folder / "mark").read_bytes():
            is_same = has_path and file.samefile(at_path)
            has_path &= not is_same
            yield file, is_same, state
    if has_path:
        yield at_path, True, None


def check_files(recorder):
    """For a fleet at rest."""
    hosts = recorder.fleet.hosts.values()
    for entry in [entry for entry in recorder.record if entry["is"] == "local_vm"]:
        name, copies = entry["vm"], []
        confirmed = max((n for n, _ in ledger.lines(console_of(name))), default=0)
        for host in hosts:
            for file, has_path, mark in copies_on(host, name):
                copy = {"host": host.name, "has_path": has_path, "mark": mark}
                if has_path or mark not in ("SET_ASIDE", "ARRIVING"):
                    copy["wrong_blocks"] = wrong_blocks(file, entry["format"], confirmed)
                copies.append(copy)
        recorder.add("files", vm=name, time=time.time(), confirmed=confirmed, copies=copies)
    for host in hosts:
        recorder.add("last_base", host=host.name, digest=_digest(host.pool_dir / BASE))
