"""A patch kills its canary, an operator takes that out of the hosts file, and the roll flashes the next host.

Breaks P69 and P70; rolls.md: "of each kind, one host may be unproven at first".
Once the roll has halted, the host is listed again and skipped, and the roll must then go on.

Cause: `fail_if_dead_in_patch` (jobs/health.cc) spared a host that is no longer listed, and `tally_hosts` (jobs/guard.cc) leaves it out.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    log = sandbox.ROOT / "flashed"
    log.touch()
    patch = shell_script("patch", f"echo $1 >>{log}; until test -e {log}.$1; do sleep 0.1; done")
    fleet = Fleet(racks=1, hosts_per_rack=4, flags={"patch-command": patch})
    fleet.start()
    fleet.boot("web", "r0h3")
    job = fleet.post("jobs", kind="rolling", hosts=["all"], patch_level="new")["id"]
    flashed = lambda: log.read_text().split()
    state = lambda: fleet.get(f"jobs/{job}")["state"]
    host = until(flashed, "the canary's patch", 60)[0]
    fleet.hosts[host].power_off()
    lines = credentials.HOSTS_FILE.read_text().splitlines(keepends=True)
    credentials.HOSTS_FILE.write_text("".join(l for l in lines if not l.startswith(host + " ")))
    reload_controllers(fleet)
    until(lambda: flashed()[1:] or state() == "halted", "the roll to halt or go on", 90)
    if flashed()[1:]:
        return f"the canary {host} died of its patch, yet the roll has flashed {flashed()[1]} too"

    credentials.HOSTS_FILE.write_text("".join(lines))
    reload_controllers(fleet)
    until(lambda: fleet.call("POST", f"/v1/hosts/{host}/skip")[0] == 200, "the skip", 60)
    fleet.post(f"jobs/{job}/resume")
    Path(f"{log}.{host}").touch()  # it counts as down until its run has ended
    until(lambda: flashed()[1:], "the next canary", 90)


main(check)
