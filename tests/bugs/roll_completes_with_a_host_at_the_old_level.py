"""A host falls back to its old level. The roll counts it as patched, and as a canary that has passed.

Breaks P68 (a host that comes back at another level fails), P70 and P72 (a completed roll's hosts have its level).

Scene: the patched host reboots by itself into its old firmware, as after a watchdog's reset. By default that happens while its health command
runs. With `uncordon` it happens in its soak, so the host fails, and the operator uncordons it and resumes the roll, as the runbook offers.
With `control` the host keeps its new level through that reboot.

Cause: after `advance_patching`, only a *change* of level that this leader sees is noticed (`had_level` in `find_past_harm`, jobs/health.cc).
"""

from admitted_rig import *


def check():
    root = sandbox.ROOT
    wait = lambda kind: shell_script(
        kind,
        f"touch {root}/{kind}-$1; until [ -e {root}/{kind}-$1-done ]; do sleep 0.1; done; {SAY_NO_REBOOT}",
    )
    commands = {"patch-command": wait("patch"), "health-command": wait("health")}
    fleet = Fleet(racks=1, hosts_per_rack=2, flags=commands)
    fleet.start()
    fleet.boot("web", "r0h1")
    job = fleet.post("jobs", kind="rolling", hosts=["all"], patch_level="new", soak_s=4)["id"]
    shown = lambda: fleet.get(f"jobs/{job}")
    host = lambda: fleet.get("hosts/r0h0")

    def reboot(name, level):
        boot = fleet.get(f"hosts/{name}")["incarnation"]
        fleet.reboot(name, level=level)
        until(lambda: fleet.get(f"hosts/{name}")["incarnation"] != boot, "its return", 30)

    def patch(name):
        reboot(name, "new")
        (root / f"patch-{name}-done").touch()
        until((root / f"health-{name}").exists, "the health command", 30)

    until((root / "patch-r0h0").exists, "the canary's patch", 30)
    patch("r0h0")
    level = "new" if CONTROL else "unpatched"
    if "uncordon" in sys.argv:
        fleet.post(f"jobs/{job}/pause")  # so that it has no guest to lose
        (root / "health-r0h0-done").touch()
        until(lambda: shown()["hosts"].get("done") == 1, "the canary to open", 30)
        reboot("r0h0", level)
        until(lambda: shown()["state"] == "halted", "the halt", 30)
        say(fleet.ferry("host uncordon r0h0").text, fleet.ferry(f"job resume {job}").text)
    else:
        reboot("r0h0", level)
        (root / "health-r0h0-done").touch()
    within(60, lambda: (root / "patch-r0h1").exists() or shown()["state"] == "halted")
    if (root / "patch-r0h1").exists():
        patch("r0h1")
        (root / "health-r0h1-done").touch()
        within(30, lambda: shown()["state"] in (*ENDED, "halted"))
    say(shown()["state"], shown().get("reason"), host()["patch_level"])
    if shown()["state"] == "completed" and host()["patch_level"] != "new":
        return (
            f"the canary r0h0 is at level '{host()['patch_level']}', yet it passed, r0h1 was patched, "
            f"and the roll to 'new' completed with the reason {shown().get('reason')!r}"
        )


main(check)
