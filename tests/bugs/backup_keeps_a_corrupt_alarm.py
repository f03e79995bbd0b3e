"""Under a CORRUPT alarm, `backup` replaces the good backup, and the runbook's restore then gives a store that takes no writes.

Breaks Q29 (a damaged copy replaces no earlier one) and Q30. The alarm is raised through etcd's API, and the nightly backup then runs.
With `control` it does not.
Cause: back_up_store does not look at alarms, `recover` keeps the database's bucket of them, and clear-alarm lifts only NOSPACE.
"""

import sys

from fleet import main, until, within
from store_scenes import states, working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store, backup = working_store(), sandbox.ROOT / "backup"
    ferry_store("backup", backup, *store.flags("s0"))
    member = store.insist("s0", "maintenance/status", {})["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "alarm": "CORRUPT", "memberID": member}
    store.insist("s0", "maintenance/alarm", alarm)
    if "control" not in sys.argv:
        ferry_store("backup", backup, *store.flags("s0"), code=None)
    store.kill()
    ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags("s0"))
    store.start()
    until(lambda: "leader" in states(store), "the new store", 40)
    ferry_store("clear-alarm", *store.flags("s0"), code=None)
    if not within(10, lambda: store.try_write("s0")):
        return "after the restore and clear-alarm: " + store.status().stderr.strip()


main(check)
