"""The roll of a fix sends guests to a host with the bad patch, though unpatched hosts have room, if the bad roll named no level.

Breaks P85 and rolls.md: "If you then cancel the roll, hosts with its patch take guests only as a last resort, even in the roll of the fix."

Scene: `ferry roll`, as in the runbook, patches r0h0 and r0h1. The second fails its health command, so the roll halts, and is cancelled. The fix is rolled over the rack, and waits for its window.
Another host is evacuated. With `control` both rolls name a level; with `alone` there is no second roll.

Cause: without a level, is_last_resort (core/fleet/jobs/guard.cc) goes by the host's `trial` and `job`, and join (jobs.cc) overwrites both.
"""

from fleet import *


def check():
    flags = {
        "patch-command": shell_script(
            "patch",
            f"touch {sandbox.ROOT}/asked.$1; until [ -e {sandbox.ROOT}/done.$1 ]; do sleep 0.1; done; {SAY_NO_REBOOT}",
        ),
        "health-command": shell_script("health", f"mkdir {sandbox.ROOT}/first"),
    }
    fleet = Fleet(racks=1, hosts_per_rack=4, flags=flags)
    fleet.start()
    fleet.boot("a", "r0h2")
    fleet.boot("b", "r0h3")
    level = lambda name: {"patch_level": name} if "control" in sys.argv else {}
    roll = fleet.post("jobs", kind="rolling", hosts=["r0h0", "r0h1"], soak_s=0, **level("bad"))[
        "id"
    ]
    patched = []
    for _ in range(2):
        asked = lambda: [
            f.suffix[1:] for f in sandbox.ROOT.glob("asked.*") if f.suffix[1:] not in patched
        ]
        patched.append(name := until(asked, "a patch", 30)[0])
        fleet.reboot(name, level="bad")
        (sandbox.ROOT / f"done.{name}").touch()
    until(lambda: fleet.get(f"jobs/{roll}")["state"] == "halted", "the roll to halt", 30)
    fleet.post(f"jobs/{roll}/cancel")
    until(lambda: fleet.get(f"jobs/{roll}")["state"] == "cancelled", "its end", 30)
    time.sleep(5)  # a host that has just rebooted is avoided anyway
    if "alone" not in sys.argv:
        fleet.post(
            "jobs",
            kind="rolling",
            hosts=["r0h0", "r0h1", "r0h2"],
            not_before=time.time() + 3600,
            **level("fix"),
        )
    assert fleet.ferry("evacuate r0h3 --timeout 30").returncode == 0
    if (host := fleet.get("vms/b")["host"]) == patched[0]:
        return f"b was moved to {host}, which has the patch that halted a roll, though the unpatched r0h2 had room"


main(check)
