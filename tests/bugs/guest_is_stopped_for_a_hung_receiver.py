"""The process that waits for a guest hangs in the pre-copy, and the guest is still stopped for it.

It then stands for the 5 s in which its state is awaited to load.
"""

import os
import signal

from fleet import main
from tests.integration.rigs.agents import Agents


def check() -> str | None:
    bed = Agents(hold=["half"])
    vm = bed.boot(32, accesses_per_s=100, write_percent=0)
    move = bed.move(vm, mode="HYBRID", whole_handover_ms=100)
    bed.reach("half")
    os.kill(vm.pid(bed.b), signal.SIGSTOP)
    bed.release()
    move.aborts()
    if any(run.stop for run in vm.record(bed.a).runs[:-1]) or move.lines("committed"):
        return "the guest was stopped for a process that had hung"
    assert "has hung" in move.outcome(bed.a)["reason"]
    return None


main(check)
