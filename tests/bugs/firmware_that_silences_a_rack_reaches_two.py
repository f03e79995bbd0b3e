"""Firmware that silences its whole rack is given to a second rack, though its canary never carried a guest. The roll never halts.

Breaks P70: "No other host is patched until the canary has been patched and has carried guests for the soak time."

Scene: each host that boots the new level floods its switch, so that its rack is cut off. `--stuck-after-s` is 15, in place of five minutes.
With `control` the firmware silences only its own host.

Cause: a rack that is silent with an unpatched host is set aside, and its canary no longer counts (core/fleet/jobs/rack_outages.cc, guard.cc).
"""

import time
from pathlib import Path

from admitted_rig import CONTROL, say
from fleet import SAY_NO_REBOOT, Fleet, main, shell_script, within

from tests.lab import sandbox

RUNS = sandbox.ROOT / "runs"


def check():
    RUNS.touch()
    patch = shell_script(
        "patch", f"echo $1 >>{RUNS}; until test -e {RUNS}.$1; do sleep 0.1; done; {SAY_NO_REBOOT}"
    )
    fleet = Fleet(racks=4, hosts_per_rack=3, flags={"patch-command": patch, "stuck-after-s": 15})
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"on-{host}", host, 4, accesses_per_s=20)
    limits = {"max_hosts_down": 2}  # the default of a roll of 40 hosts
    job = fleet.post(
        "jobs",
        kind="rolling",
        hosts=["all"],
        patch_level="new",
        soak_s=5,
        patch_deadline_s=40,
        **limits,
    )["id"]
    patched = []

    def has_halted():
        for name in RUNS.read_text().split()[len(patched) :]:
            patched.append(name)
            power_on = fleet.hosts[name].power_off()
            fleet.hosts[name].patch_level_file.write_text("new\n")
            time.sleep(1)
            fleet.fault("cut", name) if CONTROL else fleet.fault("switch_reboot", name[:2])
            power_on()
            Path(f"{RUNS}.{name}").touch()
        time.sleep(0.3)
        return fleet.get(f"jobs/{job}")["halted"]

    within(110, has_halted)
    shown = fleet.get(f"jobs/{job}")
    say(shown["state"], shown.get("reason"), shown.get("held"))
    if len(patched) > 1:
        return f"the firmware cut off the rack of {patched[0]}, and the roll gave it to {patched[1:]} too, and is {shown['state']}"


main(check)
