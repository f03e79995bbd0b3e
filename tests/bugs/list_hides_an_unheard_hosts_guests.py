"""After a restore, a listing of all guests lacks those of a host that has not been heard, and does not say so.

`ferry vm list` and `ferry inventory` exit with 0 and warn of nothing, and the host is shown with 0 guests.
With `control` the host is heard. Promises: P14, P36 and P41, an answer that is partial says so.
"""

import sys
import time

from fleet import Fleet, main, until

from tests.lab import sandbox


def check():
    fleet = Fleet()
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    fleet.boot("web", "r0h0")
    assert member.ask_store("backup", backup).returncode == 0
    fleet.boot("db", "r1h0")
    member.stop_store()
    assert member.ask_store("recover", "--from", backup).returncode == 0
    if "control" not in sys.argv:
        fleet.filters.unplug(["r1h0"])
    member.boot()
    until(
        lambda: fleet.call("GET", "/v1/vms/web")[1].get("state") == "running", "the new leader", 60
    )
    time.sleep(8)
    assert fleet.processes_on("r1h0") == ["db"]
    status, page = fleet.call("GET", "/v1/vms")
    listed, done = [vm["id"] for vm in page.get("items", [])], fleet.ferry("vm list")
    if (
        status == 200
        and "db" not in listed
        and (list(page) == ["items"] or done.returncode == 0 and "r1h0" not in done.text)
    ):
        return (
            f"db runs on r1h0, but GET /v1/vms answers 200 with {listed} and the keys {list(page)}, "
            f"`ferry vm list` exits with {done.returncode}, and r1h0 is shown with {fleet.get('hosts/r1h0').get('vms')} guests"
        )


main(check)
