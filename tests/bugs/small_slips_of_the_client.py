"""Small wrong answers of `ferry` and the API. With `control`, each is asked the nearest thing that works.

    enrol    `ferry enrol HOST --selector S` exits with 0 and says nothing, if only another host of its rack matches
    window   `ferry job change` takes a window that closes before it opens, which a new job may not have
    date     `--not-before` takes the 31st of February for the 3rd of March
    timeout  `--timeout 99999999999` gives up at once
    events   `ferry events --host H` has no event of a move to H, though `ferry migrations --host H` lists it
    full     `ferry` aborts if a long answer can't be written
"""

import subprocess
import sys
import time

from admitted_rig import CONTROL, events
from fleet import Fleet, main, until

from tests.lab import system
from tests.lab.fleet import credentials

FORM = next((word for word in sys.argv[1:] if word != "control"), "enrol")


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    if FORM == "enrol":
        done = fleet.ferry(f"enrol r0h0 --selector name={'r1h1' if CONTROL else 'r0h1'}")
        if done.returncode == 0 and "r0h0" not in done.text:
            return f"r0h0 does not match the selector, but `ferry enrol r0h0` exited with 0 and printed only {done.text.split()}"
    elif FORM == "window":
        job = fleet.ferry("evacuate r0h0 --not-before 2099-01-10T22:00:00Z --detach").text.strip()
        fleet.ferry(f"job change {job} --not-after 2099-01-1{int(CONTROL)}T06:00:00Z")
        job = fleet.get(f"jobs/{job}")
        if job["request"].get("not_after", 1e99) < job["request"]["not_before"]:
            return f"the job's window now closes 16 hours before it opens, and it is {job['state']}: {job['reason']}"
    elif FORM == "date":
        fleet.ferry(
            f"evacuate r0h0 --not-before 2099-02-{28 if CONTROL else 31}T22:00:00Z --detach"
        )
        for job in fleet.get("jobs")["items"]:
            if time.gmtime(job["request"]["not_before"]).tm_mon != 2:
                return f"a job for the 31st of February was accepted: {job['reason']}"
    elif FORM == "timeout":
        soon = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3))
        done = fleet.ferry(
            f"migrate vm --not-before {soon} --timeout {'9' * (5 if CONTROL else 11)}"
        )
        if done.returncode == 5:
            return done.text.splitlines()[-1]
    elif FORM == "events":
        assert fleet.ferry("migrate vm --to r1h0").returncode == 0
        until(lambda: events(fleet, "kind=migration&state=completed"), "its event", 20)
        host = "r0h0" if CONTROL else "r1h0"
        if not events(fleet, f"host={host}&vm=vm"):
            return f"the guest has moved to {host}, and the events about that host never name it"
    else:
        for number in range(0 if CONTROL else 40):
            fleet.boot(f"vm{number}", "r0h0", 1, accesses_per_s=1)
        line = [system.program("ferry"), "--config", credentials.CLI_CONFIG, "vms", "-o", "json"]
        done = subprocess.run(
            line, stdout=open("/dev/full", "w"), stderr=subprocess.PIPE, text=True
        )
        if done.returncode <= 0:
            return f"`ferry vms -o json > /dev/full` ended with {done.returncode}: {' '.join(done.stderr.split())}"


main(check)
