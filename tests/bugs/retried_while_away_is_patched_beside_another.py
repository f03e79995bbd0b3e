"""A canary that is away in mid-patch is skipped, and retried while its successor is being patched, with a ceiling of one.

Breaks P71 of tests/promises/README.md. Cause: such a host goes straight to `PATCHING`, where nothing looked at the ceiling.
"""

from fleet import *

ASKED, HOLD = sandbox.ROOT / "asked", sandbox.ROOT / "hold"


def check():
    patch = f"echo $1 >>{ASKED}; while test -e {HOLD}; do sleep 0.1; done; exit 1"
    fleet = Fleet(racks=1, hosts_per_rack=4, flags={"patch-command": shell_script("patch", patch)})
    fleet.start()
    HOLD.touch()
    asked = lambda: ASKED.read_text().split() if ASKED.exists() else []
    path = (
        "jobs/"
        + fleet.post("jobs", kind="rolling", hosts=["all"], patch_level="new", max_hosts_down=1)[
            "id"
        ]
    )
    (first,) = until(asked, "the canary's patch", 60)
    power_on = fleet.hosts[first].power_off()
    HOLD.unlink()
    until(
        lambda: fleet.get(path).get("halted") and not fleet.get(f"hosts/{first}")["reachable"],
        "the halt",
        60,
    )
    HOLD.touch()
    fleet.post(f"hosts/{first}/skip")
    fleet.post(path + "/resume")
    until(lambda: len(asked()) == 2, "the next canary's patch", 60)
    fleet.post(f"hosts/{first}/retry")
    power_on()
    until(lambda: fleet.get(f"hosts/{first}")["reachable"], "its return", 60)
    if within(5, lambda: len(asked()) > 2):
        return f"with one canary and --max-hosts-down 1, the patch command runs on {asked()[1:]} at once"
    fleet.post(f"hosts/{asked()[1]}/skip")
    if within(3, lambda: len(asked()) > 2):
        return f"after a skip, the patch command runs on {asked()[1:]} at once"
    HOLD.unlink()
    until(lambda: asked()[2:] == [first], "its patch, once there is room", 60)


main(check)
