"""After a roll's ceiling is lowered, one cell starts patches although another still has more than its new share down.

Breaks P57 and P71.

Scene: a roll of two cells has two hosts down in each. Its ceiling is lowered from four to three, and a patch ends in the second cell.
With `control` the two racks are one cell.
"""

from fleet import main, shell_script, until, within
from promise_scenes import CONTROL
from roll_scenes import PATCH, RolledFleet

from tests.lab import sandbox


def check():
    (runs := sandbox.ROOT / "runs").mkdir()
    wait = f"touch {runs}/$1; while test -e {runs}/$1; do sleep 0.1; done"
    flags = {"patch-command": shell_script("flash", wait + PATCH)}
    fleet = RolledFleet(hosts_per_rack=4, racks_per_cell=2 if CONTROL else 1, flags=flags)
    fleet.start()
    down = lambda: sorted(path.name for path in runs.iterdir())
    roll = fleet.roll(canary_hosts=0, max_hosts_down=4)
    until(lambda: len(down()) == 4, "four patches", 30)
    fleet.post(roll + "/change", max_hosts_down=3)
    (runs / down()[-1]).unlink()
    until(lambda: fleet.get(roll)["hosts"]["done"], "that patch's end", 30)
    if within(6, lambda: len(down()) > 3):
        return f"under a ceiling of three, a fourth patch was started: {down()}"


if __name__ == "__main__":
    main(check)
