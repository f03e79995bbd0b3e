"""`ferry` takes an empty value, as from a script's unset variable, as if the flag had not been given.

    to-hosts  `evacuate --to-hosts ''` sends guests to any host
    to        `migrate --to ''` does too
    level     `roll --patch-level ''` patches hosts that have the patch already, and checks no level
    key       `migrate --key ''`, repeated, moves the guest twice
    list      `vms --selector ''` lists every guest, for whatever the script does next

With `control` the flag has its value.
"""

import sys

from admitted_rig import CONTROL
from fleet import Fleet, main, shell_script

from tests.lab import sandbox

FORM = next((word for word in sys.argv[1:] if word != "control"), "to-hosts")


def check():
    runs = sandbox.ROOT / "patched"
    fleet = Fleet(flags={"patch-command": shell_script("patch", f"echo $1 >> {runs}")})
    fleet.start()
    fleet.boot("vm", "r0h0")
    value = lambda text: text if CONTROL else "''"
    if FORM in ("to", "to-hosts"):
        line = f"migrate vm --to {value('r1h0')}"
        line = line if FORM == "to" else f"evacuate r0h0 --to-hosts {value('rack=r1')}"
        code, host = fleet.ferry(line).returncode, fleet.get("vms/vm")["host"]
        return (
            host == "r0h1" and f"`ferry {line}` exited with {code}, and moved the guest to {host}"
        )
    if FORM == "level":
        line = f"roll r1 --soak-s 0 --timeout 60 --patch-level {value('unpatched')}"
        code = fleet.ferry(line).returncode
        return (
            runs.exists()
            and f"`ferry {line}` exited with {code}, and ran the patch command for {runs.read_text().split()}"
        )
    if FORM == "key":
        codes = [fleet.ferry(f"migrate vm --key {value('once')}").returncode for _ in range(2)]
        moves = len(fleet.get("migrations")["items"])
        return (
            moves > 1
            and f"`ferry migrate vm --key ''`, run twice, exited with {codes} and made {moves} moves"
        )
    listed = fleet.ferry(f"vms --selector {value('customer=gone')}")
    return (
        "r0h0" in listed.text
        and f"`ferry vms --selector ''` exited with {listed.returncode}, and listed every guest"
    )


main(lambda: check() or None)
