"""Once a roll's window has closed, a short silence of one patched host closes every patched host until the roll is resumed.

Breaks P84 (a hold ends by itself), P17 and P151.

Scene: a roll patches two hosts, and halts as its window closes. One of the two is cut off for a few seconds, and is then well.
With `control` the silence comes just before the window closes.
"""

import time

from fleet import main, until, within
from promise_scenes import CONTROL, all_hosts_heard, say
from roll_scenes import RolledFleet

from tests.lab.plan import scenario


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    roll = fleet.roll(["r0h0", "r0h1"], canary_hosts=2, soak_s=600, not_after=time.time() + 7200)
    until(lambda: fleet.get(roll)["hosts"]["done"] == 2, "two patched hosts", 60)

    def close_window():
        fleet.post(roll + "/change", not_after=time.time() + 1)
        until(lambda: fleet.get(roll)["halted"], "the halt", 30)

    def blip():
        assert not fleet.get(roll).get("held")
        cut = fleet.injector.inject(scenario.Fault(do="cut"), ["r0h0"])
        until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the silence", 30)
        cut.end()
        until(lambda: all_hosts_heard(fleet), "its return", 30)
        within(15, lambda: not fleet.get(roll).get("held"))

    for step in (blip, close_window) if CONTROL else (close_window, blip):
        step()
    shown = fleet.get(roll)
    assert not shown.get("failures"), shown
    status, answer = fleet.call("POST", "/v1/vms", {"id": "a", "host": "r0h1", "memory_mib": 4})
    say(fleet.story(roll), shown.get("held"), status, fleet.concerns())
    if status != 201 or shown.get("held"):
        return f"15 s after r0h0 came back, `held` is '{shown.get('held')}', and a creation on r0h1 gets {status}: {answer}"


if __name__ == "__main__":
    main(check)
