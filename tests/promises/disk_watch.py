"""What really happens to the copies of guests' local disks. It reads the pools, and asks no program of Ferry's but the verifier."""

import contextlib
import json
import subprocess
import time
from pathlib import Path

from google.protobuf.message import DecodeError

from tests.lab import system
from tests.lab.check import guest_record
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.fleet.messages import message


def read_mark(folder):
    """Its state, or nothing while it is being made or deleted."""
    mark = message("DiskMark")
    with contextlib.suppress(OSError, DecodeError):
        if mark.ParseFromString((folder / "mark").read_bytes()):
            return mark.DESCRIPTOR.enum_types_by_name["State"].values_by_number[mark.state].name
    return None


def watch_marks(_, recorder):
    """A mark was first read by `since`, and last read after `until`."""
    latest, rounds = {}, 0
    while True:
        rounds += 1
        for name, host in recorder.fleet.hosts.items():
            for folder in host.pool_dir.glob("*@*"):
                entry, before = latest.get(folder, {}), time.time()
                if entry.get("state") == "SET_ASIDE" and rounds % 20:
                    continue
                if not (state := read_mark(folder)):
                    continue
                if state != entry.get("state"):
                    facts = {"host": name, "copy": str(folder), "state": state, "until": before}
                    entry = latest[folder] = recorder.add("mark", since=time.time(), **facts)
                entry["until"] = before
        time.sleep(0.1)


def copy_of(pid, host):
    """The folder of the disk that a guest's process has open, if any."""
    with contextlib.suppress(OSError):
        if (path := Path(f"/proc/{pid}/fd/10").readlink()).name == "disk0":
            return str(host.pool_dir / path.parent.name)
    return None


def check_copies(recorder):
    """Verifies the copy of each process that ran and has ended, whatever its mark says."""
    records, living = guest_record.read_all(GUEST_RECORD_DIR), recorder.living()
    for own in records:
        copy = recorder.processes.get(own.pid, {}).get("copy")
        if not copy or not own.runs or own.pid in living:
            continue
        kin = [one for one in records if one.vm == own.vm and one.generation <= own.generation]
        has_one_line = sum(not one.incoming for one in kin) == 1
        saved = max(one.disk_writes_saved for one in (kin if has_one_line else [own]))
        verdict = {"ok": False, "is_gone": True}
        if (disk := Path(copy, "disk0")).exists():
            command = [system.program("ferry-verify"), "--disk", disk, "--saved-writes", str(saved)]
            command += ["--workload", json.dumps(recorder.fleet.workloads[own.vm])]
            verdict = json.loads(subprocess.run(command, capture_output=True, text=True).stdout)
        recorder.add("copy", vm=own.vm, host=own.host, pid=own.pid, saved=saved, verdict=verdict)
