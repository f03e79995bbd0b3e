"""A label is confirmed without `only_in_store`, though no host has it. A restore then drops it.

Breaks P95, and runbook.md: "If a host can't save a cordon or a label at once, the answer has `only_in_store`".
Its host has an agent of 0.4. With `control` the agent is new.
"""

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore, state_of
from fleet import Fleet, main, until, within

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    fleet = Fleet(racks=1)
    if not CONTROL:
        fleet.hosts["r0h0"].programs = OLD
    fleet.start()
    fleet.boot("db", "r0h0")
    back_up(fleet)
    marker = fleet.post("jobs", kind="migrate", vm="db", not_before=4e9)["id"]
    fleet.post(f"jobs/{marker}/cancel")
    if fleet.post("vms/db/labels", set=["gpu=yes"]).get("only_in_store"):
        return None
    restore(fleet)
    until(lambda: fleet.call("GET", f"/v1/jobs/{marker}")[0] == 404, "the restored store", 60)
    until(lambda: all_hosts_heard(fleet) and state_of(fleet, "db") == "running", "the guest", 60)
    if not within(4, lambda: fleet.get("vms/db").get("labels")):
        return "gpu=yes was confirmed without only_in_store, and the restore dropped it"


main(check)
