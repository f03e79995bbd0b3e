"""The shipped Grafana dashboard shows "Needs attention: 0" once no controller answers, though a guest is lost.

Breaks P41 and P89. With `time`, "Time left" is 0 s for a roll that makes no progress (P91: it is absent). With `progress`, "Progress"
is 100% for a roll that has patched none of its hosts (P151). With `control` the controller stays up. The queries run on a real Prometheus.
Cause: deploy/grafana/ferry.json: `or vector(0)`, no `> 0` on the time left, and bytes for a roll's progress.
"""

import json
import sys

from fleet import Fleet, main, until, within

from tests.integration.test_monitoring import query, start_prometheus
from tests.lab import system
from tests.lab.plan.topology import METRICS_PORT


def panel(title):
    panels = json.loads((system.REPOSITORY / "deploy/grafana/ferry.json").read_text())["panels"]
    [found] = [one for one in panels if one["title"] == title]
    return query(found["targets"][0]["expr"].replace("$cell", ".*"))


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    controller = fleet.controllers["c0"]
    start_prometheus({"ferry-controller": [f"{controller.place.address}:{METRICS_PORT}"]})
    fleet.boot("db", "r0h0")
    if "time" in sys.argv or "progress" in sys.argv:
        job = fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
        until(lambda: query('ferry_job_guests{state="moved"}') == [1], "the guest to move", 40)
        fleet.post(f"jobs/{job}/pause")
        until(lambda: query('ferry_job_state{state="paused"}'), "the pause to show", 20)
        view = fleet.get(f"jobs/{job}")
        assert not view.get("time_left_s") and not view["hosts"].get("done"), view
        if "time" in sys.argv:
            return within(5, lambda: panel("Time left") == [0]) and "a paused roll has 0 s left"
        return within(5, lambda: panel("Progress") == [1]) and "100% with no host patched"
    fleet.hosts["r0h0"].power_off()
    until(lambda: panel("Guests lost") == [1] and panel("Needs attention") > [0], "the loss", 40)
    if "control" not in sys.argv:
        controller.power_off()
        until(lambda: query("up") == [0], "Prometheus to miss the controller", 20)
    if within(5, lambda: panel("Needs attention") == [0]):
        return "a guest is lost and no controller answers, and the panel 'Needs attention' says 0"


main(check)
