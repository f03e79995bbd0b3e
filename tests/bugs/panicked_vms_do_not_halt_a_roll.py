"""A patch makes every real VM that lands on it panic. QEMU says so, and the roll completes with no guest lost or sick.

Each VM has a <panic> device, through which Linux and Windows tell of a panic. ferry-qemu ignores QEMU's GUEST_PANICKED event.
With <on_crash>preserve</on_crash> libvirt shows the VM as crashed, and Ferry as running, "suspended through libvirt".
With `control` the patch is harmless. With `destroy` libvirt ends the VM, which does halt the roll.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR

CONTROL = "control" in sys.argv
ON_CRASH = "destroy" if "destroy" in sys.argv else "preserve"
# Reads its disk's second sector again and again. Once that is not empty, it reports a panic, and halts.
PANICS = boot_sector(
    "31c0 8ed8 8ec0 fb f4 b80102 bb007e b90200 ba8000 cd13 803e007e00 74e9 ba0505 b001 ee fa f4"
)


def check():
    flags = {"patch-command": "true", "stuck-after-s": 15}  # then a hold becomes a halt
    fleet = Fleet(racks=1, hosts_per_rack=3, real_vms=True, flags=flags)
    fleet.start()
    for host in fleet.hosts:
        name = "on-" + host
        (disk := GUEST_RECORD_DIR / name).write_bytes(PANICS.ljust(1 << 20, b"\0"))
        devices, more = disk_xml(disk) + "<panic model='isa'/>", f"<on_crash>{ON_CRASH}</on_crash>"
        fleet.post(
            "vms", id=name, host=host, domain=domain_xml(name, 32, 1, devices=devices, more=more)
        )
    guests = lambda: fleet.get("vms")["items"]
    until(lambda: all(vm["state"] == "running" for vm in guests()), "the VMs to run", 90)
    time.sleep(3)

    roll, struck = fleet.ferry("roll all --soak-s 8 --timeout 120", wait=False), set()
    while roll.poll() is None:
        patched = {host["id"] for host in fleet.get("hosts")["items"] if host["patched"]}
        for vm in guests():
            if vm["host"] in patched and vm["state"] == "running" and not CONTROL:
                struck.add(vm["id"])
                with open(GUEST_RECORD_DIR / vm["id"], "r+b") as disk:
                    os.pwrite(disk.fileno(), b"!", 512)
        time.sleep(0.2)
    text = roll.communicate()[0]
    assert roll.returncode in (0, 1) and bool(struck) != CONTROL, text
    if CONTROL:
        assert roll.returncode == 0 and all(vm["state"] == "running" for vm in guests()), text
    elif roll.returncode == 1:
        assert {vm["state"] for vm in guests() if vm["id"] in struck} == {"unresponsive"}, text
    else:
        by_libvirt = [
            state for host in fleet.hosts.values() for state in host.libvirt.domains().values()
        ]
        assert "running" not in by_libvirt or len(struck) < len(by_libvirt), by_libvirt
        shown = {
            f"{vm['state']} ({vm.get('reason', 'no reason')})"
            for vm in guests()
            if vm["id"] in struck
        }
        return (
            f"{len(struck)} of 3 VMs panicked on the patch (libvirt: {by_libvirt}), and the roll exited with 0. "
            f"Ferry shows them as {sorted(shown)}. {fleet.concerns().splitlines()[-1]}"
        )


run(check)
