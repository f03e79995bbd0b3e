"""A canary that suits none of a roll's guests is replaced, and from then on counts as proven. New guests go to it.

So two hosts carry guests on firmware that has had no soak. The first is no longer watched as a canary, and being empty it is the
roomiest, so it gets the next new guest though unpatched hosts have room.

Breaks rolls.md:14-15 (bad firmware "costs at most the guests of one host"; "new guests use a canary on trial only if no other host will do").
Cause: load_canaries clears its mark (src/core/fleet/dispatch.cc:302), and is_on_trial (guard.cc:264) needs that mark. Any patched host should be on trial until the canary has passed.
With `control` the guests may run anywhere, so the first canary stays one.
"""

from promise_scenes import *


def check():
    fleet = Fleet(
        hosts_per_rack=3,
        flags={"patch-command": shell_script("patch", f"echo $1 >>{sandbox.ROOT}/patched")},
    )
    fleet.start()
    for host in list(fleet.hosts)[1:]:
        fleet.boot(f"on-{host}", host, more={} if CONTROL else {"host_selector": "name!=r0h0"})
    path = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=600)["id"]
    until(lambda: fleet.get(path)["canary"]["state"] == "soaking", "the soak", 90)
    for number in range(2):
        fleet.boot(f"new{number}", "")
    patched = (sandbox.ROOT / "patched").read_text().split()
    exposed = {host: fleet.processes_on(host) for host in patched if fleet.processes_on(host)}
    if len(exposed) > 1:
        return f"the soak has just begun on {fleet.get(path)['canary']['hosts']}, and the new firmware already carries {exposed}"


main(check)
