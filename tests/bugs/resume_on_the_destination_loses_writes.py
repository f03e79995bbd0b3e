"""An operator runs `virsh resume` on the paused copy that a move has prepared. The move completes, and the VM has lost a write to its disk.

The disk is qcow2 on storage whose locks the hosts don't share: here NBD, and likewise RBD, iSCSI or a volume of a SAN.
QEMU's `cont` takes the disks over even while it waits for a migration, and reads qcow2's tables then. The Load does not read them again.
With `control` nobody resumes that copy. A move that is aborted passes. Breaks P97, and "nothing confirmed as saved is lost".
Cause: Vm::load_state() (src/programs/qemu/started/vm.cc) takes back only the start of the vCPUs, and sees an early takeover only by file locks.
"""

from libvirt_rig import *

# At a key, it writes a 1 at 1 GiB of its disk. Then, and at each later key, it reads that back and prints it.
CODE = (
    "31c0 8ed8 8ec0 fb b052 baf803 ee 31c0 cd16 c606008001 b80043 ba8000 be807c cd13"
    "c606008009 b80042 ba8000 be807c cd13 a00080 0430 baf803 ee 31c0 cd16 ebe1"
)
PACKET = "1000 0100 0080 0000 0000200000000000"
SECTOR = boot_sector(bytes.fromhex(CODE).ljust(128, b"\0").hex() + PACKET)


def check():
    bed = LinuxAgents(flags={f"r0h{n}": {"vm-devices": "disk:network"} for n in range(3)})
    volume, socket = STORAGE / "volume", STORAGE / "nbd"
    system.run("qemu-img", "convert", "-O", "qcow2", system_disk(SECTOR), volume)
    system.run("qemu-img", "resize", volume, "2G")
    os.truncate(volume, 16 << 20)
    subprocess.Popen(["qemu-nbd", "-f", "raw", "--persistent", "--shared=8", "-k", socket, volume])
    until(socket.exists, "the storage", 10)
    source = f"<source protocol='nbd'><host transport='unix' socket='{socket}'/></source>"
    disk = (
        f"<disk type='network'><driver name='qemu' type='qcow2'/>{source}<target dev='vda'/></disk>"
    )
    vm = bed.create_tiny(devices=disk)
    until(lambda: vm.console().endswith("R"), "the VM to boot", 60)

    def read_by_the_vm():
        before = vm.console()
        vm.virsh("send-key", "KEY_A")
        return until(lambda: vm.console()[len(before) :], "the VM to read its disk", 30)

    move = bed.prepare(vm, mode=MODE.upper())
    if "control" not in sys.argv:  # it may be refused, or wait
        in_background(lambda: vm.virsh("resume", on=move.destination))
        time.sleep(3)
    assert read_by_the_vm() == "1"
    move.repeat_order()
    result, _ = result_of(move)
    until(lambda: vm.virsh("domstate") == "running", "the VM to run", 60)
    if (read := read_by_the_vm()) != "1":
        return f"the VM wrote 1 to its disk and read it back. Its move is {result}, and it now reads {read}"


run(check)
