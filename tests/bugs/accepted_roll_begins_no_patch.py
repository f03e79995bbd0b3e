"""A roll that was accepted as fitting its window patches nothing, though each patch takes under a second.

Its first patch must now leave a whole patch deadline (lacks_time_to_patch), and only the window at submission is checked for that.
- `notice`: the guests' notice ends when less than the deadline is left. The dry run says that the roll fits. Breaks Q77 and P160.
- `upgraded`: it was booked under 0.4, with a window of under an hour, and the controller is then upgraded. Breaks P81 and P99.
With `control` the patch deadline is 5 s.
"""

import time

from fleet import main, within
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet
from stored_rolls import store_as_0_4_0

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    is_upgraded = FORM == "upgraded"
    rules = {} if is_upgraded else {"policies": [{"name": "told", "notice_s": 8}]}
    fleet = RolledFleet(racks=1, rules=rules, flags={"stuck-after-s": 5})
    fleet.controllers["c0"].programs = OLD if is_upgraded else None
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"on-{host}", host)
    now = int(time.time())
    request = {"soak_s": 1} | ({"patch_deadline_s": 5} if CONTROL else {})
    if is_upgraded:
        request |= {"not_before": now + 4000, "not_after": now + 9000}
    else:
        request |= {"not_after": now + 3606}
    whole = {"kind": "rolling", "hosts": list(fleet.hosts), "patch_level": "new"} | request
    status, plan = fleet.call("POST", "/v1/jobs", whole | {"dry_run": True})
    if status == 422 and not is_upgraded and not CONTROL:
        assert "first patch" in plan["error"], plan
        return None
    assert plan["fits"]
    roll = fleet.roll(**request)
    if is_upgraded:
        fleet.controllers["c0"].programs = None
        store_as_0_4_0(fleet, roll, not_before=now + 8, not_after=now + 3000)
    if not within(25, lambda: fleet.flashes):
        concerns = [one["kind"] for one in fleet.get("status").get("concerns", [])]
        return f"its dry run fitted, but the roll is {fleet.story(roll)}; concerns: {concerns}"


main(check)
