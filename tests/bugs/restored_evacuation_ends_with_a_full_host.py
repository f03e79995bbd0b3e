"""An evacuation that a backup brings back completes, and exits with 0, while one of its hosts runs a guest.

Promise: P58, when an evacuation has completed, each of its hosts that its reason does not name is empty; P40; P21.

Scene: a backup is taken while an evacuation of two hosts has finished the first. It ends, the hosts are uncordoned, and the first gets a guest. The backup
is restored, and the operator resumes the paused job, as its reason offers. It completes with 2/2 hosts, and the first host still runs its guest.

Cause: advance_evacuated and ending_of (core/fleet/jobs/jobs.cc) believe a stored phase DONE, whatever the host reports now.

The argument `control` takes the backup before the job has finished any host.
"""

from fleet import *


def check():
    gate = sandbox.ROOT / "gate"
    approval = shell_script("approve", f"until [ -e {gate} ]; do sleep 0.1; done")
    fleet = Fleet(flags={"before-move-command": approval})
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    fleet.boot("db", "r0h1")
    if sys.argv[1:] == ["control"]:
        fleet.boot("other", "r0h0")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0"])["id"]
    time.sleep(3)
    assert member.ask_store("backup", backup).returncode == 0
    gate.touch()
    assert fleet.ferry(f"job watch {job} --timeout 60").returncode == 0
    assert fleet.ferry("host uncordon r0h0 r0h1").returncode == 0
    time.sleep(2)
    fleet.boot("web", "r0h0")

    member.stop_store()
    assert member.ask_store("recover", "--from", backup).returncode == 0
    member.boot()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "paused", "the job to come back", 60)
    time.sleep(3)
    fleet.post(f"jobs/{job}/resume")
    watched = fleet.ferry(f"job watch {job} --timeout 40")
    if watched.returncode != 0 or not fleet.processes_on("r0h0"):
        return None
    return f"'{watched.text.splitlines()[-1]}', but r0h0 runs {fleet.processes_on('r0h0')}"


main(check)
