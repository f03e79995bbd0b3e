"""A job that is submitted just after a quick restore gets 201, and is then paused as if it had come from the backup.

Its cell had no write since the backup, so the old leader's fence holds in the new store until the next heartbeat ends its term.
It stamps the job with the old store's id. Breaks P15 ("is carried out"), and the reason is false. About one restore in ten shows it.
With `control` the client waits for 3 s after each restore.
Cause: only Election::beat compares the store's id. A leader's own commit (io/store/cell_records.cc) does not.
"""

from admitted_rig import BACKUP, CONTROL, back_up, restore
from fleet import Fleet, main, time, until, within


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("db", "r1h0")
    for turn in range(6):
        time.sleep(1)
        BACKUP.unlink(missing_ok=True)
        until(lambda: fleet.controllers["c0"].store_status() == "whole", "the store", 60)
        back_up(fleet)
        restore(fleet)
        time.sleep(3 * CONTROL)
        request, key = {"kind": "migrate", "vm": "db"}, f"key-{turn}"
        ask = lambda: (reply := fleet.call("POST", "/v1/jobs", request, key))[0] == 201 and reply
        job = until(ask, "a job", 60, 0.01)[1]
        shown = lambda: (now := fleet.get("jobs/" + job["id"]))["state"] != "running" and now
        if (job := within(30, shown) or job)["state"] == "paused":
            return f"a job that was submitted after restore {turn + 1} is paused: {job['reason']}"


main(check)
