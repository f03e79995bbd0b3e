"""A VM was reverted to a snapshot of another size, and the small ferry-qemu that keeps its reverts is killed. Nothing starts another.

The VM runs on, but `ferry enrol` can never take it back, its RAM counts as free, and its host doubts its libvirt for good.
Breaks P13, Q46 and hypervisor.md's row on `snapshot-revert`. With `control` nothing is killed.
Cause: that keeper's socket is the only sign that a domain which names ferry-emulator has RAM of its own (own_ram::is_allowed).
"""

import os
import signal
from pathlib import Path

from enrolled_rig import new_disk
from libvirt_rig import domain_xml, run, until, within
from small_vms import CONTROL, Rack, one_line


def kill_keeper():
    for process in Path("/proc").glob("[0-9]*"):  # the sandbox's own
        try:
            if (process / "cmdline").read_bytes().startswith(b"ferry-qemu\0keep-reverts\0web\0"):
                os.kill(int(process.name), signal.SIGKILL)
        except OSError:
            pass


def check():
    host = (rack := Rack()).all[0]
    virsh = host.libvirt.virsh

    def await_state(state):
        until(lambda: rack.shown("web")[0] == state, f"it to be {state}", 30)

    def is_listed():
        return rack.get(f"hosts/{host.name}").get("unknown_domains")

    rack.launch(domain_xml("web", 700, 1, devices=new_disk("web", "qcow2")), host)
    assert virsh("snapshot-create-as", "web", "before") + virsh("destroy", "web") == ""
    await_state("shut_down")
    assert virsh("setmaxmem", "web", "64M", "--config") == ""
    done = rack.ferry(f"vm enrol web --host {host.name} --libvirt {host.libvirt.uri}")
    assert done.returncode == 0 and virsh("start", "web") == "", done.text
    await_state("running")
    assert (said := virsh("snapshot-revert", "web", "before")) == "", said
    await_state("shut_down")
    until(is_listed, "its host to list it", 30)
    if not CONTROL:
        kill_keeper()
    within(5, lambda: not is_listed())
    request = {"id": "other", "host": host.name, "memory_mib": 512}
    status = rack.call("POST", "/v1/vms", request)[0]
    done = rack.ferry(f"enrol {host.name}")
    assert virsh("domstate", "web") == "running"
    if status < 300 or rack.shown("web")[0] != "running":
        return (
            f"a VM of 700 MiB runs on a host of 1024, a guest of 512 gets {status}, and "
            f"`ferry enrol` exits with {done.returncode}: {one_line(done.text)[:200]}"
        )


run(check)
