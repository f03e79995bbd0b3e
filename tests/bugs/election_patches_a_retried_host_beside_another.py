"""A retried host waits for room under a ceiling of one. After an election it is patched while the other host's command still runs.

With `control` there is no election.

Breaks P71 of tests/promises/README.md. Cause: `has_room_to_patch` takes every host that this leader has not asked to patch
for one that waits, though an earlier leader's run may still go on there.
"""

from admitted_rig import *

ASKED, ENDED, HOLD = (sandbox.ROOT / name for name in ("asked", "ended", "hold"))


def check():
    patch = (
        f"echo $1 >>{ASKED}; while test -e {HOLD}; do sleep 0.1; done; echo $1 >>{ENDED}; exit 1"
    )
    fleet = Fleet(racks=1, hosts_per_rack=4, flags={"patch-command": shell_script("patch", patch)})
    fleet.start()
    HOLD.touch()
    asked = lambda: ASKED.read_text().split() if ASKED.exists() else []
    job = fleet.post("jobs", kind="rolling", hosts=["all"], patch_level="new", max_hosts_down=1)
    path = "jobs/" + job["id"]
    is_heard = lambda host: fleet.get(f"hosts/{host}")["reachable"]
    (first,) = until(asked, "the canary's patch", 60)
    power_on = fleet.hosts[first].power_off()
    HOLD.unlink()
    until(lambda: fleet.get(path).get("halted") and not is_heard(first), "the halt", 60)
    HOLD.touch()
    fleet.post(f"hosts/{first}/skip")
    fleet.post(path + "/resume")
    until(lambda: len(asked()) == 2, "the next canary's patch", 60)
    fleet.post(f"hosts/{first}/retry")
    power_on()
    until(lambda: is_heard(first), "its return", 60)
    assert not within(3, lambda: len(asked()) > 2)
    if not CONTROL:
        fleet.controllers["c0"].crash()()
        until(lambda: all_hosts_heard(fleet), "the next leader", 60)
    if within(10, lambda: len(asked()) > 2):
        assert ENDED.read_text().split() == [first] and asked()[2] == first
        return f"with --max-hosts-down 1, the patch command runs on {asked()[1:]} at once"


main(check)
