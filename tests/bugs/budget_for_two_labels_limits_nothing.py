"""A budget whose `for_each` is not one label's key, such as "cluster,zone", is accepted and limits nothing.

A controller must refuse that file, and keep the budget that it had.
Cause: check_rules() read `for_each` as a selector, and treatment_of() reads it as a key.
"""

import signal

from fleet import Fleet, main, within
from promise_scenes import write_rules


def rules_for(key):
    return write_rules(budgets=[{"name": "quorum", "for_each": key, "max_moving": 1}])


def check():
    fleet = Fleet(racks=1, hosts_per_rack=1, flags={"rules-file": rules_for("cluster")})
    fleet.start()
    fleet.boot("db", "r0h0", more={"labels": ["cluster=a", "zone=z"]})
    for key in "cluster,zone", "cluster=a":
        rules_for(key)
        fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
        is_refused = within(30, lambda: f'"{key}"' in fleet.concerns())
        if not is_refused or fleet.get("vms/db").get("budgets") != ["quorum/a"]:
            return f"a budget for each {key!r} is taken"


main(check)
