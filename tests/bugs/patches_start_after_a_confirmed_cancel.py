"""Patch commands start after their roll was cancelled, if more than 1,000 were due on one controller.

A patch is confirmed, and then waits in a queue for as long as the runs ahead of it take. Nothing looks at it again: not a
cancel, a halt, nor the end of the term. A wide roll of 6,000 hosts may have over 1,000 down at once.

Breaks: docs/guides/runbook.md:22 (a halted job "starts no more moves or patches"), and :18-19 (cancel "ends the job").
Cause: cells/cell_leader.cc:243 confirms the patch before services/host_command.cc:62 queues it.
CONTROL=1 has 900 hosts.
"""

from store_scenes import *


def check():
    hosts = 900 if os.environ.get("CONTROL") else 1050
    runs, gate = sandbox.ROOT / "runs", sandbox.ROOT / "gate"
    runs.touch()
    os.mkfifo(gate)
    # Each run lasts until the gate is opened, and then fails, as with bad firmware.
    plane, api = hollow_cell(
        "c", hosts, 0, "--patch-command", f"echo $1 >>{runs}; : <{gate}; exit 1 #"
    )
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "max_hosts_down": hosts}
    job = api.insist("POST", "/v1/jobs", roll)
    started = lambda: len(runs.read_text().split())
    until(lambda: started() == min(hosts, 1000), "the patches to start", 120)
    time.sleep(3)
    api.insist("POST", f"/v1/jobs/{job['id']}/cancel")
    api.wait_for_job(job, "cancelled")
    before = started()
    with open(gate, "w"):
        time.sleep(10)
    if started() > before:
        return f"{started() - before} hosts were flashed after the roll had ended as cancelled, and other patches had failed"


main(check)
