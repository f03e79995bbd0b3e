"""A roll that has halted in one cell goes on in the others, if the host that failed had not been patched.

Each of two cells is patching its first host. A guest dies on a host of the second cell that waits for its turn, and the
job is shown as `halted`. Three seconds later the first cell's host comes back, and that cell empties and patches the next.

Breaks P69 and P85 of tests/promises/README.md, and the runbook ("The job starts no more moves or patches, in any cell").
Cause: only a cell with a failed host halts (`why_too_many_failed`). The others heed only its `held`, which
`examine_hosts` sets only if that host had the patch.
"""

from fleet import *

ASKED = sandbox.ROOT / "asked"


def check():
    patch = shell_script(
        "patch", f"echo $1 >>{ASKED}; until test -e {ASKED}.$1; do sleep 0.1; done"
    )
    fleet = Fleet(hosts_per_rack=3, racks_per_cell=1, flags={"patch-command": patch})
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"on-{host}", host, mib=4)
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "soak_s": 0}
    job = "jobs/" + fleet.post("jobs", **roll, max_hosts_down=2)["id"]
    asked = lambda: sorted(ASKED.read_text().split()) if ASKED.exists() else []
    until(lambda: len(asked()) == 2, "a patch in each cell", 60)
    first, second = asked()
    assert (first[:2], second[:2]) == ("r0", "r1")
    waiting = [h for h in fleet.get("hosts?state=in_service")["items"] if h["rack"] == "r1"]
    victim = fleet.hosts[next(host["id"] for host in waiting if host["vms"])]
    assert victim.kill_guest(victim.guests()[0][0])
    until(lambda: fleet.get(job)["state"] == "halted", "the halt", 60)
    time.sleep(3)  # every cell is to know within a second
    Path(f"{ASKED}.{first}").touch()
    if within(15, lambda: len(asked()) > 2):
        later = sorted(set(asked()) - {first, second})
        return f"the roll is {fleet.get(job)['state']}, and yet began the patch of {later}"
    fleet.post(f"hosts/{victim.name}/skip")
    fleet.post(f"{job}/resume")
    until(lambda: len(asked()) > 2, "the roll to go on once it is resumed", 60)


main(check)
