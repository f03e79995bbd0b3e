"""A UEFI VM's move completes while its variables are only in the destination's page cache.

The destination's folder of variables is put on a real disk, and the kernel is asked for the file's dirty pages. No power is cut.
With `control` the VM is suspended after its move, which has QEMU flush that file.
"""

import ctypes
import os
import struct
import tempfile
import time

from enrolled_rig import CONTROL
from fleet import MODE, until, within
from libvirt_rig import run
from small_vms import UEFI

from tests.integration.rigs.real_vms import LinuxAgents
from tests.lab.linux import libvirt


def dirty_pages(path):
    cachestat, whole, answer = 451, ctypes.create_string_buffer(16), ctypes.create_string_buffer(40)
    with open(path, "rb") as file:
        assert ctypes.CDLL(None).syscall(cachestat, file.fileno(), whole, answer, 0) == 0
    return struct.unpack("5Q", answer.raw)[1]


def check():
    bed = LinuxAgents()
    folder_on = lambda host: host.libvirt.folder / "var/lib/libvirt/qemu/nvram"
    libvirt._bind(on_a_disk, folder_on(bed.b))
    bed.b.libvirt.kill()
    bed.b.libvirt.start()
    vm = bed.create_tiny(mib=128, boot=UEFI.format(""))
    bed.virsh_shows(vm)
    file_on = lambda host: folder_on(host) / f"{vm.name}_VARS.fd"
    has_order = lambda host: "BootOrder".encode("utf-16-le") in file_on(host).read_bytes()
    until(lambda: has_order(bed.a) and "Shell>" in vm.console(), "its firmware to settle", 120)
    move = bed.prepare(vm, mode=MODE.upper())
    assert not has_order(bed.b) and not dirty_pages(file_on(bed.b))
    move.repeat_order()
    move.completes()
    bed.virsh_shows(vm)
    if CONTROL:
        vm.virsh("suspend")
    assert has_order(bed.b)
    if dirty := dirty_pages(file_on(bed.b)):
        began = time.time()
        within(45, lambda: not dirty_pages(file_on(bed.b)))
        lasted, is_kept = time.time() - began, file_on(bed.a).exists()
        return f"{dirty} pages of the UEFI variables stayed dirty for {lasted:.0f} s after the move (the source keeps its file: {is_kept})"


with tempfile.TemporaryDirectory(dir="build") as on_a_disk:
    on_a_disk = os.path.abspath(on_a_disk)
    run(check)
