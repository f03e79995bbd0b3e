"""A job of two cells is announced as `cancelling` after it was announced as `cancelled`, with no fault (P54, P152, P37).

Scene: jobs of two cells with two leaders are made and cancelled. With `control` each job has one cell.

Cause: each controller stores its events in batches of its own (services/event_log.cc). One cell announces the whole job's end as soon as it hears
of the other's, whose own events may still wait. EventLog::is_outdated orders only a move's events.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL
from two_cells_rig import ask, two_leaders


def check():
    fleet, leaders = two_leaders(hosts_per_rack=3)
    hosts = ["r0h0", "r0h1" if CONTROL else "r1h0"]
    for host in hosts:
        fleet.boot(f"on-{host}", host)
    for tries in range(1, 41):
        job = fleet.post("jobs", kind="evacuate", hosts=hosts, not_before=time.time() + 3600)["id"]
        time.sleep(tries * 0.618 % 1 / 2)  # each moment between two rounds of the cells' news
        ask(fleet, leaders[f"cell{tries % 2}"], "POST", f"jobs/{job}/cancel")
        told = lambda: [
            event["state"] for event in fleet.get(f"events?kind=job&job={job}")["items"]
        ]
        until(
            lambda: "cancelled" in told() and told().count("part_cancelled") == 2 * (not CONTROL),
            "the events",
            30,
        )
        if (states := told())[-1] != "cancelled" and "cancelling" in states[
            states.index("cancelled") :
        ]:
            return f"the events of job {tries} are {states}"


if __name__ == "__main__":
    main(check)
