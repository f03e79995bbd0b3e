"""A patch command fails, or is killed at its time limit, and the roll runs it again and goes on.

`down`: it exits with 3 while its controller is down, and that stays down for longer than --patch-time-limit-s.
`hangs`: its controller restarts at once, and the run is later killed at that limit, which the manual calls a failure.
With `control` no controller goes down.

Breaks P68 and P69 of tests/promises/README.md. Cause: an unwatched run holds its roll only while its lock is in the store,
and a run that timeout(1) kills leaves no word.
"""

from store_scenes import *

RUNS, GO, TRIED = (sandbox.ROOT / name for name in ("runs", "go", "tried"))


def check():
    RUNS.touch()
    patch = shell_script(
        "patch",
        f"echo $1 >>{RUNS}; test -e {TRIED} && exit 0; touch {TRIED}\n"
        f"until test -e {GO}; do sleep 0.05; done; exit 3",
    )
    plane, leader, _ = cell_of_agents(3, "--patch-command", patch, "--patch-time-limit-s", 12)
    runs = lambda: RUNS.read_text().split()
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "soak_s": 0}
    job = plane.client(leader).insist("POST", "/v1/jobs", roll | {"max_hosts_down": 1})
    path = f"/v1/jobs/{job['id']}"
    until(TRIED.exists, "the first patch", 60)
    (starter,) = (c for c in plane.addresses if "patch_started" in plane.log(c).read_text())
    api = plane.client(next(name for name in plane.addresses if name != starter))
    if "control" not in sys.argv:
        plane.kill(starter)
        if "hangs" in sys.argv:
            plane.start_controllers(starter)
    if "hangs" not in sys.argv:
        GO.touch()
    within(40, lambda: api.get(path)["halted"] or len(runs()) > 1)
    if len(runs()) > 1:
        within(10, lambda: "ended_at" in api.get(path))
        return f"the first patch of {runs()[0]} failed, and the roll went on with {runs()[1:]} and is {api.get(path)['state']}"


main(check)
