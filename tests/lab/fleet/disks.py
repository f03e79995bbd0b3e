"""The copies of guests' local disks, as their marks show them (docs/internals/disks.md)."""

import json
import subprocess
from pathlib import Path
from typing import Any, Iterable, NamedTuple

from tests.lab import system
from tests.lab.check import guest_record
from tests.lab.fleet.host import GUEST_RECORD_DIR, Host
from tests.lab.fleet.messages import message


class Copy(NamedTuple):
    generation: int
    state: str
    host: str
    folder: Path


def resize_pool(host: Host, mib: int) -> None:
    system.run("mount", "-o", f"remount,size={mib}m", str(host.pool_dir))


def copies_of(uid: str, hosts: Iterable[Host]) -> list[Copy]:
    """Oldest first. A host's pool can be read whether or not it has power."""
    found = []
    for host in hosts:
        for path in host.pool_dir.glob(f"{uid}@*/mark"):
            mark = message("DiskMark")
            mark.ParseFromString(path.read_bytes())
            state = mark.DESCRIPTOR.enum_types_by_name["State"].values_by_number[mark.state].name
            found.append(Copy(mark.generation, state, host.name, path.parent))
    return sorted(found)


def check_saved_writes(
    name: str, uid: str, workload: dict[str, Any], hosts: Iterable[Host]
) -> dict[str, Any]:
    """Promise 6, for a guest that runs no more: ferry-verify's line about its true copy."""
    true = [copy for copy in copies_of(uid, hosts) if copy.state in ("CURRENT", "LEAVING")]
    if not true or any(copy.state == "CURRENT" for copy in true[:-1]):
        return {"ok": False, "error": f"the marks name no one true copy: {true}"}
    records = [record for record in guest_record.read_all(GUEST_RECORD_DIR) if record.vm == name]
    saved = max(record.disk_writes_saved for record in records)
    command = [system.program("ferry-verify"), "--disk", str(true[-1].folder / "disk0")]
    command += ["--workload", json.dumps(workload), "--saved-writes", str(saved)]
    done = subprocess.run(command, capture_output=True, text=True)
    return json.loads(done.stdout) | {"host": true[-1].host, "saved_writes": saved}
