"""While both agents run 8% of the time, and never at the same moment, a move resumes late.

That is how two hosts look when their agents are throttled, or starved by their guests. Each message
then waits half a period for its reader. A resume needs up to three periods,
so it fits in promise 4's 10 s. But an agent counted the time in which it was itself stopped
against the peer that it was dialling, and so gave up handshakes whose answers lay in its socket.
With `idle`, no vCPU waits for a page. With `hang`, the streams hang, which must first be noticed.
"""

import signal

from fleet import *
from tests.integration.rigs.agents import Agents

PERIOD_S = float(os.environ.get("PERIOD_S", 3 if MODE == "postcopy" else 1))
SHARE = 0.08
WATCH_S = 25


def starve(hosts):
    for host in hosts:
        host.process.send_signal(signal.SIGSTOP)
    turn = time.monotonic()
    while True:
        for host in hosts:
            host.process.send_signal(signal.SIGCONT)
            time.sleep(SHARE * PERIOD_S)
            host.process.send_signal(signal.SIGSTOP)
            turn += PERIOD_S / 2
            time.sleep(max(0, turn - time.monotonic()))


def cut_and_heal(bed, move):
    cut = bed.fault("cut", move.path)
    paused = move.wait("paused", role="destination")
    in_background(starve, (bed.a, bed.b))
    time.sleep(2 * PERIOD_S)
    healed = time.time()
    cut.end()
    return healed, paused["epoch"]


def hang(bed, move):
    epoch = move.wait("flowing")["epoch"]
    in_background(starve, (bed.a, bed.b))
    time.sleep(PERIOD_S / 4)
    bed.fault("hang", move.path)
    return time.time(), epoch


def check():
    bed = Agents(link_mbit=0)
    vm = bed.boot(64, pattern="idle" if "idle" in sys.argv else "uniform", accesses_per_s=20)
    move = bed.move(vm, mode=MODE.upper(), bandwidth_mbit=1)
    move.wait("started" if MODE == "postcopy" else "flowing")
    healed, epoch = (hang if "hang" in sys.argv else cut_and_heal)(bed, move)
    fresh = lambda line: line["epoch"] > epoch
    flowing = within(WATCH_S, lambda: list(filter(fresh, move.lines("flowing", since=healed))))
    if not flowing or flowing[0]["time"] - healed > 10:
        took = f"after {flowing[0]['time'] - healed:.1f} s" if flowing else f"not in {WATCH_S} s"
        return (
            f"with agents that run for {SHARE:.0%} of every {PERIOD_S:g} s, transfer resumed {took}"
        )
    print(f"resumed after {flowing[0]['time'] - healed:.1f} s", file=sys.stderr)


main(check)
