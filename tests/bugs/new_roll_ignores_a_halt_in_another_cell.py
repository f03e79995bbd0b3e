"""A roll flashes a host with a patch that has long since halted a roll in another cell.

Breaks P84; rolls.md: "A roll of that level in other cells holds it for as long as that roll is held or has halted for harm."

Scene: a roll in cell0 halts, as its patch fails its canary. Seconds later a roll of that level is submitted for a host of cell1, one host after another.
With `election` such a roll is held already, and the controller restarts. With `control` each roll is booked to start 2 s after its submission.

Cause: `has_news` (jobs/guard.cc) is true from the start for a job of one cell, but `other_rolls_doubt` comes only with the next JobNews, up to 0.5 s later.
"""

from admitted_rig import *


def check():
    flashed = sandbox.ROOT / "flashed"
    command = shell_script("patch", f"echo $1 >>{flashed}; exit 1")
    fleet = Fleet(hosts_per_rack=4, racks_per_cell=1, flags={"patch-command": command})
    fleet.start()
    roll = lambda host, **more: fleet.post(
        "jobs", kind="rolling", hosts=[host], patch_level="bad", **more
    )["id"]
    first = roll("r0h0")
    until(lambda: fleet.get(f"jobs/{first}")["state"] == "halted", "the halt", 30)
    time.sleep(3)
    for attempt in range(3):
        host = f"r1h{attempt % 4}"
        is_booked = CONTROL or "election" in sys.argv
        job = roll(host, **({"not_before": time.time() + 2} if is_booked else {}))
        time.sleep(3 if is_booked else 1.13)
        if "election" in sys.argv:
            fleet.controllers["c0"].restart()
            time.sleep(3)
        if host in flashed.read_text().split():
            return f"at try {attempt + 1}, a roll flashed {host} with the patch that had halted {first}"
        fleet.post(f"jobs/{job}/cancel")
        until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "its end", 30)


main(check)
