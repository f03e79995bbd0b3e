"""The agent's threads under TSan and ASan, through cuts, resumes, crashes and aborts.

FERRY_SANITIZED lists the agents to try; ./dev test builds them on a machine that has the cores.
"""

import os
import signal
import time

import pytest

from tests.lab import system
from tests.integration.rigs.agents import Agents, Move, sandboxed

AGENTS = os.environ.get("FERRY_SANITIZED", "").split()
pytestmark = pytest.mark.skipif(not AGENTS, reason="no sanitized agent was built")
FAULTS = [
    ("reset", {}),
    ("cut", {"for_s": 2}),
    ("hang", {"for_s": 2.5}),
    ("corrupt", {"for_s": 1}),
    ("flap", {"for_s": 2, "down_s": 0.2, "up_s": 0.05}),
]


@pytest.mark.long
@pytest.mark.parametrize("agent", AGENTS, ids=[path.split("/")[-3] for path in AGENTS])
@sandboxed
def test_no_report(agent):
    bed = Agents(start=False)
    for host in bed.hosts.values():
        host.flags["guest-program"] = system.program("ferry-guest")
        flags = host.command()[1:]
        host.command = lambda flags=flags: [agent, *flags]
    bed.start_agents()
    vms = [
        bed.boot(mib, on=host, huge_pages=mib != 24, zero_percent=30, accesses_per_s=500)
        for host in (bed.a, bed.b)
        for mib in (8, 24, 32, 512)[: 4 if host is bed.a else 3]
    ]
    other = lambda vm: bed.b if vm.host is bed.a else bed.a
    for modes in (["POSTCOPY", "HYBRID"], ["HYBRID", "POSTCOPY"]):
        moves = []
        for number, vm in enumerate(vms):
            mbit = vm.spec["pages"] // 600 + 1  # so that each lasts through the faults
            moves.append(bed.move(vm, other(vm), modes[number % 2], bandwidth_mbit=mbit))
        for move in moves:
            move.wait("flowing")
        for do, keys in FAULTS:
            bed.fault(do, moves[0].path, **keys).ended.wait()
            bed.a.process.send_signal(signal.SIGHUP)
            time.sleep(0.5)
        bed.heal(bed.fault("crash", moves[0].source.name))
        for move in moves:
            move.repeat_order()
        for move in moves:
            move.completes()

    for vm, side in zip(vms, ["source", "destination"]):
        move = Move(bed, vm, other(vm)).begin(wait=True)
        move.wait("connected")
        move.tell(getattr(move, side), "ABORT")
        move.aborts()
