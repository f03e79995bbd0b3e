"""A host promises another guest the memory that a running domain has yet to touch, if that domain was enrolled as it ran.

Breaks P143, and agent.md: "The agent promises it all of them for as long as it lives".
Scene: a VM of 512 MiB has touched almost none of it, and /proc/meminfo says that 540 MiB are free. A guest of 256 MiB is
moved to its host. If the VM then uses its memory, the kernel must kill one of them.

With `unknown` the domain is not enrolled. With `control` Ferry creates a sparse guest of that size, and the move is refused.
Cause: Guest::reserve_holes and owe_room_until_attached (agent/guest_memory.cc) owe nothing for a QEMU's own RAM.
"""

import re
import sys
from pathlib import Path

from enrolled_rig import CONTROL, real_fleet
from fleet import until
from libvirt_rig import run

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import sandbox, system
from tests.lab.linux.domain import domain_xml


def create(fleet, name, host, mib, zero_percent, **more):
    workload = {"seed": 1, "pattern": "idle", "zero_percent": zero_percent}
    body = {"id": name, "host": host, "memory_mib": mib, "vcpus": 1, "workload": workload}
    fleet.api.insist("POST", "/v1/vms", body | more)
    until(lambda: fleet.vm(name)["state"] == "running", f"{name} to run", 60)


def check():
    fleet = real_fleet(memory_mib=1024)
    create(fleet, "db", "r0h1", 256, 0)
    taken = 0
    if CONTROL:
        create(fleet, "web", "r0h0", 512, 99, huge_pages=False)
    else:
        (path := STORAGE / "web.xml").write_text(domain_xml("web", 512, 1))
        assert fleet.a.libvirt.virsh("define", path) == fleet.a.libvirt.virsh("start", "web") == ""
        until(lambda: fleet.host("r0h0").get("unknown_domains"), "the census", 60)
        if "unknown" not in sys.argv:
            fleet.must("enrol r0h0")
            until(lambda: fleet.vm("web")["state"] == "running", "the enrolment", 60)
        qemu = (fleet.a.run_dir / "libvirt/qemu/web.pid").read_text().strip()
        taken = int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{qemu}/status").read_text())[1])
    meminfo = Path("/proc/meminfo").read_text()
    short = re.sub(r"MemAvailable: +\d+", f"MemAvailable: {540 * 1024}", meminfo)
    (sandbox.ROOT / "meminfo").write_text(re.sub(r"MemTotal: +\d+", "MemTotal: 2097152", short))
    bind = ["mount", "--bind", sandbox.ROOT / "meminfo", "/proc/meminfo"]  # the sandbox's own
    system.run("nsenter", "-m", "-t", fleet.a.process.pid, *bind)
    fleet.submit({"kind": "migrate", "vm": "db", "destination": "r0h0"})
    move = until(lambda: fleet.moves("&state=completed,aborted"), "the move's end", 60)[0]
    if move["state"] == "completed":
        return (
            "with 540 MiB free, a host took a guest of 256 MiB beside a VM of 512 MiB "
            f"whose QEMU has taken only {taken // 1024} MiB"
        )
    assert "out of memory" in move["reason"], move


run(check)
