"""A canary that is cordoned for its whole soak is replaced, and from then on counts as proven. New guests go to it.

So two hosts carry guests on firmware that has had no soak. The first is no longer watched as a canary, and being empty it is the
roomiest, so it gets the next new guest though unpatched hosts have room.

Breaks rolls.md:14-15 (bad firmware "costs at most the guests of one host"; "new guests use a canary on trial only if no other host will do").
Cause: load_canaries clears its mark (src/core/fleet/dispatch.cc:302), and is_on_trial (guard.cc:264) needs that mark. Any patched host should be on trial until the canary has passed.
With `control` nothing is cordoned, so the first canary stays one.
"""

from promise_scenes import *


def check():
    (runs := sandbox.ROOT / "patched").touch()
    patch = f"echo $1 >>{runs}; until test -e {runs}.$1; do sleep 0.05; done"
    fleet = Fleet(hosts_per_rack=3, flags={"patch-command": shell_script("patch", patch)})
    fleet.start()
    for host in list(fleet.hosts)[1:]:
        fleet.boot(f"on-{host}", host)
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=2)["id"]
    path = f"jobs/{job}"
    until(lambda: runs.read_text().split() == ["r0h0"], "the first patch", 60)
    if not CONTROL:
        must_ferry(fleet, "host cordon r0h0")
        runs.with_suffix(".r0h0").touch()
        until(lambda: runs.read_text().split()[1:], "the second patch", 60)
        must_ferry(fleet, "host uncordon r0h0")
        until(lambda: fleet.get("hosts/r0h0")["state"] == "in_service", "r0h0 to open", 30)
    must_ferry(fleet, f"job change {job} --soak-s 600")
    runs.with_suffix("." + runs.read_text().split()[-1]).touch()
    until(lambda: fleet.get(path)["canary"]["state"] == "soaking", "the soak", 90)
    for number in range(2):
        fleet.boot(f"new{number}", "")
    patched = (sandbox.ROOT / "patched").read_text().split()
    exposed = {host: fleet.processes_on(host) for host in patched if fleet.processes_on(host)}
    if len(exposed) > 1:
        return f"the soak has just begun on {fleet.get(path)['canary']['hosts']}, and the new firmware already carries {exposed}"


main(check)
