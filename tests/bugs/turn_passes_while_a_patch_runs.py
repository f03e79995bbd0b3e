"""A cell passes its turn on while the patch command of its last host still runs.

Breaks P71.

Scene: a roll of two cells may have one host down. The first cell's last host is skipped in mid-patch, and its command runs on.
With `deadline` it fails at its deadline instead, within --max-failed-hosts. With `control` the two racks are one cell.
"""

from fleet import main, shell_script, until, within
from promise_scenes import CONTROL, say
from roll_scenes import FORM, RolledFleet

from tests.lab import sandbox


def check():
    runs = sandbox.ROOT / "runs"
    runs.touch()
    patch = shell_script("flash", f"echo $1 >>{runs}; sleep 100")
    fleet = RolledFleet(racks_per_cell=2 if CONTROL else 1, flags={"patch-command": patch})
    fleet.start()
    limits = {"patch_deadline_s": 4, "max_failed_hosts": 1} if FORM == "deadline" else {}
    roll = fleet.roll(["r0h0", "r1h0"], max_hosts_down=1, **limits)
    first = until(lambda: runs.read_text().split(), "the first patch", 30)[0]
    if FORM != "deadline":
        fleet.post(f"hosts/{first}/skip")
    until(lambda: fleet.get(roll).get("failures"), "the roll to give it up", 30)
    if within(8, lambda: len(runs.read_text().split()) > 1):
        return (
            f"the patch commands of {runs.read_text().split()} run at once, with max_hosts_down 1"
        )
    say(fleet.story(roll))


if __name__ == "__main__":
    main(check)
