"""A VM panics between its source's last check and its stop. The move runs it again, so libvirt and Ferry show the dead VM as running.

The moment lasts about 10 ms. To meet it, ferry-qemu and QEMU are run by turns until the first has made the file for the VM's state.
With `watchdog`, its watchdog pauses it instead. Breaks P32. Cause: Vm::hand_over() looks for a crash only before it saves the VM.
"""

import contextlib
import signal
import sys

from libvirt_rig import *

# Writes itself to the third sector, and reads its disk's second sector again and again. Once that is not empty, it reports a panic, and halts.
CODE = "31c0 8ed8 8ec0 b80103 bb007c b90300 ba8000 cd13 b80102 bb007e b90200 ba8000 cd13 803e007e00 74dd ba0505 b001 ee fa f4"
DEVICE, EVENT = "<panic model='isa'/>", b"GUEST_PANICKED"
if "watchdog" in sys.argv:
    CODE = CODE.replace("ba0505 b001", "ba4304 b00f")  # sets it to no time at all
    DEVICE, EVENT = "<watchdog model='ib700' action='pause'/>", b"WATCHDOG"


def freeze(pid):
    os.kill(pid, signal.SIGSTOP)
    states = lambda: [
        task.read_text().rpartition(") ")[2][0] for task in Path(f"/proc/{pid}/task").glob("*/stat")
    ]
    while True:
        with contextlib.suppress(OSError):  # a thread has ended
            if set(states()) <= set("TZX"):
                return
        time.sleep(0.001)


def is_about_to_save(pid):
    return any("ferry-state" in os.readlink(fd) for fd in Path(f"/proc/{pid}/fd").iterdir())


def run_by_turns(ferry, qemu, turn_s):
    """Leaves both frozen. False if the source has given the move up."""
    give_up_at = time.monotonic() + 15
    while True:
        for pid in (qemu, ferry):
            os.kill(pid, signal.SIGCONT)
            time.sleep(turn_s)
            freeze(pid)
        if is_about_to_save(ferry) or time.monotonic() > give_up_at:
            return is_about_to_save(ferry)


def check():
    bed, disk = LinuxAgents(), system_disk(boot_sector(CODE))
    devices, more = disk_xml(disk) + DEVICE, "<on_crash>preserve</on_crash>"
    vm = bed.create_tiny(devices=devices, more=more)
    until(lambda: any(disk.read_bytes()[1024:1536]), "the guest to boot", 120)
    bed.virsh_shows(vm)
    ferry, qemu = vm.pid(bed.a), vm.qemu()

    def has_panicked():
        # The guest's own writes to the next sector can put this byte back, so it is written again.
        with open(disk, "r+b") as file:
            os.pwrite(file.fileno(), b"!", 512)
        return has_unread(ferry, EVENT)  # libvirt waits for its lock to show that

    for turn_s in (
        0.02,
        0.04,
        0.01,
        0.06,
        0.03,
    ):  # a slow machine may not reach the moment within the time for a stop
        move = bed.prepare(vm, mode=MODE.upper())
        freeze(ferry), freeze(qemu)
        move.repeat_order()
        has_met = run_by_turns(ferry, qemu, turn_s)
        os.kill(qemu, signal.SIGCONT)
        if has_met:
            until(has_panicked, "the panic", 120)
        os.kill(ferry, signal.SIGCONT)
        result = result_of(move)[0]
        if has_met:
            break
    assert has_met
    within(30, lambda: vm.virsh("domstate") == "running")
    if (
        not within(3, lambda: "crashed" in vm.condition().get("reason", ""))
        or vm.virsh("domstate") == "running"
    ):
        return f"the VM panicked as it was stopped, and its crash is hidden: the move is {result}, and libvirt has it as {vm.virsh('domstate')}"


run(check)
