"""A VM that was enrolled as it ran is split, and its old QEMU is killed. A wrong declaration of its destination's death then destroys its RAM.

With `later` that declaration has been retracted before the QEMU is killed.
Breaks P48 and P92. With `control` nobody declares anything. With `ordinary` Ferry has started the VM, which then survives it all.
Cause: ram_keeper::serve ends in the phase kKept, which Source::reopen can undo.
"""

import os
import signal
import sys
import time

from enrolled_rig import CONTROL, boot_plain, create_linux, enrol, qemu_of, real_fleet
from libvirt_rig import run, until, within


def check():
    fleet = real_fleet(hold=["half"])
    vm = create_linux(fleet) if "ordinary" in sys.argv else enrol(fleet, boot_plain(fleet))
    qemu, state = qemu_of(vm), lambda: fleet.vm("web")["state"]
    move = {"kind": "migrate", "vm": "web", "destination": fleet.b.name, "mode": "postcopy"}
    fleet.submit(move | {"bandwidth_mbit": 100})
    fleet.reach("half")
    if "later" not in sys.argv:
        os.kill(qemu, signal.SIGKILL)
    wake = fleet.b.pause()
    until(lambda: not fleet.host(fleet.b.name)["reachable"], "its silence", 30)
    if not CONTROL:
        fleet.must(f"host declare-dead {fleet.b.name} --yes")
        until(lambda: state() == "lost", "the loss", 30)
        until(lambda: not fleet.a.ask().get("migrations"), "the source to hear of it", 30)
        time.sleep(1)
    wake()
    if "later" in sys.argv:
        until(lambda: state() == "migrating" and fleet.a.ask()["migrations"], "the retraction", 30)
        time.sleep(1)
        os.kill(qemu, signal.SIGKILL)
    fleet.release()
    if not within(20, lambda: state() == "running"):
        return f"both hosts live, and the VM is {state()}: {fleet.vm('web').get('reason')}"


run(check)
