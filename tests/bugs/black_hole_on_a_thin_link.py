"""Six split guests share a link of 300 kbit/s, which begins to drop large packets. Some can get no page for over 10 s.

GUESTS sets their number, and MBIT the link. With `control` it is not slowed.
"""

from fleet import *
from tests.integration.rigs.agents import Agents

GUESTS = int(os.environ.get("GUESTS", 6))


def check():
    bed = Agents(link_mbit=20)
    vms = [bed.boot(16, vcpus=1, pattern="uniform", accesses_per_s=2000) for _ in range(GUESTS)]
    time.sleep(2)
    moves = [bed.move(vm, mode="POSTCOPY", bandwidth_mbit=1) for vm in vms]
    for move in moves:
        move.wait("started")
    if "control" not in sys.argv:
        bed.fault("slow", bed.a.name, mbit=float(os.environ.get("MBIT", 0.3)))
    bed.fault("cut", moves[0].path, for_s=3).ended.wait()
    time.sleep(10)
    began = time.time()
    bed.fault("black_hole", moves[0].path, mtu=1400)
    signs = lambda move: [line["time"] for line in move.lines("flowing", since=began)]
    within(25, lambda: all(map(signs, moves)))
    took = [round(min(signs(move), default=time.time()) - began, 1) for move in moves]
    print(took, file=sys.stderr)
    if max(took) > 10:
        return f"after the black hole began, pages flowed again after {took} s"


main(check)
