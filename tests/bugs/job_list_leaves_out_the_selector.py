"""`ferry job list` and `ferry job show` call an evacuation of one rack "evacuate all".

With `control` the rack is named, and not selected.
"""

import sys

from fleet import Fleet, main


def check():
    fleet = Fleet()
    fleet.start()
    hosts = (
        {"hosts": ["r1"]} if "control" in sys.argv else {"hosts": ["all"], "selector": "rack=r1"}
    )
    job = fleet.post("jobs", kind="evacuate", **hosts)
    for command in ("job list", f"job show {job['id']}"):
        said = " ".join(fleet.ferry(command).text.split())
        assert job["id"] in said, said
        if hosts.get("selector", "r1") not in said:
            return f"'ferry {command}' leaves out the selector: {said}"


main(check)
