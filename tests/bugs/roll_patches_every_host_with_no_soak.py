"""A roll with a soak of 600 s patches one host after another at once, if no guest can be sent to its canary.

Each canary is replaced the moment that it is back, so none is watched for even a second. Here the firmware takes a
host's power 15 s after its patch. One host should be lost, and then the roll should halt. Forms:
  to_hosts  (the default) `ferry roll r0 --to-hosts rack=r1`
  cordoned  the rack is cordoned, and then rolled
With `control` there is no selector or cordon.
Promise: P70, no other host is patched until the canary has soaked.
"""

import sys
import time

from fleet import SAY_NO_REBOOT, Fleet, in_background, main, shell_script, until

from tests.lab import sandbox

FORM = "cordoned" if "cordoned" in sys.argv else "to_hosts"
TRIGGER = "control" not in sys.argv and FORM


def check():
    (runs := sandbox.ROOT / "runs").mkdir()
    flags = {
        "patch-command": shell_script(
            "patch",
            f"touch {runs}/$1; until test -s {runs}/$1; do sleep 0.05; done; {SAY_NO_REBOOT}",
        )
    }
    fleet = Fleet(hosts_per_rack=6, power_probe=True, flags=flags)
    fleet.start()
    for number in range(6):
        fleet.boot(f"vm{number}", f"r0h{number}", mib=8)
    if TRIGGER == "cordoned":
        assert (
            fleet.ferry("host cordon " + " ".join(f"r0h{number}" for number in range(6))).returncode
            == 0
        )
    patched, dead = {}, []

    def firmware(path):
        fleet.reboot(path.name, "new")
        path.write_text("done")
        time.sleep(15)
        fleet.hosts[path.name].power_off()
        dead.append(path.name)

    more = {"destination_selector": "rack=r1"} if TRIGGER == "to_hosts" else {}
    job = fleet.post("jobs", kind="rolling", hosts=["r0"], patch_level="new", soak_s=600, **more)[
        "id"
    ]

    def is_over():
        for path in set(runs.iterdir()) - set(patched):
            patched[path] = time.time()
            in_background(firmware, path)
        return dead and len(dead) == len(patched) and fleet.get(f"jobs/{job}")["state"] != "running"

    until(is_over, "the roll to stop", 100)
    if len(patched) > 1:
        return (
            f"with one canary and a soak of 600 s, {len(patched)} of 6 hosts were patched within "
            f"{max(patched.values()) - min(patched.values()):.0f} s, and the firmware killed them all ({FORM})"
        )


main(check)
