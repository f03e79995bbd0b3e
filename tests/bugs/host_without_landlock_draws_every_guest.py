"""One host without Landlock makes every creation of a model guest fail that names no host, and nothing is shown as wrong with it.

Breaks P89: the list of concerns "has all that needs attention".

Scene: three hosts, of which two have a guest. On the third, `landlock_create_ruleset` fails as on a kernel without it. Four guests are created, one
after the other, and then a host is evacuated. With `control` that host has `--unconfined-guests`.
"""

import subprocess
from pathlib import Path

from admitted_rig import CONTROL, say
from fleet import Fleet, main, until


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    host = fleet.hosts["r0h2"]
    host.flags["unconfined-guests"] = "true" if CONTROL else None
    fleet.start()
    pid, call = host.process.pid, "landlock_create_ruleset"
    fault = [f"--trace={call}", f"--inject={call}:error=ENOSYS"]
    subprocess.Popen(["strace", "-qqf", "-o", "/dev/null", *fault, "-p", str(pid)])
    threads = lambda: [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/status")]
    until(lambda: all("TracerPid:\t0\n" not in one for one in threads()), "the tracer", 30)
    fleet.boot("web", "r0h0")
    fleet.boot("db", "r0h1")
    states = []
    for name in "abcd":
        fleet.post("vms", id=name, memory_mib=16, vcpus=1, workload={"accesses_per_s": 10})
        until(lambda: fleet.get(f"vms/{name}")["state"] != "creating", "its creation", 30)
        states.append(fleet.get(f"vms/{name}")["state"])
    concerns = [one["kind"] for one in fleet.get("status")["concerns"]]
    say(fleet.concerns(), fleet.ferry("evacuate r0h0 --timeout 30").text)
    say([(m["destination"], m["state"]) for m in fleet.get("migrations")["items"]])
    if states.count("failed") > 1:
        return f"two hosts have room, but the new guests are {states}; r0h2 is {fleet.get('hosts/r0h2')['state']}, and the concerns are {concerns}"
    if not CONTROL and any(m["destination"] == "r0h2" for m in fleet.get("migrations")["items"]):
        return "the evacuation tried a host that can start no guest"
    if ("hosts_run_no_guests" in concerns) == CONTROL:
        return f"the concerns are {concerns}"


main(check)
