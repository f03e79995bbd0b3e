"""A guest's next move is charged as stall to its last one, if that move's source has not heard of its end.

Breaks P42 and P161. The first move's source is cut off just as the last page has arrived. The guest then moves on, by a slow post-copy.
Cause: Inbound::stall() went on reading the log of an image that had since been stopped for its next move.
"""

from fleet import Fleet, main, until

from tests.lab.plan import scenario


def check():
    fleet, cuts = Fleet(hold=["finish"]), []

    def at_the_end(hold):
        if hold.source == "r0h0" and not cuts:
            cuts.append(fleet.injector.inject(scenario.Fault(do="cut"), ["r0h0"]))
        hold.release()

    fleet.holds.on_hold = at_the_end
    fleet.start()
    fleet.boot("db", "r0h0", 16, accesses_per_s=2, zero_percent=0)

    def move(host, **limit):
        job = fleet.post("jobs", kind="migrate", vm="db", destination=host, **limit)["id"]
        until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the move", 90)
        return lambda: fleet.get(f"migrations?job={job}&state=completed")["items"][0]

    first = move("r0h1")
    before = first()["stall_s"]
    second = move("r1h0", bandwidth_mbit=20)()
    assert second["ended_at"] - second["started_at"] > 5 and first()["source_unheard"]
    cuts[0].end()
    until(lambda: not first()["source_unheard"], "the first source to hear of its end", 60)
    if (after := first()["stall_s"]) > before + 2:
        return f"a completed move's stall grew from {before:.2f} s to {after:.2f} s as the guest moved on"


main(check)
