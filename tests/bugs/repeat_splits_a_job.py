"""A pause reaches one of a job's two cells, and gets 503. Somebody resumes the job, and the pause is repeated with its key.

The first cell has a receipt and runs on, and the second pauses. The pause gets 200, the job is shown as running, and it never ends.
Breaks P55 and P54. With `control` the requests have no key.
"""

import http.client
import ssl

from fleet import ENDED, Fleet, main, until, within
from promise_scenes import CONTROL

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT


def check():
    fleet = Fleet(racks_per_cell=1, controllers=3, flags={"stuck-after-s": 5})
    fleet.start()
    fleet.boot("east", "r0h0")
    fleet.boot("west", "r1h0")

    def leaders():
        names = [cell["available"] and cell.get("leader") for cell in fleet.get("status")["cells"]]
        return all(names) and names

    first, second = until(lambda: len(set(leaders() or [])) == 2 and leaders(), "two leaders", 60)
    (third,) = set(fleet.controllers) - {first, second}
    job = (
        "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0", "r1h0"], not_before=4e9)["id"]
    )
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    address = fleet.controllers[third].place.address
    (link := http.client.HTTPSConnection(address, API_PORT, context=tls)).connect()
    fleet.controllers[second].restart()
    until(leaders, "the election", 10)
    key = "" if CONTROL else "once"
    token = credentials.ADMIN_TOKEN.read_text().strip()
    headers = {"Authorization": "Bearer " + token} | ({"Idempotency-Key": key} if key else {})
    link.request("POST", f"/v1/{job}/pause", None, headers | {"Content-Type": "application/json"})
    assert link.getresponse().status == 503
    fleet.post(job + "/resume")
    assert fleet.call("POST", f"/v1/{job}/pause", None, key)[0] == 200
    fleet.post(job + "/change", not_before=1)
    if not within(15, lambda: fleet.get(job)["state"] in (*ENDED, "paused")):
        shown, kinds = fleet.get(job), [one["kind"] for one in fleet.get("status")["concerns"]]
        return f"after the pause got 200 the job is {shown['state']}, has moved {shown['vms']['moved']}, and waits with {shown['waiting']}; concerns: {kinds}"


if __name__ == "__main__":
    main(check)
