"""After a restore, the shipped `attach-volumes` stops the pool on the host where the VM runs.

A backup is taken while a move's after-move command runs. The VM moves back, and the backup is restored, so that command is repeated.
With `control` the backup is not restored.
"""

from pathlib import Path

from enrolled_rig import CONTROL
from fleet import Fleet, shell_script, until, within
from libvirt_rig import run, stamper
from small_vms import new_disk

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import sandbox, system
from tests.lab.linux.domain import domain_xml


def check():
    fleet = Fleet(racks=1, real_vms=True)
    (a, b), controller, gate = fleet.hosts.values(), fleet.controllers["c0"], sandbox.ROOT / "gate"
    STORAGE.mkdir(exist_ok=True)
    disk, backup = new_disk("web", stamper()), str(sandbox.ROOT / "backup.db")
    for host in a, b:
        host.flags["vm-folders"] += f",{STORAGE}"
        host.libvirt.load_driver("storage")
        assert host.libvirt.virsh("pool-define-as", "web", "dir", "--target", STORAGE) == ""
    assert a.libvirt.virsh("pool-start", "web") == ""
    example = f"env HOSTS_LIBVIRT='{a.libvirt.uri.replace(a.name, 'HOST')}' {system.REPOSITORY}/deploy/commands/attach-volumes"
    slowly = (
        f'touch {gate}.reached; until test -e {gate}; do sleep 0.1; done; exec {example} after "$@"'
    )
    controller.flags |= {
        "before-move-command": f"{example} before",
        "after-move-command": shell_script("after", slowly),
    }
    fleet.start()
    for host in a, b:
        until(
            lambda: fleet.get(f"hosts/{host.name}").get("hypervisor", "").startswith("QEMU"),
            "libvirt",
            60,
        )
    fleet.post("vms", id="web", host=a.name, domain=domain_xml("web", 32, 1, disk=disk))
    until(lambda: "web" in a.libvirt.domains("--persistent"), "its definition", 60)
    is_attached = lambda host: "web" in host.libvirt.virsh("pool-list")
    assert fleet.ferry(f"migrate web --to {b.name} --detach").returncode == 0
    until(Path(f"{gate}.reached").exists, "the after-move command", 60)
    assert controller.ask_store("backup", backup).returncode == 0
    gate.touch()
    until(lambda: not is_attached(a), "the source to let the pool go", 30)
    assert (
        done := fleet.ferry(f"migrate web --to {a.name} --timeout 40")
    ).returncode == 0, done.text
    until(lambda: is_attached(a) and not is_attached(b), "the pool to follow the VM back", 30)
    if not CONTROL:
        controller.stop_store()
        assert controller.ask_store("recover", "--from", backup).returncode == 0
        controller.boot()
    if within(20 if CONTROL else 100, lambda: not is_attached(a)):
        return f"the VM is {a.libvirt.domains()['web']} on {a.name}, and the example has stopped its pool there"


run(check)
