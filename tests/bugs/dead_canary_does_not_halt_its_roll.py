"""A patch kills its canary, and the roll flashes the next host, and the next.

Breaks P69, P70 and P85; rolls.md: a host fails if "it is dead", and "of each kind, one host may be unproven at first".

Scene: each patched host comes back, and loses power while its health command, which waits for it, still runs. No operator does anything.
With `declared` the host never comes back from its patch, and an operator declares it dead.
With `control` it loses power just after its health command has passed.

Cause: a host that `is_written_off` (jobs/jobs.cc) in phase PATCHING or CHECKING is left out by `tally_hosts` (jobs/guard.cc) and from the count of hosts
that are down, but only a DONE host is failed for being dead (`examine_hosts`, jobs/health.cc).
"""

from admitted_rig import *


def check():
    root, is_declared = sandbox.ROOT, "declared" in sys.argv
    patch = f"echo $1 >>{root}/flashed; until [ -e {root}/back-$1 ]; do sleep 0.2; done; {SAY_NO_REBOOT}"
    health = "true" if CONTROL else f"touch {root}/checking-$1; sleep 600"
    commands = {
        "patch-command": shell_script("patch", patch),
        "health-command": shell_script("health", health),
    }
    fleet = Fleet(racks=1, hosts_per_rack=4, flags=commands)
    fleet.start()
    fleet.boot("web", "r0h3")
    job = fleet.post("jobs", kind="rolling", hosts=["all"], patch_level="new")["id"]
    flashed = lambda: (root / "flashed").read_text().split() if (root / "flashed").exists() else []
    host = until(flashed, "the canary's patch", 30)[0]
    if is_declared:
        fleet.hosts[host].power_off()
        declare = lambda: fleet.call("POST", f"/v1/hosts/{host}/declare-dead")[0] == 200
        until(declare, "its death", 60)
    else:
        if CONTROL:
            fleet.post(f"jobs/{job}/pause")  # so that it has no guest to lose
        fleet.reboot(host, level="new")
        (root / f"back-{host}").touch()
        is_open = lambda: fleet.get(f"hosts/{host}")["patched"]
        until(is_open if CONTROL else (root / f"checking-{host}").exists, "its health command", 30)
        fleet.hosts[host].power_off()
    state = lambda: fleet.get(f"jobs/{job}")["state"]
    within(45, lambda: len(flashed()) > 1 or state() == "halted")
    if len(flashed()) > 1:
        return f"the canary {host} died of its patch, yet the roll is {state()}, and has flashed {flashed()[1]} too"


main(check)
