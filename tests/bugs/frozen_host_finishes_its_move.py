"""The lab's `pause` returned before the host was frozen, so a move could end on a "frozen" host.

Linux gives a process's SIGSTOP to one thread, here the agent's main thread, and the others run until
that one has had a core. This runs test_frozen_host with that thread starved.
"""

import sys

from starved_thread import starve
from tests.integration import test_link_faults
from tests.integration.rigs import agents
from tests.lab.errors import LabError

SIDE = sys.argv[1]


def midway_with_a_late_main_thread(mode):
    bed, move = agents.midway(mode)
    starve(getattr(move, SIDE).process.pid)
    return bed, move


test_link_faults.midway = midway_with_a_late_main_thread
agents.Agents.print_logs = lambda bed: None
try:
    test_link_faults.test_frozen_host(mode="HYBRID", side=SIDE)
except (LabError, AssertionError) as error:
    print(f"the move went on: {error!r}")
    sys.exit(1)
