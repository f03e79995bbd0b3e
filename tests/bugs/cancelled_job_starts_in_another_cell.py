"""A job is cancelled, or refused, while only one cell has it. The controller that took it then starts it in the other.

That controller is frozen for a few seconds as cell1's leader dies without having stored its part. When it wakes it
sends that part again, with no fence, since cell0 had accepted. With `refused` the client's repeat got a 409 instead.
"""

import signal

from fleet import *


def check():
    fleet = Fleet(controllers=3, racks_per_cell=1)
    fleet.start()

    def leaders():
        names = [cell.get("leader") for cell in fleet.get("status")["cells"] if cell["available"]]
        return len(set(names)) == 2 and names

    first, second = until(leaders, "the cells to have different leaders", 60)
    (third,) = set(fleet.controllers) - {first, second}
    everyone, fleet.controllers = fleet.controllers, {third: fleet.controllers[third]}
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "max_hosts_down": 2}
    time.sleep(3)

    # For a moment cell1's leader can answer, but can't write.
    rule = "table ip hiccup { chain out { type filter hook output priority 0; tcp dport 2379 drop; }; }"
    with system.inside(second):
        system.run("nft", "-f", "-", script=rule)
    began = time.time()
    in_background(fleet.call, "POST", "/v1/jobs", roll, "weekend")
    time.sleep(0.8)
    system.freeze(everyone[third].process.pid)
    restart_second = everyone[second].crash()
    with system.inside(second):
        system.run("ss", "--kill", "--tcp", "dport", "=", "2379")
        system.run("nft", "delete", "table", "ip", "hiccup")
    restart_second()
    fleet.controllers = {first: everyone[first]}
    (job,) = fleet.get("jobs")["items"]
    assert job["hosts"]["total"] == 2, job
    path = f"jobs/{job['id']}"
    if "refused" in sys.argv:
        other = fleet.post("jobs", kind="rolling", hosts=["r1h0"], not_before=time.time() + 3600)
        status, answer = until(lambda: (r := fleet.call("POST", "/v1/jobs", roll, "weekend"))[0] and r, "an answer")
        assert status == 409, answer
        told = answer["error"]
        fleet.post(f"jobs/{other['id']}/cancel")
    else:
        told = fleet.post(path + "/cancel")["state"]
    print(f"thawed after {time.time() - began:.1f} s", file=sys.stderr)
    everyone[third].process.send_signal(signal.SIGCONT)
    is_down = lambda: [h["id"] for h in fleet.get("hosts?state=patching&cell=cell1")["items"]]
    if down := within(10, is_down):
        return f"the client was told '{told}', and the job is {fleet.get(path)['state']}, with {down} down for patching"


main(check)
