"""libvirt's XML for the lab's real VMs."""

import os
import time

from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.linux.network import BRIDGE

TYPE = os.environ.get("FERRY_QUALIFY", "qemu")  # `./dev qualify` asks for kvm


def disk_xml(path, target="vda", format="raw", inside=""):
    source = f"<driver name='qemu' type='{format}'/><source file='{path}'/>"
    return f"<disk type='file'>{source}<target dev='{target}'/>{inside}</disk>"


def domain_xml(name, mib, vcpus, boot="", nic=False, disk=None, machine="q35", devices="", more=""):
    """Every copy of the VM appends its serial output to one file among the guests' records."""
    console = GUEST_RECORD_DIR / f"{name}.{time.time_ns()}.console"
    if nic:
        card = "<model type='virtio'/><rom enabled='no'/>"
        devices += f"<interface type='bridge'><source bridge='{BRIDGE}'/>{card}</interface>"
    if disk:
        devices += disk_xml(disk)
    for element, absent in ("<memballoon", "model='none'"), (
        "<controller type='usb'",
        "model='none'",
    ):
        devices += "" if element in devices else f"{element} {absent}/>"
    return f"""<domain type='{TYPE}'>
      <name>{name}</name> <memory unit='MiB'>{mib}</memory> <vcpu>{vcpus}</vcpu>
      <os><type arch='x86_64' machine='{machine}'>hvm</type>{boot}</os>
      <features><acpi/><apic/></features> {more}
      <devices>
        <serial type='file'><source path='{console}' append='on'/></serial>
        <channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
        {devices}
      </devices>
    </domain>"""
