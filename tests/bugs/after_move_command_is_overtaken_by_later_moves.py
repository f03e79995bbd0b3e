"""With only an after-move command, a guest's next move does not wait for it.

So a command that begins late is told `completed` when the guest is back on that move's source, and would clean up the host that runs it.
Here it is late because the run before it is slow; a controller's crash makes it 70 s late. Breaks Q69.
With `control` there is also a before-move command that does nothing, and the moves wait.
"""

from fleet import Fleet, main, shell_script, until
from promise_scenes import CONTROL

from tests.lab import sandbox

RUNS, GO, END = (sandbox.ROOT / name for name in ("runs", "go", "end"))


def check():
    gate = f"gate={END}; mkdir {sandbox.ROOT}/once && gate={GO}"
    hook = f"echo $FERRY_STATE $FERRY_DESTINATION >>{RUNS}; {gate}; until test -e $gate; do sleep 0.1; done"
    flags = {"after-move-command": shell_script("after", hook)}
    fleet = Fleet(racks=1, flags=flags | ({"before-move-command": "true"} if CONTROL else {}))
    fleet.start()
    fleet.boot("db", "r0h0")
    for _ in range(3):
        if fleet.ferry("migrate db --timeout 10").returncode != 0:
            break
    GO.touch()
    runs = lambda: [line.split() for line in RUNS.read_text().splitlines()]
    state, destination = until(lambda: runs()[1:], "the second command", 30)[0]
    host = fleet.get("vms/db")["host"]
    END.touch()
    if state == "completed" and host != destination:
        return f"a command began with `completed` and the destination {destination}, while db ran on that move's source, {host}"


main(check)
