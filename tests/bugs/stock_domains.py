"""A rack of libvirt hosts, each with a /var/lib of its own, and domains that plain libvirt starts."""

import time
from pathlib import Path
from typing import Any
from xml.sax.saxutils import escape

from fleet import Fleet, until
from libvirt_rig import boot_sector

from tests.integration.rigs.real_vms import STORAGE

LOCAL = Path("/var/lib/local")
# Enters long mode and halts in the upper half, so that it counts as a booted kernel.
BOOTS = boot_sector(
    "fa31c08ed866c70600100320000066c706f81f0320000066c70600200330000066c70600308300000066b8200000000f"
    "22e066b8001000000f22d866b9800000c00f320d00010f300f01167a7c66b8110000800f22c0ea5b7c080048b8677c00"
    "0080ffffffffe0f4ebfd000000000000000000000000009a20000f006a7c0000"
)


class StockRack(Fleet):
    def __init__(
        self,
        flags: Any = None,
        risks: Any = None,
        mounts: Any = None,
        devices: str = "",
        **shape: Any,
    ) -> None:
        """`mounts` has a folder for each host, which that host sees as LOCAL."""
        usual = {"racks": 1, "hosts_per_rack": 2, "host_memory_mib": 2048, "controllers": 1}
        super().__init__(real_vms=True, flags=flags, **usual | shape)
        STORAGE.mkdir(exist_ok=True)
        self.all = list(self.hosts.values())
        for host in self.all:
            host.flags["vm-folders"] += f",{STORAGE},{LOCAL}"
            if risks:
                host.flags["vm-risks"] = risks
            if devices:
                host.flags["vm-devices"] = devices
            host.local = host.libvirt.folder / LOCAL.relative_to("/")
            host.local.symlink_to(mounts[host.name]) if mounts else host.local.mkdir()
            # The agent must see the same /var/lib as its libvirt.
            own = f'mount --bind {host.local.parent} /var/lib && exec "$@"'
            wrapper = ["unshare", "-m", "sh", "-c", own, "sh"]
            host.command = lambda plain=host.command, wrapper=wrapper: [*wrapper, *plain()]
        self.start()
        for host in self.all:
            described = lambda: self.get(f"hosts/{host.name}").get("hypervisor", "")
            until(lambda: described().startswith("QEMU"), "its libvirt", 60)

    def run_domain(
        self,
        host: Any,
        name: str,
        local: bool = False,
        cache: str = "none",
        mib: int = 32,
        more: str = "",
    ) -> None:
        """Defines and starts a domain with one disk, and waits until its host lists it."""
        file = str(time.time_ns())
        ((host.local if local else STORAGE) / file).write_bytes(BOOTS.ljust(1 << 20, b"\0"))
        self.start_domain(
            host,
            name,
            f"""<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
            <name>{escape(name)}</name><memory unit='MiB'>{mib}</memory><vcpu>1</vcpu>
            <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/><apic/></features>
            <devices><disk type='file'><driver name='qemu' type='raw' cache='{cache}'/>
              <source file='{(LOCAL if local else STORAGE) / file}'/><target dev='vda' bus='virtio'/>
            </disk></devices>{more}</domain>""",
        )

    def start_domain(self, host: Any, name: str, xml: str) -> None:
        (file := STORAGE / f"{time.time_ns()}.xml").write_text(xml)
        said = host.libvirt.virsh("define", file) or host.libvirt.virsh("start", name)
        assert not said, said
        listed = lambda: self.get(f"hosts/{host.name}").get("unknown_domains", [])
        until(lambda: any(one["name"] == name for one in listed()), "its host's census", 60)

    def enrol_all(self) -> None:
        done = self.ferry("enrol all")
        assert done.returncode == 0, done.text

    def await_fit(self, job: str) -> None:
        until(lambda: self.ferry(f"{job} --dry-run").returncode == 0, "a plan that fits", 60)
