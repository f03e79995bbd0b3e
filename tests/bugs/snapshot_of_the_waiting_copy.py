"""An operator takes an external snapshot, into a file that exists, of the paused copy that a move has prepared. It succeeds, and so does the move.
The VM then writes to that file, but its definition names the old disk. So at its next start it has lost every write since the move.

The disk is a network disk. With a file the move is aborted. With `control` the snapshot is taken after the move, and the definition follows it.
Breaks P97. Cause: Vm::load_state() (src/programs/qemu/started/vm.cc) does not compare the copy's drives with those that it started with, as hand_over() does on a source.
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

    overlay = STORAGE / "overlay"
    system.run("qemu-img", "create", "-f", "qcow2", overlay, "2G")
    options = "--disk-only", "--no-metadata", "--reuse-external", "--diskspec"
    snapshot = lambda host: vm.virsh("snapshot-create-as", *options, f"vda,file={overlay}", on=host)
    move = bed.prepare(vm, mode=MODE.upper())
    if "control" not in sys.argv:  # it may be refused
        snapshot(move.destination)
    move.repeat_order()
    result, _ = result_of(move)
    bed.virsh_shows(vm)
    if "control" in sys.argv:
        assert snapshot(vm.host) == ""
    assert read_by_the_vm() == "1"
    live, defined = (vm.virsh("domblklist", *how).split()[-1] for how in ((), ("--inactive",)))
    if live != defined:
        return (
            f"the move is {result}, and the VM writes to {live}, which its definition does not name"
        )


run(check)
