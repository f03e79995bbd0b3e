"""A host with a bad patch becomes an ordinary destination, if it was evacuated urgently before its roll, which named no level, was cancelled.

Breaks P85 and rolls.md: "If you then cancel the roll, hosts with its patch take guests only as a last resort."
Scene: the runbook's order: a roll halts, `ferry evacuate HOST --urgent`, `ferry job cancel`. The host is then uncordoned, and another is evacuated.
With `control` the roll is cancelled first; with `level` it names a level.

Cause: join (core/fleet/jobs/jobs.cc) set `uncleared_by` only if that roll had ended already.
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
    level = lambda name: {"patch_level": name} if "level" in sys.argv else {}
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

    def cancel():
        fleet.post(f"jobs/{roll}/cancel")
        until(lambda: fleet.get(f"jobs/{roll}")["state"] == "cancelled", "its end", 30)

    if "control" in sys.argv:
        cancel()
    assert fleet.ferry(f"evacuate {patched[0]} --urgent --timeout 30").returncode == 0
    if "control" not in sys.argv:
        cancel()
    fleet.post(f"hosts/{patched[0]}/uncordon")
    until(lambda: fleet.get(f"hosts/{patched[0]}")["state"] == "in_service", "the host", 30)
    time.sleep(5)  # a host that has just rebooted is avoided anyway
    assert fleet.ferry("evacuate r0h3 --timeout 30").returncode == 0
    if (host := fleet.get("vms/b")["host"]) == patched[0]:
        return f"b was moved to {host}, which has the patch that halted a roll, though the unpatched r0h2 had room"


main(check)
