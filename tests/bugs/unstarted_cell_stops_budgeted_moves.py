"""Two hosts that are listed and have yet to be started stop every budgeted move of the fleet, and the job does not say why.

Promise: where a job truly can't go on, it says why.
"""

from fleet import *


def check():
    rules = sandbox.ROOT / "rules.json"
    rules.write_text(json.dumps({"budgets": [{"name": "all", "max_moving": 5}]}))
    fleet = Fleet(flags={"rules-file": rules})
    with credentials.HOSTS_FILE.open("a") as listed:
        listed.write("new0 r9 cell9\nnew1 r9 cell9\n")
    fleet.start()
    fleet.boot("vm", "r0h0")
    path = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    if not within(15, lambda: fleet.get(path)["state"] == "completed"):
        job = fleet.get(path)
        said = [job.get("reason")] + [guest["reason"] for guest in job.get("waiting", [])]
        if not any("heard" in (words or "") for words in said):
            return f"nothing else moves, and the job says {said}"


main(check)
