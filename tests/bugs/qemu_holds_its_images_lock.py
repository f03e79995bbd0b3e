"""A QEMU that its VM has taken over stops every move that leaves its host, by holding its image's lock.

It writes to its image's descriptor from a buffer whose page never comes, which any QEMU that once arrived by a move can
arrange with the userfaultfd that it keeps. The kernel holds the file's lock meanwhile, and the agent's shared threads wait for
that lock in lseek(2), pwrite(2) and fchmod(2). The script makes the call on copies of all of QEMU's descriptors of the image.

Breaks docs/security.md (a guest can't reach another guest unless it also escapes its sandbox), and promise 4.
"""

import contextlib
import ctypes
import fcntl
import mmap
import select
import struct

from fleet import *
from tests.integration.rigs.real_vms import LinuxAgents
from tests.lab.linux import image

SYS_PIDFD_GETFD, USERFAULTFD_IOC_NEW, UFFDIO_API, UFFDIO_REGISTER = (
    438,
    0xAA00,
    0xC018AA3F,
    0xC020AA00,
)
libc = ctypes.CDLL(None)


def write_from_a_missing_page(descriptor):
    """Returns once the write has blocked or failed."""
    faults = fcntl.ioctl(os.open("/dev/userfaultfd", os.O_RDWR), USERFAULTFD_IOC_NEW, os.O_NONBLOCK)
    fcntl.ioctl(faults, UFFDIO_API, struct.pack("3Q", 0xAA, 0, 0))
    page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(page))
    fcntl.ioctl(faults, UFFDIO_REGISTER, struct.pack("4Q", address, 4096, 1, 0))
    writer = threading.Thread(target=attempt, args=(descriptor, page), daemon=True)
    writer.start()
    until(lambda: not writer.is_alive() or select.select([faults], [], [], 0)[0], "the write", 60)
    return writer.is_alive()


def attempt(descriptor, page):
    with contextlib.suppress(OSError):
        os.pwrite(descriptor, page, 0)


def check():
    bed = LinuxAgents()
    culprit, bystander = bed.create_tiny(), bed.boot(8)
    qemu, its_image = culprit.qemu(), os.stat(f"/proc/{culprit.pid(bed.a)}/fd/4")

    def is_the_image(number):
        with contextlib.suppress(FileNotFoundError):  # QEMU has closed it meanwhile
            return os.path.samestat(os.stat(f"/proc/{qemu}/fd/{number}"), its_image)

    numbers = list(filter(is_the_image, os.listdir(f"/proc/{qemu}/fd")))
    assert numbers
    copies = [libc.syscall(SYS_PIDFD_GETFD, os.pidfd_open(qemu), int(n), 0) for n in numbers]
    assert min(copies) >= 0
    any(map(write_from_a_missing_page, copies))

    bed.move(culprit, mode=MODE.upper())
    move = bed.move(bystander, to=bed.c, mode=MODE.upper())
    if not within(40, lambda: move.lines("finished")):
        return "another guest's move has not finished after 40 s on a perfect network"
    move.completes()


image.build()
main(check)
