"""A virsh command reaches a source's QEMU after Ferry's last look at the domain, and before that QEMU is made deaf.

    resize    `virsh blockresize` is repeated during a move, to the size that the disk has. One is read after QEMU has
              given its disks up, which ends QEMU, and the VM is lost
    snapshot  ferry-qemu is held up for a second just before it stops the VM, and an external snapshot is taken. The VM
              writes to the overlay, and then runs on its destination on the disk beneath, without those writes
    control   (with either) the commands end, or the snapshot is taken, before the handover is ordered

Cause: Vm::hand_over() checks the domain, saves the VM, and only then keeps libvirt's commands from QEMU.
"""

import contextlib
import signal

from libvirt_rig import *

CONTROL, TRIES = "control" in sys.argv, 3


def resize(bed, number):
    system.run("qemu-img", "create", "-f", "qcow2", disk := STORAGE / f"disk{number}", "16M")
    vm = bed.create_tiny(nic=True, devices=disk_xml(disk, format="qcow2"))
    bed.virsh_shows(vm)
    move = bed.prepare(vm, mode=MODE.upper())
    (commands := STORAGE / "commands").write_text(f"blockresize {vm.name} vda 16M\n" * 5000)
    virsh = subprocess.Popen(
        ["virsh", "--quiet", "--connect", bed.a.libvirt.uri],
        stdin=commands.open(),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(0.5)
    assert virsh.poll() is None
    if CONTROL:
        virsh.kill()
    move.repeat_order()
    result = result_of(move)
    virsh.kill()
    print(result, file=sys.stderr)
    time.sleep(1)
    if vm.virsh("domstate") != "running":
        return (
            f"in try {number}, `virsh blockresize` met the stop, and the VM runs nowhere: {result}"
        )
    vm.virsh("destroy")


def is_about_to_save(pid):
    try:
        fds = f"/proc/{pid}/fd/"
        return any("ferry-state" in os.readlink(fds + fd) for fd in os.listdir(fds))
    except OSError:
        return False


def snapshot(bed, number):
    (disk := STORAGE / f"disk{number}").write_bytes(stamper().ljust(1 << 20, b"\0"))
    vm = bed.create_tiny(nic=True, devices=disk_xml(disk))
    assert is_stamped(disk)
    move, pid = bed.prepare(vm, mode=MODE.upper()), vm.pid(bed.a)
    take = lambda: vm.virsh(
        "snapshot-create-as", "backup", "--disk-only", "--no-metadata", timeout_s=3
    )
    if CONTROL:
        said = take()
        move.repeat_order()
    else:
        in_background(move.repeat_order)
        deadline = time.monotonic() + 10
        while not is_about_to_save(pid) and time.monotonic() < deadline:
            pass
        said = None
        with contextlib.suppress(ProcessLookupError):  # this try came too late
            os.kill(pid, signal.SIGSTOP)
            said = take() if vm.virsh("domstate") == "running" else None
            time.sleep(0.5)
            os.kill(pid, signal.SIGCONT)
    result = result_of(move)
    print(said, result, file=sys.stderr)
    time.sleep(1)
    overlay, used = disk.with_suffix(".backup"), vm.virsh("domblklist").split()[-1]
    if said is not None and "error" not in said and used != str(overlay):
        wrote = stamper()[:16] in overlay.read_bytes()
        return f"the snapshot succeeded (the VM wrote to its overlay: {wrote}), the move is {result}, and the VM runs on {Path(used).name}"
    vm.virsh("destroy")


def check():
    bed, try_once = LinuxAgents(), {"resize": resize, "snapshot": snapshot}[sys.argv[1]]
    return next(filter(None, (try_once(bed, n + 1) for n in range(TRIES))), None)


run(check)
