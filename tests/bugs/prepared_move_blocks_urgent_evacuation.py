"""A move that was prepared ahead for a stopped roll is neither released nor aborted, so its guest can't be rescued.

The leader changes while one move runs and the next is prepared behind it. Then the roll is paused (a halt does the same).
The prepared move stays as it is for ever: `ferry evacuate HOST --urgent` never ends, and lists no guest as waiting.
With `postponed` as an argument no leader changes: the roll is put off with `ferry job change --not-before`.

Promise: an urgent evacuation "moves its guests ahead of all others, even if the roll has halted" (rolls.md:44).
Cause: wind_down_flights() aborts only this leader's own prepared moves, and none while the job's state is `running` (jobs.cc:192 and 195).
The planner releases none of a job that may not start moves (planner.cc:130), and why_stuck() finds it healthy (jobs.cc:234).

With `same_leader` as an argument the roll is paused under the leader that prepared the move.
"""

from fleet import *


def check():
    fleet = Fleet(hold=["half"], host_link_mbit=1000)
    held = []
    fleet.holds.on_hold = held.append
    fleet.start()
    for number in range(2):
        fleet.boot(f"vm{number}", "r0h0", 64)
    roll = fleet.post("jobs", kind="rolling", hosts=["r0h0"], canary_hosts=0)["id"]
    moves = lambda: fleet.get("migrations?active=true")["items"]
    first = "postcopy" if MODE == "postcopy" else "preparing"  # a pre-copy is shown so too
    until(
        lambda: held and sorted(move["state"] for move in moves()) == [first, "preparing"],
        "a move, and one behind it",
    )
    time.sleep(1)

    if "postponed" in sys.argv:
        assert fleet.ferry(f"job change {roll} --not-before 2099-01-01T00:00:00Z").returncode == 0
    else:
        if "same_leader" not in sys.argv:
            fleet.controllers["c0"].restart()
        assert fleet.ferry(f"job pause {roll}").returncode == 0
    fleet.holds.on_hold = lambda hold: hold.release()
    held[0].release()

    if fleet.ferry("evacuate r0h0 --urgent --timeout 45").returncode != 0:
        job = fleet.get("jobs")["items"][-1]
        left = [(move["vm"], move["state"]) for move in moves()]
        return f"after 45 s the urgent evacuation is {job['state']} with {job['vms']['waiting']} waiting, r0h0 runs {fleet.processes_on('r0h0')}, and the moves are {left}"


main(check)
