"""A roll patches a host in each of its cells while the first canary has only begun its soak.

Breaks P70 and P86; rolls.md: "Of each kind, one host may be unproven at first" and "One cell at a time tries a kind's canary, and the others wait for it".

Scene: three cells, and a pilot roll of one host in each. With `control` the three hosts are in one cell.

Cause: a part is "through" once its last host is DONE, though that host still soaks, and `is_tried_in_other_cell` (jobs/guard.cc) passes over such a part.
"""

from admitted_rig import *


def check():
    patched = sandbox.ROOT / "patched"
    command = shell_script("patch", f"echo $1 >>{patched}")
    fleet = Fleet(racks=3, racks_per_cell=3 if CONTROL else 1, flags={"patch-command": command})
    fleet.start()
    pilots = ["r0h0", "r1h0", "r2h0"]
    for host in pilots:
        fleet.boot(f"on-{host}", host)
    start = time.monotonic()
    fleet.post("jobs", kind="rolling", hosts=pilots, soak_s=600)
    until(patched.exists, "the first patch", 30)
    within(10, lambda: len(patched.read_text().split()) > 1)
    if len(hosts := patched.read_text().split()) > 1:
        return f"with one canary and a soak of 600 s, {hosts} were patched in {time.monotonic() - start:.0f} s"


main(check)
