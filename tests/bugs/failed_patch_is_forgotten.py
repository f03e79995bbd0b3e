"""A patch command that fails while its leader changes is run again, and the roll goes on.

The first run for h0 fails, and any other run succeeds. It fails while its controller is down and about to `restart`, or is
`frozen`. With `down`, that controller stays away for a while, and the roll is wide enough to patch other hosts meanwhile.

Breaks P69 of tests/promises/README.md. Cause: only the leader that began a run was told how it ended.
"""

from store_scenes import *

RUNS, GO, ENDED = (sandbox.ROOT / name for name in ("runs", "go", "ended"))


def check():
    RUNS.touch()
    patch = shell_script(
        "patch",
        f"echo $1 >>{RUNS}; until test -e {GO}; do sleep 0.05; done\n"
        f"test $1 != h0 || test -e {ENDED} || {{ touch {ENDED}; exit 3; }}; {SAY_NO_REBOOT}",
    )
    plane, leader, _ = cell_of_agents(3, "--patch-command", patch)
    runs = lambda: RUNS.read_text().split()
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "soak_s": 0}
    job = plane.client(leader).insist("POST", "/v1/jobs", roll | {"max_hosts_down": 1})
    path = f"/v1/jobs/{job['id']}"
    assert until(runs, "the first patch", 60) == ["h0"]
    (starter,) = (c for c in plane.addresses if "patch_started" in plane.log(c).read_text())
    api = plane.client(next(name for name in plane.addresses if name != starter))
    plane.signal(starter, signal.SIGSTOP) if "frozen" in sys.argv else plane.kill(starter)
    GO.touch()
    until(ENDED.exists, "the failure", 60)
    if "restart" not in sys.argv:
        leader = lambda: api.get("/v1/status")["cells"][0].get("leader", starter)
        until(lambda: leader() != starter, "the next leader", 60)
    if "down" in sys.argv:
        api.insist("POST", f"{path}/change", {"max_hosts_down": 3})
        if within(5, lambda: len(runs()) > 1):
            return f"the patch of h0 had failed, and the roll went on to {runs()[1:]}"
        until(lambda: "controller was down" in api.get(path).get("held", ""), "the hold's reason")
    if "frozen" in sys.argv:
        plane.signal(starter, signal.SIGCONT)
    else:
        plane.start_controllers(starter)

    until(lambda: api.get(path)["halted"] or len(runs()) > 1, "a halt or another run", 60)
    if len(runs()) > 1:
        return f"the patch of h0 had failed, and the roll went on with {runs()[1:]}"
    assert "h0 (its patch command failed: it exited with 3" in api.get(path)["reason"]
    # The old failure must not count against a retry.
    until(lambda: api.call("POST", "/v1/hosts/h0/retry")[0] == 200, "the retry", 60)
    api.insist("POST", f"{path}/resume")
    api.wait_for_job(job)


main(check)
