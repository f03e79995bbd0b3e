"""The flush of a raw disk fails as an enrolled VM stops for its first move. The move completes, and the guest then reads old data.

The storage is a small NBD server with a write cache for each connection, which NBD allows. It is told to fail flushes.
With `control` no flush fails. With `created` Ferry has started the VM, and with `virsh` libvirt moves it: both keep it on its source.
"""

import socket
import struct
import sys
import threading

from enrolled_rig import CONTROL, boot_plain, create_linux, enrol
from fleet import in_background, until
from libvirt_rig import run
from vm_scenes import say

from tests.integration.rigs.fleet import Fleet as HeldFleet
from tests.integration.rigs.real_vms import STORAGE
from tests.lab.linux import image, libvirt
from tests.lab.linux.network import TenantNetwork


SIZE, stored, flushes_fail, failures = 1 << 20, {}, threading.Event(), []


def serve(link):
    read, cache = link.makefile("rb").read, {}
    link.sendall(b"NBDMAGIC" + struct.pack(">QQI", 0x420281861253, SIZE, 1 | 4) + bytes(124))
    while len(head := read(28)) == 28:
        _, _, kind, handle, at, length = struct.unpack(">IHHQQI", head)
        sectors, data, error = range(at, at + length, 512), b"", 0
        if kind == 0:
            data = b"".join(cache.get(n) or stored.get(n, bytes(512)) for n in sectors)[:length]
        elif kind == 1:
            cache |= {n: read(512) for n in sectors}
        elif kind == 2:
            break
        elif flushes_fail.is_set():
            failures.append(error := 5)
        else:
            stored.update(cache)
            cache.clear()
        link.sendall(struct.pack(">IIQ", 0x67446698, error, handle) + data)
    link.close()


def check():
    fleet = HeldFleet(start=False, hosts_per_rack=2)
    fleet.image, fleet.cards = image.build(), TenantNetwork(fleet.hosts)
    STORAGE.mkdir(exist_ok=True)
    libvirt.set_up(fleet.hosts, fleet.records, [fleet.image, STORAGE])
    for host in fleet.hosts.values():
        host.flags["vm-devices"] = "disk:network"
    fleet.start()
    for name in fleet.hosts:
        until(lambda: fleet.host(name).get("hypervisor", "").startswith("QEMU"), "libvirt", 60)
    server = socket.create_server(str(STORAGE / "nbd"), family=socket.AF_UNIX)
    in_background(lambda: [in_background(serve, link) for link, _ in iter(server.accept, None)])
    source = f"<source protocol='nbd'><host transport='unix' socket='{STORAGE}/nbd'/></source>"
    disk = f"<disk type='network'><driver name='qemu' type='raw' cache='none'/>{source}<target dev='vda'/></disk>"
    if "created" in sys.argv:
        vm = create_linux(fleet, devices=disk)
    else:
        vm = boot_plain(fleet, devices=disk)
        "virsh" in sys.argv or enrol(fleet, vm)
    vm.shell(
        "yes old | head -c 4096 >/tmp/a; dd if=/tmp/a of=/dev/vda bs=4096 oflag=direct conv=fsync"
    )
    vm.shell("yes new | head -c 4096 >/tmp/a; dd if=/tmp/a of=/dev/vda bs=4096 oflag=direct")
    read = lambda: vm.shell("dd if=/dev/vda bs=4096 count=1 iflag=direct status=none | head -n 1")
    assert read() == "new" and stored[0].startswith(b"old")
    if not CONTROL:
        flushes_fail.set()
    if "virsh" in sys.argv:
        result = vm.virsh(
            "migrate", "--live", fleet.b.libvirt.uri, f"tcp://{fleet.b.place.address}"
        )
        vm.host = fleet.a if result else fleet.b
    else:
        fleet.submit({"kind": "migrate", "vm": vm.name, "destination": fleet.b.name})
        ended = until(lambda: [m for m in fleet.moves() if "ended_at" in m], "a move to end", 60)[0]
        fleet.ferry(f"job cancel {fleet.job_id}")
        fleet.await_job(lambda job: "ended_at" in job)
        result, vm.host = ended["state"], fleet.hosts[fleet.vm(vm.name)["host"]]
        say(ended.get("reason"))
    flushes_fail.clear()
    say(result, failures)
    assert CONTROL or failures
    if (now := read()) != "new":
        return f"{len(failures)} flushes failed, and the move is {result}. The guest wrote 'new' and read it back, and now reads '{now}'"


run(check)
