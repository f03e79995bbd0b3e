"""A guest that has arrived whole is lost, if its new process pauses for 5 s and its source has died unnoticed.

The destination holds every page and the state. It refuses the guest, so as to give it back to a source that it can no
longer reach, and nothing takes that refusal back. `control` pauses the process for only 2 s.
"""

import os
import signal
import time

from admitted_rig import CONTROL, HeldFleet, image_on, pid_of, runs_on, say, state_of
from fleet import main, until, within


PAUSE_S = 2 if CONTROL else 8


def check():
    fleet = HeldFleet(["handover"], racks=1, hosts_per_rack=3, flags={"power-probe": None})
    fleet.start()
    fleet.boot("vm", "r0h0", 16, pattern="zipf", accesses_per_s=100)
    fleet.move("vm", "r0h1", mode="hybrid", whole_handover_ms=5000)
    destination = fleet.hosts["r0h1"]
    os.kill(pid := pid_of(fleet, "r0h1", "vm"), signal.SIGSTOP)
    fleet.release()
    until(
        lambda: int(destination.ask()["migrations"][0]["pages_missing"]) == 0, "it to arrive whole"
    )
    off = fleet.fault("power_off", "r0h0")
    time.sleep(PAUSE_S)
    try:
        os.kill(pid, signal.SIGCONT)
    except ProcessLookupError:
        pass
    runs = lambda: fleet.processes_on("r0h1") and runs_on(fleet, "r0h1", "vm")
    if within(20, runs):
        return None
    say(state_of(fleet, "vm"), image_on(fleet, "r0h1"))
    off.end()
    if within(20, runs):
        return None
    (move,) = fleet.get("migrations?vm=vm")["items"]
    return f"a guest that had arrived whole never started: it is {state_of(fleet, 'vm')}, and its move is {move['state']}"


main(check)
