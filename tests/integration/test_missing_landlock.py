"""A host whose kernel says that it has no Landlock."""

import subprocess
from pathlib import Path

import pytest

from tests.integration.rigs.agents import Agents, sandboxed, until


@pytest.mark.parametrize("is_allowed", [False, True])
@sandboxed
def test_no_model_guest_starts_without_landlock_unless_that_is_allowed(is_allowed):
    bed = Agents(link_mbit=0, start=False)
    bed.b.flags["unconfined-guests"] = "true" if is_allowed else None
    bed.start_agents()
    pid, call = bed.b.process.pid, "landlock_create_ruleset"
    fault = [f"--trace={call}", f"--inject={call}:error=ENOSYS"]
    subprocess.Popen(["strace", "-qqf", "-o", "/dev/null", *fault, "-p", str(pid)])
    threads = lambda: [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/status")]
    until(lambda: all("TracerPid:\t0\n" not in thread for thread in threads()), "the tracer")
    move = bed.move(bed.boot(4, pattern="idle"))
    move.completes() if is_allowed else move.aborts("no Landlock")
