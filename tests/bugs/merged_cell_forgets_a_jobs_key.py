"""Seconds after a job has ended, its cell is merged into another, and the controller restarts. The job gets 404, and its key starts a second one.

Breaks P103, P23, P53 and P34. With `control` the controller only reads its file again.
Cause: a cell that is in no file is kept for an hour only in memory (Election::keep_cell). Its jobs, receipts and moves go with it.
"""

from fleet import Fleet, main, until
from promise_scenes import CONTROL, reload

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("db", "r1h0")
    send = lambda: fleet.call("POST", "/v1/jobs", {"kind": "migrate", "vm": "db"}, "key")
    submit = lambda: until(lambda: (got := send())[0] in (200, 201, 202) and got[1], "a job", 60)
    first = submit()
    until(lambda: fleet.get(f"jobs/{first['id']}")["state"] == "completed", "its end", 60)
    credentials.HOSTS_FILE.write_text(credentials.HOSTS_FILE.read_text().replace("cell1", "cell0"))
    reload(fleet)
    for name in "r1h0", "r1h1":
        fleet.hosts[name].flags["cell"] = "cell0"
        fleet.hosts[name].restart()

    def is_merged():
        hosts = [fleet.call("GET", f"/v1/hosts/{name}")[1] for name in fleet.hosts]
        are_heard = all(one.get("reachable") and one["cell"] == "cell0" for one in hosts)
        return are_heard and fleet.call("GET", "/v1/vms/db")[1].get("cell") == "cell0"

    until(is_merged, "the hosts to be in cell0", 60)
    if not CONTROL:
        fleet.controllers["c0"].restart()
        until(is_merged, "the hosts", 60)
    if submit()["created_at"] != first["created_at"]:
        return "the key has started a second job"
    status, shown = until(
        lambda: (got := fleet.call("GET", "/v1/jobs/" + first["id"]))[0] and got, "an answer", 60
    )
    if shown.get("state") != "completed":
        return f"the job now gets {status} {shown}"


main(check)
