"""A booked evacuation gives no notice until its window opens, if a move of its guest is booked for later. So it misses its window.

Breaks P160 and P62: a job gives notice when it is booked, and its dry run said that it fits.

Scene: a guest is owed 20 s of notice, and its move is booked for tomorrow. Its host's evacuation is then booked for a window that opens in 25 s and lasts 15 s.
With `control` no move is booked.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL, events
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, rules={"policies": [{"name": "gold", "notice_s": 20}]})
    fleet.start()
    fleet.boot("guest", "r0h0", 4)
    notices = lambda: [one for one in events(fleet) if one["kind"] == "notice"]
    if not CONTROL:
        fleet.job("migrate", vm="guest", not_before=time.time() + 86400)
        until(notices, "the move's notice", 30)
    now = time.time()
    request = {"hosts": ["r0h0"], "not_before": now + 25, "not_after": now + 40}
    assert fleet.post("jobs", kind="evacuate", dry_run=True, **request)["fits"]
    job = fleet.job("evacuate", **request)
    if fleet.outcome(job, 60)["state"] != "completed":
        given = [one["time"] - now for one in notices() if job.endswith(one["job"])]
        assert not given or given[0] > 20, "the evacuation was only slow"
        when = f"{given[0]:.0f} s after it was booked" if given else "never"
        return f"the evacuation gave notice {when}, and is {fleet.story(job)}"


if __name__ == "__main__":
    main(check)
