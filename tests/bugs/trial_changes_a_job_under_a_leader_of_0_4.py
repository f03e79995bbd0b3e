"""A change of a job of two cells meets an election in one, while the other's leader has yet to be upgraded.

The API first asks each cell whether it would refuse the change. A leader of 0.4 knows no `is_trial`, and carries it out. The other
refuses, the client gets 503, and nothing brings the cells together, as that change has no number. Every read then shows the window
that opens tomorrow, and the job moves a guest now. Breaks P102, P62 and P99. With `control` all controllers are new.
"""

import http.client
import json
import ssl
import time

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, moves

from tests.integration.rigs.previous_release import PROGRAMS as OLD
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT


def check():
    fleet = Fleet(racks_per_cell=1, controllers=3)
    fleet.controllers["c0"].programs = None if CONTROL else OLD
    fleet.start()
    fleet.boot("east", "r0h0")
    fleet.boot("west", "r1h0")

    def leaders():
        names = [cell["available"] and cell.get("leader") for cell in fleet.get("status")["cells"]]
        return all(names) and names[0] == "c0" != names[1] and names

    first, second = until(leaders, "two leaders", 60)
    (third,) = set(fleet.controllers) - {first, second}
    start = time.time() + 15
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0", "r1h0"], not_before=start)["id"]
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    address = fleet.controllers[third].place.address
    (link := http.client.HTTPSConnection(address, API_PORT, context=tls)).connect()
    fleet.controllers[second].restart()
    until(leaders, "the election", 10)
    tomorrow = int(start) + 86400
    headers = {"Authorization": "Bearer " + credentials.ADMIN_TOKEN.read_text().strip()}
    headers["Content-Type"] = "application/json"
    link.request("POST", f"/v1/jobs/{job}/change", json.dumps({"not_before": tomorrow}), headers)
    status = link.getresponse().status
    is_put_off = lambda: fleet.get(f"jobs/{job}")["request"]["not_before"] == tomorrow
    was_put_off = is_put_off()
    assert time.time() < start
    done = within(start + 8 - time.time(), lambda: moves(fleet, "state=completed"))
    if was_put_off and done and is_put_off():
        return f"the change got {status}; every read since says that the job starts tomorrow, but it has moved {done[0]['vm']}"


main(check)
