"""`ferry` does more than was asked, or less, for an argument that a script has built badly.

    hosts      a list of hosts that names none, as "$A,$B" does if both are unset, leaves `--state` to choose among all hosts
    octal      `--soak-s 0600` asks for 384 s

Cause: the parser of arguments drops the empty parts of a list, and takes a leading zero for octal.
"""

from admitted_rig import *


def check_hosts():
    fleet = Fleet(racks=1)
    fleet.start()
    for line in (
        *(f"cordon {hosts} --state in_service" for hosts in (",", "''", "'[]'", "'{}'")),
        *(f"cordon --{flag} {empty}" for flag in ("selector", "state") for empty in ("''", ",")),
        "cordon --selector '' --state in_service",
        "cordon --selector rack=r0 --state ''",
    ):
        done = fleet.ferry(f"host {line}")
        states = {host["state"] for host in fleet.get("hosts")["items"]}
        if done.returncode == 0 or states != {"in_service"}:
            return f"`ferry host {line}` exited with {done.returncode}, and hosts are {states}"
    assert fleet.ferry("host cordon r0h0, --state in_service").returncode == 0
    assert fleet.get("hosts/r0h1")["state"] == "in_service"


def check_octal():
    fleet = Fleet(racks=1)
    fleet.hosts["r0h0"].flags["memory-mib"] = "0400"
    fleet.start()
    assert fleet.ferry("vm create web --memory 020 --host r0h1").returncode == 0
    assert fleet.ferry("roll r0h0 --soak-s 0600 --detach").returncode == 0
    (job,) = fleet.get("jobs")["items"]
    read = [
        fleet.get("vms/web")["memory_mib"],
        fleet.get("hosts/r0h0")["memory_mib"],
        job["request"]["soak_s"],
    ]
    if read != [20, 400, 600]:
        return f"020, 0400 and 0600 were read as {read}"
    assert fleet.ferry("vm create db --memory 16 --priority ' 010' --host r0h1").returncode == 0
    if (priority := fleet.get("vms/db")["priority"]) != 10:
        return f"' 010' was read as {priority}"


main(check_octal if "octal" in sys.argv else check_hosts)
