"""A restore takes a confirmed label from a guest, in silence. The next evacuation moves that guest, though the label's policy is `never_move`.

Breaks P95, P63, and runbook.md: "A backup keeps jobs and the audit trail. Hosts and guests need none."

Scene: a backup is taken, the guest is labelled `gpu`, and the backup is restored. With `emptied` the store's disk is lost instead.
With `control` the backup is taken after the label.

Cause: a change of labels goes only to the store. The guest's host learns of it at the guest's next move.
"""

import json
import sys
import time

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore, state_of
from fleet import Fleet, main, until

from tests.lab import sandbox


def check():
    rules = sandbox.ROOT / "rules.json"
    rules.write_text(
        json.dumps({"policies": [{"name": "gpu", "selector": "gpu", "never_move": True}]})
    )
    fleet = Fleet(racks=1, flags={"rules-file": rules})
    fleet.start()
    fleet.boot("db", "r0h0")
    fleet.boot("other", "r0h1", more={"labels": ["gpu=yes"]})
    if not CONTROL:
        back_up(fleet)
    assert fleet.ferry("vm label db gpu=yes").returncode == 0
    assert fleet.ferry("evacuate r0h0").returncode != 0
    time.sleep(3)
    if CONTROL:
        back_up(fleet)
    if "emptied" in sys.argv and not CONTROL:
        fleet.controllers["c0"].power_off("empty")()
    else:
        restore(fleet)
    time.sleep(4)
    until(lambda: all_hosts_heard(fleet) and state_of(fleet, "db") == "running", "the guest", 90)
    time.sleep(2)
    labels = fleet.get("vms/db").get("labels", [])
    fleet.ferry("evacuate r0h0")
    if "db" in fleet.processes_on("r0h1"):
        return f"db was labelled gpu=yes, but now has {labels}, and an evacuation moved it in spite of never_move"


main(check)
