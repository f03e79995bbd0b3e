"""A hybrid move splits a busy guest while its path is in trouble, though waiting would spare it.

brownout  The link falls to a sixth of its rate in the first pass. At its full rate it outruns the guest.
flap      The guest outruns its link, which is cut for 3 s after each pass.

Breaks P186.
"""

import sys
import time
from typing import Any

from fleet import main
from tests.integration.rigs.agents import Agents, Move, until

LINK_MBIT = 100
PAGES_PER_S = 2900


def begin(bed: Agents, share_of_link: float) -> Move:
    writes_per_s = int(share_of_link * PAGES_PER_S)
    load = {"pattern": "uniform", "write_percent": 100, "accesses_per_s": writes_per_s}
    return bed.move(bed.boot(32, vcpus=1, **load), mode="HYBRID", whole_handover_ms=100)


def goes_on(move: Move, **pass_fields: Any) -> bool:
    """Waits for the commit or for such a pass, and says which came."""
    committed = lambda: move.lines("committed")
    until(lambda: committed() or move.lines("another_pass", **pass_fields), "a pass's end")
    return not committed()


def brownout() -> str | None:
    bed = Agents(link_mbit=LINK_MBIT)
    move = begin(bed, 0.6)
    move.reach_quarter()
    slow = bed.fault("slow", bed.a.name, mbit=LINK_MBIT // 6)
    if not goes_on(move, awaits_path=True):
        return "a guest that its link usually outruns was split while the link was slow"
    bed.heal(slow)
    move.completes()
    return None


def flap() -> str | None:
    bed = Agents(hold=["half"], link_mbit=LINK_MBIT)
    move = begin(bed, 1.5)
    bed.reach("half")
    for _ in range(3):
        began = time.time()
        cut = bed.fault("cut", move.path)
        bed.release()
        move.wait("paused", since=began)
        time.sleep(max(began + 3 - time.time(), 0))
        if not goes_on(move, since=bed.heal(cut)):
            return "a guest was split just after its path had been cut"
    move.completes()
    return None


main({"brownout": brownout, "flap": flap}[sys.argv[1]])
