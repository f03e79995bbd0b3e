"""A host's patch command fails after it has installed the level. It is skipped and uncordoned, and the roll ignores what befalls its guests.

Breaks P69 and P84. A guest hangs there and wakes, and then dies.
Cause: jobs/health.cc examined only the hosts that had passed, and ignored a loss on one that had failed.
"""

import signal

from fleet import SAY_NO_REBOOT, Fleet, main, shell_script, until, within

from tests.lab import sandbox


def check():
    (runs := sandbox.ROOT / "runs").mkdir()
    run = f"{runs}/$1"
    patch = (
        f"touch {run}; until test -s {run}; do sleep 0.1; done; {SAY_NO_REBOOT}; exit $(cat {run})"
    )
    fleet = Fleet(racks=1, hosts_per_rack=3, flags={"patch-command": shell_script("patch", patch)})
    fleet.start()
    terms = {"patch_level": "new", "soak_s": 1, "max_hosts_down": 1}
    job = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], **terms)["id"]
    (first,) = until(lambda: list(runs.iterdir()), "the first patch", 60)
    host = first.name
    fleet.reboot(host, "new")
    until(lambda: fleet.get(f"hosts/{host}").get("patch_level") == "new", "its level", 60)
    first.write_text("1")
    until(lambda: fleet.get(job)["state"] == "halted", "the failed patch", 60)
    fleet.post(f"hosts/{host}/skip")
    uncordon = lambda: fleet.call("POST", f"/v1/hosts/{host}/uncordon")[0] == 200
    until(uncordon, "the patch's lock to be freed", 60)
    fleet.post(f"{job}/resume")
    until(lambda: len(list(runs.iterdir())) == 2, "the next patch, which never ends", 60)
    until(lambda: fleet.get(f"hosts/{host}")["state"] == "in_service", "its opening", 60)
    fleet.boot("db", host)

    def strike(how, state):
        fleet.hosts[host].kill_guest("db", how)
        until(lambda: fleet.get("vms/db")["state"] == state, f"db to be {state}", 60)

    strike(signal.SIGSTOP, "unresponsive")
    if not within(20, lambda: f"{host} has a guest" in fleet.get(job).get("held", "")):
        return f"db hangs on {host}, which has the patch, and the roll is not held"
    strike(signal.SIGCONT, "running")
    until(lambda: not fleet.get(job).get("held"), "the hold to end", 60)
    strike(signal.SIGKILL, "lost")
    if not within(20, lambda: "db was lost on it" in fleet.get(job).get("reason", "")):
        return f"db died on {host}, which has the patch, and the roll is {fleet.get(job)['state']}"
    assert fleet.get(job)["state"] == "halted"
    assert fleet.get(f"hosts/{host}")["state"] == "cordoned"


main(check)
