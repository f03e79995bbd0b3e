"""A pre-copy resumes after a cut, with an agent of 0.4 at one end: the `source`, or the `destination`.

Today's hello asks for a first page, which a source of 0.4 ignores.
"""

import sys

from fleet import main

from tests.integration.rigs import previous_release
from tests.integration.rigs.agents import Agents


def check():
    bed = Agents(hold=["half"], start=False)
    (bed.a if "source" in sys.argv else bed.b).programs = previous_release.PROGRAMS
    bed.start_agents()
    move = bed.move(bed.boot(32, accesses_per_s=200), mode="HYBRID", bandwidth_mbit=40)
    move.wait("flowing")
    cut = bed.fault("cut", move.path)
    paused = move.wait("paused", role="destination")
    bed.release()
    move.resumes(bed.heal(cut), paused["epoch"])
    move.completes()
    if bad := move.lines("bad_frame"):
        return f"the two releases disagreed: {bad[0]['reason']}"


main(check)
