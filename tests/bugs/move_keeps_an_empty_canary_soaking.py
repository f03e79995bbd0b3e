"""A move names a host that a roll has emptied. The roll's empty canary waits for that guest, and the move waits for the roll.

Scene: a retry empties one host while another has the canary's place. `--stuck-after-s` is 15, in place of five minutes.
Cause: a soak that had run out still counted as progress (jobs/guard.cc), so the move never stopped waiting.
"""

from fleet import ENDED, main, shell_script, until, within
from roll_scenes import PATCH, RolledFleet

from tests.lab import sandbox

ASKED, FAILS, MAY_END = (sandbox.ROOT / name for name in ("asked", "fails", "may-end"))
COMMAND = f"""
test -e {FAILS} && exit 1
: >{ASKED}
until test -e {MAY_END}; do sleep 0.05; done
{PATCH}"""


def check():
    fleet = RolledFleet(
        racks=1,
        hosts_per_rack=3,
        rules={"policies": [{"name": "gold", "selector": "name=gold", "never_canary": True}]},
        flags={"patch-command": shell_script("held-patch", COMMAND), "stuck-after-s": 15},
    )
    fleet.start()
    for name in ("web", "gold"):
        fleet.boot(name, "r0h2", 4, accesses_per_s=20)
    FAILS.touch()
    roll = fleet.roll(soak_s=1)
    emptied = until(lambda: fleet.get(roll).get("failures"), "the failure", 60)[0]["host"]
    until(lambda: fleet.get(roll)["halted"], "the halt", 60)
    FAILS.unlink()
    fleet.post(f"hosts/{emptied}/skip")
    fleet.post(roll + "/resume")
    until(ASKED.exists, "the next canary's patch", 60)
    fleet.post(f"hosts/{emptied}/retry")
    move = fleet.job("migrate", vm="web", destination=emptied)
    assert not within(2, lambda: fleet.get(move)["state"] in ENDED), fleet.story(move)
    MAY_END.touch()
    if not within(120, lambda: fleet.get(move)["state"] in ENDED):
        return f"the move is {fleet.story(move)}, and the roll is {fleet.story(roll)}"
    if fleet.outcome(roll, 120)["state"] != "completed":
        return f"the move has ended, and the roll is {fleet.story(roll)}"


main(check)
