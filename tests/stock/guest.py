"""A busy KVM guest of the rig, which checks itself, and what a stock host must do for it."""

import re
import time

from tests.lab import system
from tests.lab.linux import image
from tests.lab.linux.client import Client
from tests.stock.rig import STORAGE

MIB = 256
_CUT_S = 15


def until(condition, what):
    return system.wait_until(condition, what, timeout_s=400, every_s=0.5)


class Guest:
    def __init__(self, rig, name, address, loads=("disk", "churn")):
        self.rig, self.name, self.address, self.loads = rig, name, address, loads
        self.disk, self._console = f"{STORAGE}/{name}.qcow2", f"{STORAGE}/{name}.console"
        self.client = None

    def domain(self, vcpus=1, shape="", cpu="", devices="", svm="disable"):
        words = f"address={self.address} loads=disk,churn"
        return f"""<domain type='kvm'>
  <name>{self.name}</name> <memory unit='MiB'>{MIB}</memory> <vcpu>{vcpus}</vcpu>
  <cpu mode='host-model'><feature policy='{svm}' name='svm'/>{cpu}</cpu> {shape}
  <os>
    <type arch='x86_64' machine='q35'>hvm</type> <kernel>{STORAGE}/vmlinuz</kernel> <initrd>{STORAGE}/initrd</initrd>
    <cmdline>console=ttyS0 loglevel=5 mitigations=off {words}</cmdline>
  </os>
  <features><acpi/><apic/></features>
  <devices>
    <disk type='file'><driver name='qemu' type='qcow2' cache='none'/><source file='{self.disk}'/><target dev='vda'/></disk>
    <interface type='bridge'><source bridge='br0'/><model type='virtio'/><driver name='vhost'/><rom enabled='no'/></interface>
    <serial type='file'><source path='{self._console}' append='on'/></serial>
    <channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
    <controller type='usb' model='none'/> {devices}
  </devices>
</domain>"""

    def make_disk(self):
        """It has a backing file, since the NFS server delegates every file that is only read."""
        base = f"{STORAGE}/{self.name}.raw"
        self.rig.shell(
            "c1",
            f"""rm -f {self._console} {base} {self.disk}
            truncate -s 32M {base}; qemu-img create -f qcow2 -F raw -b {base} {self.disk}
            chown libvirt-qemu:libvirt-qemu {base} {self.disk}; chmod 640 {base} {self.disk}""",
        )

    def console(self):
        return self.rig.shell("c1", f"tr -cd '\\n -~' <{self._console}")

    def await_boot(self):
        until(lambda: image.READY in self.console(), "the guest to boot")

    def serve(self):
        self.client = Client(self.address, keys=512, network=self.rig.network)
        self.client.fill()
        self.client.start(per_s=50)

    def check(self):
        """Each of its loads goes on and has found nothing wrong, and nor has its client."""

        def signs():
            assert not image.kernel_bugs(text := self.console()), text
            return [text.count(f"ferry-lab: {load} ") for load in self.loads]

        before = signs()
        until(lambda: all(a < b for a, b in zip(before, signs())), "the guest's loads")
        self.client.stop()
        self.client.read_back()
        assert not self.client.errors, self.client.errors
        assert not image.kernel_bugs(text := self.console()), text
        assert text.count(image.READY) == 1, text
        print(f"Its client has had {len(self.client.requests)} answers, all right", flush=True)
        self.client.start(per_s=50)

    def check_host(self, name):
        """Its QEMU is confined, may open only its own RAM, and that RAM counts as a machine's."""
        rig = self.rig
        uuid = rig.shell(name, f"virsh domuuid {self.name}").strip()
        qemu = f"/proc/$(cat /run/libvirt/qemu/{self.name}.pid)"
        label = rig.shell(name, f"cat {qemu}/attr/apparmor/current")
        assert label.strip() == f"libvirt-{uuid} (enforce)", label
        refusals = rig.shell(name, "dmesg | grep 'DENIED.*ferry' | grep -v another", check=False)
        assert not refusals, refusals
        for owner, is_allowed in ((uuid, True), ("another", False)):
            file = f"/run/ferry/ferry-image.libvirt-{owner}"
            attempt = f"aa-exec -p libvirt-{uuid} qemu-system-x86_64 -readconfig {file}"
            said = rig.shell(name, f"echo '[' >{file}; {attempt}; rm {file}", check=False)
            assert ("Permission denied" not in said) == is_allowed, said
        counts = rig.shell(name, "cat /sys/fs/cgroup/machine.slice/memory.stat")
        assert int(re.search(r"^shmem (\d+)", counts, re.M)[1]) >= MIB << 20, counts

    def evacuate_through_a_cut(self, source, destination, mode, names_mode=True):
        rig = self.rig
        job = rig.start_job("evacuate", source, *(["--mode", mode] if names_mode else []))
        latest = lambda: (rig.ask("migrations", "--job", job) or [{}])[-1]
        until(lambda: latest().get("bytes_done", 0) > 16e6, "pages to flow")
        rig.machines("cut", destination)
        time.sleep(_CUT_S)
        rig.machines("heal", destination)
        print(rig.ferry("job", "watch", job, "--timeout", 400).splitlines()[-1])
        move = latest()
        print({key: move[key] for key in ("state", "mode", "pauses", "stall_s")}, flush=True)
        assert (move["state"], move["mode"]) == ("completed", mode) and move["pauses"] > 0, move
        rig.ferry("host", "safe-to-reboot", source)
        rig.ferry("host", "uncordon", source)

    def delete(self):
        self.client.stop()
        assert not self.client.errors, self.client.errors
        self.rig.ferry("vm", "delete", self.name, "--yes")
        until(lambda: not self.rig.ask("vms"), "the guest to end")
