"""A guest that once had to gather with its group raises `spread_narrowed` again after a move to a named host.

Breaks Q80.

Scene: an evacuation gathers two replicas in one rack. The operator parts them, and later brings them together by naming a host.
With `control` there is no evacuation.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks_per_cell=2)
    fleet.start()
    for name, host in (("a", "r0h0"), ("b", "r1h0")):
        fleet.boot(name, host, 4, more={"anti_affinity": "db"})

    def run(**request):
        job = "jobs/" + fleet.post("jobs", **request)["id"]
        assert until(lambda: fleet.has_stopped(job), "the job", 30)["state"] == "completed"

    if not CONTROL:
        run(kind="evacuate", hosts=["r0"])
        fleet.post("hosts/r0h0/uncordon")
        run(kind="migrate", vm="a", destination="r0h0")
        until(lambda: not fleet.has_concern("spread_narrowed"), "the concern to clear", 30)
    run(kind="migrate", vm="a", destination="r1h1")
    if within(4, lambda: fleet.has_concern("spread_narrowed")):
        return "a move to a named host raised spread_narrowed"


if __name__ == "__main__":
    main(check)
