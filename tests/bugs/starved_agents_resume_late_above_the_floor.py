"""With agents that run every 3 s, more often than the documented floor of 3.3 s, some resumes still take over 10 s.

Breaks promise 4. The scene is that of starved_agents_resume_late, but the cut comes at another moment.

    handover  (default) it comes as the guest is handed over
    restart   the destination's agent is restarted in the cut, long before the heal
    sync      it comes just after an idle guest has started, and before its dirty sync
    control   it comes while pages flow, and nothing is restarted

Cause: in these states the hello asks for no page (Destination::ask_for_first_page), so the first costs more round trips.
"""

import signal
import sys
import time

from fleet import MODE, in_background, main, until, within

from tests.integration.rigs.agents import Agents

FORM = sys.argv[1] if sys.argv[1:] else "handover"
PERIOD_S, SHARE = 3, 0.08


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


def check():
    hold = {"handover": ["handover"], "sync": ["postcopy"]}.get(FORM, [])
    bed = Agents(link_mbit=0, hold=hold)
    vm = bed.boot(64, pattern="idle" if FORM == "sync" else "uniform", accesses_per_s=20)
    move = bed.move(vm, mode=MODE.upper(), bandwidth_mbit=0 if hold else 1)
    bed.reach(*hold) if hold else move.wait("flowing")
    cut = bed.fault("cut", move.path)
    bed.release()
    paused = move.wait("paused", role="destination")
    if FORM == "restart":
        bed.b.crash("kept")()
        until(lambda: len(bed.feed.find("up", host=bed.b.name)) == 2, "the new agent", 60)
        time.sleep(PERIOD_S)
    in_background(starve, (bed.a, bed.b))
    time.sleep(2.6 * PERIOD_S)  # the destination has just had its turn
    healed = time.time()
    cut.end()

    def signs():
        events = ("flowing", "finished", "ended")
        lines = [line for event in events for line in move.lines(event, since=healed)]
        return [line["time"] - healed for line in lines if line["epoch"] > paused["epoch"]]

    if (took := min(within(25, signs) or [25])) > 10:
        return f"transfer resumed no sooner than {took:.1f} s after the heal"


if __name__ == "__main__":
    main(check)
