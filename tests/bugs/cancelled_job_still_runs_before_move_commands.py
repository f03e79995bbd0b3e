"""A job has more moves than the 32 commands that may run at once. It is cancelled, and all of its moves are aborted.

The before-move commands that were queued are started afterwards all the same, and are told that their moves are `queued`.
So guests that nothing will move are drained, or have volumes attached elsewhere. Breaks Q69, and P56 in spirit.
With `control` the job has too few moves for any command to be queued.
"""

from fleet import Fleet, main, shell_script, until, within
from promise_scenes import CONTROL, moves, must_ferry

from tests.lab import sandbox

RUNS, GO = sandbox.ROOT / "runs", sandbox.ROOT / "go"
GUESTS = 8 if CONTROL else 40


def check():
    hook = f"echo $1 $FERRY_STATE >>{RUNS}; until test -e {GO}; do sleep 0.5; done"
    fleet = Fleet(racks=1, flags={"before-move-command": shell_script("before", hook)})
    fleet.start()
    RUNS.touch()
    for number in range(GUESTS):
        fleet.boot(f"vm{number}", "r0h0", mib=2, pattern="idle")
    limits = "--fill --max-per-host 64 --max-per-rack 64"
    job = must_ferry(fleet, f"evacuate r0h0 {limits} --detach").strip()
    runs = lambda: RUNS.read_text().splitlines()
    until(lambda: len(moves(fleet)) == GUESTS, "the moves", 30)
    until(lambda: len(runs()) >= min(GUESTS, 32), "the commands", 30)
    must_ferry(fleet, f"job cancel {job}")
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the job's end", 30)
    assert not moves(fleet, "active=true")
    earlier = len(runs())
    GO.touch()
    if late := within(6, lambda: runs()[earlier:]):
        return f"the job was cancelled and its moves aborted, and then a before-move command began for: {late[0]}"


main(check)
