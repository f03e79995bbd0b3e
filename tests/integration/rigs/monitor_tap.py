"""Shows a test each command that ferry-qemu gives a QEMU that it has started.

That monitor is a pair of sockets, in which no relay fits. So the kernel stops each send, by seccomp.
"""

import contextlib
import fcntl
import os
import select
import socket
import struct
import threading

from tests.integration.rigs.real_vms import meddling
from tests.lab import sandbox

_RECEIVE, _ANSWER, _GO_ON = 0xC0502100, 0xC0182101, 1


def _in_background(task, *arguments):
    threading.Thread(target=task, args=arguments, daemon=True).start()


def _pass_on(listener, notice, on_command):
    number, thread, header = struct.unpack_from("QI28xQ", notice)
    try:
        with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "r+b", 0) as memory:
            words = lambda at: struct.unpack("QQ", os.pread(memory.fileno(), 16, at))
            address, size = words(words(header + 16)[0])
            command = os.pread(memory.fileno(), size, address)
            if command.startswith(b'{"execute"') and (other := on_command(command)):
                assert len(other) == size
                os.pwrite(memory.fileno(), other, address)
    finally:
        with contextlib.suppress(FileNotFoundError):  # the sender has ended
            fcntl.ioctl(listener, _ANSWER, bytearray(struct.pack("QqiI", number, 0, 0, _GO_ON)))


def _serve(listener, on_command):
    waiting = select.poll()
    waiting.register(listener, select.POLLIN)
    while waiting.poll()[0][1] & select.POLLIN:
        with contextlib.suppress(FileNotFoundError):
            fcntl.ioctl(listener, _RECEIVE, notice := bytearray(80))
            _in_background(_pass_on, listener, notice, on_command)


def tapped(on_command):
    """Agent flags for a host whose kernel can't track writes. Each command waits for
    on_command(its bytes), which may return another of the same length."""
    flags = meddling("tapped")
    tap = socket.create_server(str(sandbox.ROOT / "tapped/tap"), family=socket.AF_UNIX)

    def accept():
        while True:
            with tap.accept()[0] as process:
                for listener in socket.recv_fds(process, 1, 1)[1]:
                    _in_background(_serve, listener, on_command)

    _in_background(accept)
    return flags
