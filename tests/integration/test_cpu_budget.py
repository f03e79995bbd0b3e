"""An agent keeps its CPU budget, and serves faults first."""

import os
import time
from pathlib import Path

from tests.integration.rigs.agents import Agents, sandboxed

CORES = 0.2


def cpu_s(host):
    fields = Path(f"/proc/{host.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@sandboxed
def test_a_move_stays_within_the_budget_and_never_pauses():
    bed = Agents(link_mbit=0, start=False)
    for host in (bed.a, bed.b):
        host.flags["cpu-budget"] = CORES
    bed.start_agents()
    vm = bed.boot(1024, accesses_per_s=100)
    before, began = [cpu_s(host) for host in (bed.a, bed.b)], time.time()
    move = bed.move(vm)
    move.wait("finished")
    allowed_s = 1.2 * CORES * (time.time() - began) + 0.1
    for host, used_before in zip((bed.a, bed.b), before):
        assert cpu_s(host) - used_before <= allowed_s, host.name
    move.completes()
    assert not move.lines("paused") and vm.record(bed.b).waits
