"""An evacuation neither ends nor runs --unmovable-command, since it keeps room for a guest that may not use it.

The only room is in the rack of the large guest's twin, which keep_spread forbids. The small guest could go there.
With `control` the policy keeps the large guest from that room by `hosts` instead.
"""

from fleet import main, shell_script, within
from promise_scenes import CONTROL
from roll_scenes import RolledFleet

from tests.lab import sandbox


def check():
    rule = {"hosts": "name!=r1h1"} if CONTROL else {"keep_spread": True}
    policy = {"name": "db", "selector": "tier=db", "if_unmovable": "command"} | rule
    asked = sandbox.ROOT / "asked"
    flags = {"unmovable-command": shell_script("unmovable", f"echo $1 >>{asked}")}
    fleet = RolledFleet(rules={"policies": [policy]}, host_memory_mib=128, flags=flags)
    fleet.start()
    for name, host in ("db0", "r0h0"), ("db1", "r1h0"):
        fleet.boot(name, host, 96, more={"labels": ["tier=db"], "anti_affinity": "db"})
    for name, host, mib in (
        ("web", "r0h0", 32),
        ("a", "r0h1", 112),
        ("b", "r1h0", 16),
        ("c", "r1h1", 16),
    ):
        fleet.boot(name, host, mib)
    job = fleet.job("evacuate", hosts=["r0h0"], urgent=True)
    if not within(60, lambda: asked.exists() and fleet.processes_on("r0h0") == ["db0"]):
        return f"after 60 s the command has {'' if asked.exists() else 'not '}run, and the urgent job is {fleet.story(job)}"


main(check)
