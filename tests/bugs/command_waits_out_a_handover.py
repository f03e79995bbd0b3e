"""A virsh command is given on the source while its VM is stopped for a handover, which the destination then refuses.

The command waits for the frozen QEMU, as documented. It runs as soon as that is thawed, which is before Ferry's `cont`
has taken the disks back, and before the domain is defined again.
    resize    `virsh blockresize` ends QEMU, and the VM is lost
    pull      so does `virsh blockpull`, if ferry-qemu lists QEMU's block nodes just as it ends
    snapshot  after an external snapshot the VM writes to an overlay, but its definition names the disk beneath. Its
              next start loses every write since then
    suspend   `virsh suspend` succeeds, and the VM runs
    paused    (with `snapshot`) the VM is suspended first, since libvirt now refuses that command in a running VM's handover
    control   (with any of those) the command is given once the move has been aborted

It is a race, so there are several tries.
"""

from libvirt_rig import *

COMMANDS = {
    "pull": ["blockpull", "vda", "--wait"],
    "resize": ["blockresize", "vda", "64M"],
    "snapshot": ["snapshot-create-as", "--disk-only", "--no-metadata"],
    "suspend": ["suspend"],
}
WHAT, TRIES = sys.argv[1], 4


def set_bridge(host, state):
    with host.on_its_network():
        system.batch("ip", [f"link set tenants {state}"])


def try_once(bed, base, number):
    system.run(
        "qemu-img",
        "create",
        "-f",
        "qcow2",
        "-F",
        "raw",
        "-b",
        base,
        top := STORAGE / f"top{number}",
    )
    vm = bed.create_tiny(nic=True, devices=disk_xml(top, format="qcow2"))
    bed.virsh_shows(vm)
    if "paused" in sys.argv:
        assert vm.virsh("suspend") == ""
        until(lambda: vm.condition().get("suspended"), "Ferry to notice", 60)
    set_bridge(bed.b, "up")
    held = []
    bed.holds.on_hold = held.append
    move = bed.prepare(vm, mode=MODE.upper())
    move.repeat_order()
    until(lambda: held, "the handover", 60)
    set_bridge(bed.b, "down")
    answers = []
    command = lambda: answers.append(vm.virsh(*COMMANDS[WHAT]))
    if "control" not in sys.argv:
        in_background(command)
    time.sleep(1)
    bed.holds.on_hold = lambda one: one.release()
    held[0].release()
    assert result_of(move)[0] == "ABORTED"
    if "control" in sys.argv:
        bed.virsh_shows(vm)
        command()
    until(lambda: answers, "virsh to answer", 60)
    time.sleep(3)

    said = f"in try {number}, virsh {COMMANDS[WHAT][0]} said {answers[0]!r}"
    if ends := [each["reason"] for each in bed.a.ask()["outcomes"] if each["result"] == "DIED"]:
        return f"{said}, and the VM is lost: {ends[0]}"
    if "failed to connect" in (state := vm.virsh("domstate")):
        return f"{said}, and libvirtd has crashed"
    if WHAT == "suspend" and not answers[0] and state != "paused":
        return f"{said}, and the VM is {state}"
    disk_in = lambda *how: vm.virsh("domblklist", *how).split()[-1]
    if disk_in() != disk_in("--inactive"):
        return f"{said}; the VM writes to {disk_in()}, but is defined with {disk_in('--inactive')}"
    vm.virsh("destroy")


def check():
    bed, base = LinuxAgents(hold=["handover"]), system_disk(boot_sector("f4 ebfd"))
    return next(filter(None, (try_once(bed, base, n + 1) for n in range(TRIES))), None)


run(check)
