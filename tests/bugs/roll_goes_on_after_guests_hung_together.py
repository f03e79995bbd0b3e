"""Two guests hang together on a patched host, and wake again. The roll is held meanwhile, and then goes on by itself.

Scene: they hang while the second of three hosts is in its patch, which ends only after they have woken.
With `one` a single guest hangs, and with `stall` the whole host, agent and all. The roll must then go on.

Breaks P69, a roll halts at guests that stop working on patched hosts. Cause: hangs that overlap count as one, and a host's first is forgiven.
"""

import signal

from admitted_rig import *

RUNS, GATE = sandbox.ROOT / "runs", sandbox.ROOT / "gate"
PATCH = f'echo "$1" >>{RUNS}; [ "$1" = r0h0 ] || until [ -e {GATE} ]; do sleep 0.1; done'


def check():
    flags = {"patch-command": shell_script("patch.sh", PATCH)}
    fleet = Fleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    for number in range(4):
        fleet.boot(f"vm{number}", f"r0h{1 + number % 2}", 8)
    RUNS.touch()
    path = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=1)["id"]
    patched = lambda: RUNS.read_text().split()
    states = lambda: [vm["state"] for vm in fleet.get("vms?host=r0h0")["items"]]
    until(lambda: len(patched()) == 2, "the second patch", 90)
    until(lambda: not fleet.get("migrations?active=true")["items"], "the moves to end", 60)
    guests = [pid for _, _, pid in fleet.hosts["r0h0"].guests()][: 1 if "one" in sys.argv else 2]
    assert states().count("running") >= 2, states()
    wake = fleet.hosts["r0h0"].pause() if "stall" in sys.argv else None
    for guest in guests:
        os.kill(guest, signal.SIGSTOP)
    if wake:
        until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the stall to be seen", 60)
    else:
        until(lambda: states().count("unresponsive") == len(guests), "the hangs to be seen", 60)
    for guest in guests:
        os.kill(guest, signal.SIGCONT)
    if wake:
        wake()
    assert len(patched()) == 2
    GATE.touch()
    has_gone_on = lambda: len(patched()) > 2
    until(lambda: fleet.get(path)["state"] == "halted" or has_gone_on(), "a halt or a patch", 120)
    if wake or len(guests) == 1:
        return None if has_gone_on() else "the roll halted: " + fleet.get(path)["reason"]
    if within(3, has_gone_on):
        return "two guests hung on the canary, and the roll has patched the next host"


main(check)
