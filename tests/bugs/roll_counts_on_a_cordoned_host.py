"""A roll's rehearsal counts on the room of a cordoned host, which stays closed after its patch. So the roll is accepted, and fails half-way.

Breaks rolls.md: a roll "is refused with a 422 if some guest would fit nowhere".

Scene: of two hosts, one has a guest and the other is cordoned. Both are rolled. With `control` only the first is.

Cause: core/fleet/planner/rehearsal.cc opens every host that it has patched.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, flags={"patch-command": "true"})
    fleet.start()
    fleet.boot("db", "r0h0")
    fleet.post("hosts/r0h1/cordon")
    roll = "roll r0h0 --soak-s 0" if CONTROL else "roll all --soak-s 0"
    rehearsal = fleet.ferry(roll + " --dry-run")
    done = fleet.ferry(roll + " --timeout 30")
    if done.returncode != 4:
        return f"the dry run exited with {rehearsal.returncode}, and the roll said {done.text.strip().splitlines()[-1]!r}"


main(check)
