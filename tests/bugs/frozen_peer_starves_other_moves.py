"""While one source's agent is frozen, the destination's moves from healthy hosts can't resume, for as long as that lasts.

The destination has ten moves from the frozen host, and one from another. That one's path is cut and healed. Its bulk lane
is then never dialled, so it gets only the pages that its vCPUs block on, and gives up its channel every 6 s. This guest is
idle, and gets none. It breaks promise 4 (README.md:45): both of that move's agents run, and its path is perfect.

A frozen agent's kernel still accepts connections, and each stalled handshake holds one of the host's two turns for 250 ms
(src/io/net/dial_queue.cc:9-11). The sick moves' redials and probes want more than those eight turns a second, and all are
urgent. Line 39 puts every urgent dial before any bulk one. Eight sick moves are enough, or 19 with no fallback network
(FALLBACK_MBIT=0); in-flight-2000.json gives a host 20. SICK_MOVES=0 is the control.
"""

from fleet import *
from tests.integration.rigs.agents import Agents

SICK_MOVES = int(os.environ.get("SICK_MOVES", 10))
FALLBACK = int(os.environ.get("FALLBACK_MBIT", 1000))
WATCH_S = float(os.environ.get("WATCH_S", 30))


def check():
    bed = Agents(link_mbit=1000, fallback_mbit=FALLBACK)
    sick, destination, healthy = bed.a, bed.b, bed.c

    def begin(vm):
        second = {"source_fallback_address": vm.host.flags["fallback-listen"]} if FALLBACK else {}
        return bed.move(vm, destination, MODE.upper(), bandwidth_mbit=1, **second)

    others = [
        bed.boot(8, on=sick, vcpus=1, pattern="uniform", accesses_per_s=10)
        for _ in range(SICK_MOVES)
    ]
    vm = bed.boot(64, on=healthy, vcpus=1, pattern="idle")
    moves = [begin(each) for each in (*others, vm)]
    for move in moves:
        move.wait("started" if MODE == "postcopy" else "flowing")
    move = moves[-1]

    bed.fault("pause", sick.name)
    time.sleep(5)
    cut = bed.fault("cut", move.path, **({"network": "both"} if FALLBACK else {}))
    move.wait("paused", role="destination")
    destination.ask({"bandwidths": [{"migration": move.id, "mbit": 0}]})
    missing = int(move.report(destination)["pages_missing"])
    healed = time.time()
    cut.end()

    flowing = within(WATCH_S, lambda: move.lines("flowing", since=healed))
    if flowing and flowing[0]["time"] - healed <= 10:
        return print(f"resumed after {flowing[0]['time'] - healed:.1f} s", file=sys.stderr)
    took = (
        f"its first page {flowing[0]['time'] - healed:.0f} s after"
        if flowing
        else f"no page in the {WATCH_S:g} s after"
    )
    reasons = [line["reason"] for line in move.lines("paused", role="destination", since=healed)]
    return (
        f"beside {SICK_MOVES} moves from a frozen host, a move between two healthy hosts got {took} its heal, with"
        f" {missing} missing; it paused again {len(reasons)} times: {set(reasons)}"
    )


main(check)
