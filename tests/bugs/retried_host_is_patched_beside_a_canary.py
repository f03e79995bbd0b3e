"""A failed host is retried while it is off. Once it is back, it is patched though the roll's canary has yet to pass. Breaks P70.

Cause: such a host went straight to its patch, and never asked for a canary's place (jobs/patching.cc).
"""

from fleet import main, shell_script, until, within
from roll_scenes import PATCH, RolledFleet

from tests.lab import sandbox

ASKED, MAY_END, WORKS = (sandbox.ROOT / name for name in ("asked", "may-end", "works"))
COMMAND = f"""
echo $1 >>{ASKED}
until test -e {MAY_END}; do sleep 0.05; done
test -e {WORKS} || exit 1
{PATCH}"""


def check():
    flags = {"patch-command": shell_script("held-patch", COMMAND)}
    fleet = RolledFleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    asked = lambda: ASKED.read_text().split() if ASKED.exists() else []
    is_heard = lambda host: fleet.get(f"hosts/{host}")["reachable"]
    roll = fleet.roll(soak_s=3600)
    (first,) = until(asked, "the first canary's patch", 60)
    power_on = fleet.hosts[first].power_off()
    MAY_END.touch()
    until(lambda: fleet.get(roll)["halted"] and not is_heard(first), "the halt", 60)
    WORKS.touch()
    fleet.post(f"hosts/{first}/skip")
    fleet.post(roll + "/resume")
    until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the next canary's soak", 60)
    fleet.post(f"hosts/{first}/retry")
    power_on()
    until(lambda: is_heard(first), "its return", 60)
    if within(8, lambda: asked().count(first) > 1):
        return f"{first} was patched again while the canary {asked()[1]} was soaking"
    fleet.post(roll + "/change", soak_s=1)
    if fleet.outcome(roll, 120)["state"] != "completed":
        return f"the canary's soak is over, and the roll is {fleet.story(roll)}"


main(check)
