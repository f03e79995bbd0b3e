"""After a restore, a roll that is submitted again takes a host that had failed for a healthy one, and sends it guests.

Breaks P68 and P83.

Scene: a backup is taken, and a roll patches its canary, which fails. The roll halts. The backup is restored, and the roll is submitted again.
- `soak`: the canary passes its health command, and then kills its guest. It stays closed, but the new roll counts it as done, and completes.
- `rebooted`: it also reboots after the restore, and is then in service. `dead`: it loses power in its soak, and is back after the restore.
- `health`, `patch` and `checking` hold: that command fails, or the store is restored while the health command runs.
With `control` the store is kept.

Cause: only cordons and evacuations are dated on their host, and a failure is not. first_phase (core/fleet/jobs/patching.cc) then takes the level for a pass.
"""

import sys
import time

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore, say
from fleet import ENDED, Fleet, main, shell_script, until, within

from tests.lab import sandbox

FORM = next(
    (w for w in ("health", "patch", "checking", "rebooted", "dead") if w in sys.argv), "soak"
)
RUNS = sandbox.ROOT / "runs"


def check():
    RUNS.touch()
    patch = f"echo patch:$1 >>{RUNS}; echo new >{sandbox.ROOT}/$1/patch-level; echo ferry: no reboot is pending"
    health = f"echo health:$1 >>{RUNS}" + {
        "health": "; exit 1",
        "checking": "; sleep 8; exit 1",
    }.get(FORM, "")
    flags = {
        "patch-command": shell_script("patch", patch + "; exit 3" * (FORM == "patch")),
        "health-command": shell_script("health", health),
    }
    fleet = Fleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    for number, host in enumerate(list(fleet.hosts) * 2):
        fleet.boot(f"g{number}", host)
    back_up(fleet)
    roll = lambda: fleet.call(
        "POST", "/v1/jobs", dict(kind="rolling", hosts=["all"], patch_level="new", soak_s=10)
    )
    job = roll()[1]["id"]
    canary = until(RUNS.read_text, "the patch", 60).split()[0][6:]
    host = lambda: fleet.get(f"hosts/{canary}")
    guests = lambda: [
        v["id"]
        for v in fleet.get("vms")["items"]
        if v["host"] == canary and v["state"] == "running"
    ]
    power_on = lambda: None
    if FORM in ("soak", "rebooted", "dead"):
        until(guests, "a guest on the canary", 60)
        time.sleep(2)
        if FORM == "dead":
            power_on = fleet.hosts[canary].power_off()
        else:
            fleet.hosts[canary].kill_guest()
    if FORM == "checking":
        until(lambda: "health" in RUNS.read_text(), "the health command", 60)
    else:
        until(lambda: fleet.get(f"jobs/{job}")["halted"], "the halt", 60)
        time.sleep(4)
    if FORM == "patch":
        fleet.reboot(canary)
    before = host()
    if CONTROL:
        fleet.post(f"jobs/{job}/cancel")
        until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the roll's end", 60)
    else:
        restore(fleet)
    time.sleep(4)
    power_on()
    if FORM == "rebooted":
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
        time.sleep(3)
        fleet.reboot(canary)
        time.sleep(3)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    time.sleep(3)
    say("after:", host()["state"], host().get("reason"))
    RUNS.write_text("")
    status, again = roll()
    if status >= 300:
        return say("refused:", again)
    shown = lambda: fleet.get(f"jobs/{again['id']}")
    within(60, lambda: guests() or shown()["halted"] or shown()["state"] in ENDED)
    say(
        "end:",
        host()["state"],
        host().get("reason"),
        RUNS.read_text().split(),
        shown()["state"],
        shown().get("reason"),
        shown()["hosts"],
    )
    if guests() and canary not in RUNS.read_text():
        return f"{canary} had failed ({before.get('reason')}), but after a restore the roll sent it {guests()} with no patch and no health command"
    if shown()["state"] == "completed" and canary not in RUNS.read_text() + shown().get(
        "reason", ""
    ):
        return f"{canary} had failed ({before.get('reason')}), but after a restore the roll completed with it as patched"


main(check)
