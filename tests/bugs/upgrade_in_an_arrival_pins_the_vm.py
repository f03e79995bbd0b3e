"""A host's package is replaced after an arriving VM's ferry-qemu has started, and before libvirt starts its QEMU.

The move completes, but libvirt's job for the arrival does not end, and every later move is aborted. Breaks P81 and P99.
The host is upgraded from 0.4 or, with `back`, goes back to it. With `control` it gets the same release again.
Cause: that QEMU loads the other release's libferry-qemu.so, and nothing refuses the pair.
"""

import os
import signal
import sys

import packaged
from fleet import ENDED, until
from libvirt_rig import run
from packaged import CONTROL, NEW, Rack
from promise_scenes import must_ferry

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    first, then = (NEW, OLD) if "back" in sys.argv else (OLD, NEW)
    fleet = Rack(then, first)
    destination = fleet.all[1]
    must_ferry(fleet, f"vm create web --domain {fleet.stamping_domain('web')[0]} --host r0h0")
    move = lambda host: fleet.post("jobs", kind="migrate", vm="web", destination=host)["id"]
    ended = lambda job: (now := fleet.get("jobs/" + job))["state"] in ENDED and now
    job = move("r0h1")
    _, _, pid = until(lambda: list(destination.guests()), "its ferry-qemu", 60, 0.002)[0]
    os.kill(pid, signal.SIGSTOP)  # so that the files are replaced before its QEMU starts
    packaged.unpack(destination, first if CONTROL else then)
    os.kill(pid, signal.SIGCONT)
    fleet.install(destination, first if CONTROL else then)
    assert until(lambda: ended(job), "the move", 60)["state"] == "completed"
    job = move("r0h0")
    if (end := until(lambda: ended(job), "the next move", 90))["state"] != "completed":
        return f"the VM arrived, and its next job {end['state']}: {end['reason']}"


run(check)
