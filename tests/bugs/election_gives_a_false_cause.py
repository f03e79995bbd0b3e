"""A move whose order had not reached its source when the leader changed is aborted with the cause `order_outdated`.

That means "the guest had moved or changed since the move was planned", and its reason is "the source does not have it".
The guest has not moved or changed, and runs on that source. With `control` the leader stays. Promise: P144.
"""

import sys
import time

from fleet import Fleet, main, until


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("db", "r0h0")
    time.sleep(2)
    cut = fleet.fault("cut", ("r0h0", "c0"))
    fleet.post("jobs", kind="migrate", vm="db", destination="r1h0")
    (move,) = until(lambda: fleet.get("migrations")["items"], "the move", 5)
    crash = "control" not in sys.argv and fleet.fault("crash", "c0")
    time.sleep(5)
    cut.end()
    if crash:
        late = fleet.fault("pause", "r1h0")  # so that the next leader hears the source first
        crash.end()
        time.sleep(2.5)
        late.end()
    move = until(
        lambda: (m := fleet.get(f"migrations/{move['id']}")).get("ended_at") and m, "its end", 60
    )
    if move.get("cause") in ("order_outdated", "guest_absent"):
        stop = fleet.lives_of("db")[0].runs[0].stop
        assert not stop or stop > move["ended_at"]
        return f"db ran on r0h0, unmoved and unchanged, but its move is {move['state']} with the cause {move['cause']}: {move['reason']}"


main(check)
