"""`ferry job report` says what did not happen, or leaves something out without a word.

    lost      a guest is lost in the job's move and then deleted: the report is empty, and does not say that it lacks one
    selector  a moved guest is deleted: with --selector the report does not say that it lacks one
    canary    the canary's patch fails: the report says that it was no canary
    level     a host is silent through an election, and as the roll is submitted: it has no level before, even once it is patched
    failure   a failed host is uncordoned after its roll: the report no longer says why it failed
    retracted a move is called lost, its job ends, and then the move completes: the report still has it as failed
    restored  the store is restored from before a job's moves: the job completes, and its report is empty, with no word of that
    time      a move ends while its cell has no leader: the report gives the time of the next election as its end

With `control`, that trigger is left out.
"""

import json
import subprocess
import sys
import time

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import Fleet, main, shell_script, until, within

from tests.lab import system
from tests.lab.fleet import credentials


def report(fleet, job, flags=""):
    """Its items, and what it said on standard error."""
    line = f"--config {credentials.CLI_CONFIG} -o json job report {job} {flags}"
    done = subprocess.run([system.program("ferry"), *line.split()], capture_output=True, text=True)
    return json.loads(done.stdout), done.stderr


def wait_for(fleet, job, *states):
    until(lambda: fleet.get(f"jobs/{job}")["state"] in states, f"the job to be {states}", 90)


def evacuate_until_split(**shape):
    fleet = Fleet(host_link_mbit=100, **shape)
    fleet.start()
    fleet.boot("vm", "r0h0", 64, more={"labels": ["customer=acme"]})
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    until(lambda: fleet.get("migrations?state=postcopy")["items"], "the split", 30)
    return fleet, job


def check_deleted(form):
    fleet, job = evacuate_until_split()
    if form == "lost":
        fleet.reboot("r0h0")
    wait_for(fleet, job, "failed" if form == "lost" else "completed")
    if not CONTROL:
        assert fleet.ferry("vm delete vm --yes").returncode == 0
    flags = "--selector customer=acme" if form == "selector" else ""
    items, warning = report(fleet, job, flags)
    if not items and not warning:
        fate = "lost" if form == "lost" else "moved"
        return f"the job {fate} a guest that was then deleted, and its report is empty, with no word of what it lacks"


def check_failed_patch(form):
    is_good = CONTROL and form == "canary"
    fleet = Fleet(
        flags={"patch-command": shell_script("patch", f"sleep 2; exit {3 * (not is_good)}")}
    )
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["r1"], soak_s=1)["id"]
    (canary,) = until(lambda: fleet.get(f"jobs/{job}")["canary"].get("hosts"), "a canary", 30)
    wait_for(fleet, job, "completed" if is_good else "halted")
    row = lambda: next(h["in_job"] for h in report(fleet, job, "--hosts")[0] if h["id"] == canary)
    if form == "canary":
        return (
            not row()["was_canary"]
            and f"the job named {canary} as its canary, but its report has {row()}"
        )
    fleet.post(f"jobs/{job}/cancel")
    wait_for(fleet, job, "cancelled")
    if not CONTROL:
        until(
            lambda: fleet.call("POST", f"/v1/hosts/{canary}/uncordon")[0] == 200,
            "the uncordon",
            30,
            1,
        )
    return (
        not row().get("failure")
        and f"{canary}'s patch command exited with 3, but after an uncordon the report has only {row()}"
    )


def check_level(form):
    fleet = Fleet()
    fleet.start()
    time.sleep(1)
    cut = fleet.fault("cut", "r1h1")
    if not CONTROL:
        fleet.fault("crash", "c0").end()
    until(lambda: not fleet.get("hosts/r1h1")["reachable"], "the silence", 30)
    job = fleet.post("jobs", kind="rolling", hosts=["r1"], patch_level="v2", soak_s=0)["id"]
    cut.end()

    def patch_safe_hosts():
        for host in fleet.get("hosts")["items"]:
            if host["safe_to_reboot"] and host["id"] not in patched:
                patched.add(host["id"])
                fleet.reboot(host["id"], "v2")
        return fleet.get(f"jobs/{job}")["state"] == "completed"

    patched = set()
    until(patch_safe_hosts, "the roll's end", 90, 0.5)
    levels = {h["id"]: h["in_job"].get("level_before") for h in report(fleet, job, "--hosts")[0]}
    if set(levels.values()) != {"unpatched"}:
        return f"both hosts reported `unpatched` before the roll patched them, but its report has these levels before: {levels}"


def check_time(form):
    fleet, job = evacuate_until_split()
    crash = None if CONTROL else fleet.fault("crash", "c0")
    ended_at = fleet.feed.wait("finished", timeout_s=60)["time"]
    if crash:
        time.sleep(20)
        crash.end()
    wait_for(fleet, job, "completed")
    late_s = report(fleet, job)[0][0]["in_job"].get("ended_at", ended_at) - ended_at
    if late_s > 5:
        return f"the report says that the move ended {late_s:.0f} s later than it did"


def check_retracted(form):
    fleet, job = evacuate_until_split(power_probe=False)
    cut = fleet.fault("cut", "r0h0")
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the silence", 30)
    if not CONTROL:
        fleet.post("hosts/r0h0/declare-dead")
        wait_for(fleet, job, "failed")
    cut.end()
    until(lambda: fleet.get("migrations?state=completed")["items"], "the move's end", 60)
    row = lambda: report(fleet, job)[0][0]["in_job"]
    if not within(10, lambda: (row()["moves"], row()["failed_moves"]) == (1, 0)):
        return f"the job's one move has completed, and the guest runs on {fleet.get('vms/vm')['host']}, but the report has {row()}"


def check_restored(form):
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], not_before=time.time() + 8)["id"]
    if CONTROL:
        wait_for(fleet, job, "completed")
    back_up(fleet)
    wait_for(fleet, job, "completed")
    time.sleep(3)
    restore(fleet)
    time.sleep(3)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    fleet.ferry(f"job resume {job}")
    wait_for(fleet, job, "completed")
    if report(fleet, job) == ([], ""):
        return f"the job moved the guest to {fleet.get('vms/vm')['host']}, but after a restore its report is empty, with no word of what it may lack"


FORMS = {
    "retracted": check_retracted,
    "restored": check_restored,
    "lost": check_deleted,
    "selector": check_deleted,
    "canary": check_failed_patch,
    "failure": check_failed_patch,
    "level": check_level,
    "time": check_time,
}
FORM = next((word for word in sys.argv if word in FORMS), "lost")
main(lambda: FORMS[FORM](FORM) or None)
