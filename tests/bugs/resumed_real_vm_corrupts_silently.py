"""As resumed_source_corrupts_silently.py, for a domain of libvirt that writes to its memory all the time.

The source's QEMU is frozen from the handover on, so a `cont` through libvirt only waits. But any SIGCONT thaws it.
    (default)  `virsh resume`, such a `cont` and a SIGCONT, while ferry-qemu is hung. The VM must not run, and its move completes
    forced     root tells ferry-qemu itself to run it. It must be stopped again, and its move never completed

Breaks promises 1 and 2.
"""

import hashlib
import signal
import socket

from fleet import *
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents
from tests.lab.fleet.messages import message
from tests.lab.linux import image
from tests.lab.linux.domain import disk_xml

# xor ax,ax; mov ds,ax; again: inc dword [0x9000]; jmp again
COUNTER = bytes.fromhex("31c0 8ed8 66ff060090 ebf9").ljust(510, b"\0") + b"\x55\xaa"


def check():
    bed = LinuxAgents(hold=["postcopy"])
    (disk := STORAGE / "system").write_bytes(COUNTER.ljust(1 << 20, b"\0"))
    # No lock on a writable disk stands in the second copy's way.
    vm = bed.create_tiny(devices=disk_xml(disk, inside="<readonly/>"))
    pid, qemu = vm.pid(bed.a), vm.qemu()
    memory = os.open(f"/proc/{pid}/fd/4", os.O_RDONLY)
    count = lambda: os.pread(memory, 4, 0x9000)

    def runs(seconds):
        before = count()
        return within(seconds, lambda: count() != before)

    until(lambda: runs(0.1) and runs(0.1) and runs(0.1), "the guest to count", 90)
    move = bed.move(vm, mode=MODE.upper())
    bed.reach("postcopy")
    move.wait("started")
    cut = bed.fault("cut", move.path)
    digest = lambda: hashlib.sha256(os.pread(memory, 32 << 20, 0)).digest()
    handed_over = digest()

    if "forced" not in sys.argv:
        os.kill(pid, signal.SIGSTOP)
        in_background(lambda: vm.virsh("resume", on=bed.a))
        in_background(lambda: vm.virsh("qemu-monitor-command", '{"execute": "cont"}', on=bed.a))
        os.kill(qemu, signal.SIGCONT)
        ran = runs(5) or digest() != handed_over
        os.kill(pid, signal.SIGCONT)
        bed.heal(cut)
        bed.release()
        result = move.outcome(bed.b)["result"]
        if ran or result != "COMPLETED":
            return f"the VM ran on its source after the handover: {bool(ran)}; its move is {result}"
        return None

    (path,) = bed.a.run_dir.glob("guests/*/socket")

    def resume():
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
            link.connect(str(path))
            link.send(message("GuestCommand", run={}).SerializeToString())
            link.recv(1 << 16)

    until(lambda: digest() != handed_over or resume(), "the VM to run again", 30)
    stopped = within(15, lambda: not runs(1))
    bed.heal(bed.fault("crash", bed.a.name))
    alarm = within(10, lambda: vm.condition(bed.a).get("trouble") == "NOT_STOPPED")
    bed.heal(cut)
    bed.release()
    results = [move.outcome(host)["result"] for host in (bed.a, bed.b)]
    if not (stopped and alarm and results == ["LOST", "LOST"]):
        return f"the VM ran on its source after the handover; stopped again: {stopped}; alarm: {alarm}; the move is {results}"


image.build()
main(check)
