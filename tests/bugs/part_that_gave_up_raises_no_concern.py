"""An evacuation of two cells has given up in one, for lack of room, and no concern says so while the other cell works.

Breaks P89. With `control` the job has only the first cell.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet, say


def check():
    fleet = HandFleet(racks_per_cell=1, flags={"stuck-after-s": 12})
    fleet.start()
    fleet.boot("db", "r0h0")
    fleet.boot("slow", "r1h0", 256)
    fleet.post("hosts/r0h1/cordon")
    request = {"kind": "evacuate", "hosts": ["r0h0"] if CONTROL else ["r0h0", "r1h0"]}
    job = "jobs/" + fleet.post("jobs", bandwidth_mbit=8, must_fit=False, **request)["id"]
    until(lambda: any(one["fits_nowhere"] for one in fleet.get(job)["waiting"]), "a misfit", 30)
    concerns = within(20, lambda: fleet.get("status")["concerns"])
    fleet.post("hosts/r0h1/uncordon")
    until(lambda: fleet.host("r0h1")["state"] == "in_service", "the room", 30)
    status = fleet.call("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["r0h0"]})[0]
    say([one["kind"] for one in concerns or []], status)
    if not concerns:
        why = fleet.get(job)["waiting"][0]["reason"]
        return f"nothing needs attention, and a new evacuation gets {status}, while db says: {why}"


if __name__ == "__main__":
    main(check)
