"""Puts this file, run as a program, between a host's agent and its ferry-qemu. So tests can interfere
with a real VM, and the shipped programs need no hook for them."""

import ctypes
import os
import socket
import struct
import sys
import threading
import time
from pathlib import Path

# The first byte of a GuestCommand, and the first two of a GuestStatus.
_RUN, _LOAD, _QUERY = b"\x1a", b"\x22", b"\x32\x00"
_IS_RUNNING, _IS_LOADED = b"\x08\x01", b"\x08\x04"


def meddling_programs(folder, guest_program, how):
    """Agent flags. `how` is one of:

    never_run    the VM is loaded and never runs, but its agent is told that it does
    late_load    a Load waits, once it has made the file `folder/loading`, until that is removed
    bad_state    the state that is loaded names a device that the VM does not have
    old_kernel   the kernel refuses to track writes, as before Linux 6.7
    tapped       the same, and its commands to QEMU wait for the test: see monitor_tap.py
    """
    folder.mkdir()
    (folder / "ferry-guest").symlink_to(guest_program)
    real = Path(guest_program).with_name("ferry-qemu")
    script = f'#!/bin/sh\nexec {sys.executable} {__file__} {how} {folder} {real} "$@"\n'
    (folder / "ferry-qemu").write_text(script)
    (folder / "ferry-qemu").chmod(0o755)
    return {"guest-program": folder / "ferry-guest"}


def _filter(action, call, argument, value):
    """For each such system call whose argument has that value. Returns the filter's listener."""
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    allow, equal = 0x7FFF0000, 4
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    comparison = struct.pack("IIQQ", argument, equal, value, 0)
    seccomp.seccomp_rule_add_array(rules, action, call, 1, comparison)
    assert seccomp.seccomp_load(rules) == 0
    return seccomp.seccomp_notify_fd(rules)


def _refuse_userfaultfd_features():
    einval, ioctl, uffdio_api = 0x50016, 16, 0xC018AA3F
    _filter(einval, ioctl, 1, uffdio_api)


def _give_sends_to(path):
    notify, sendmsg = 0x7FC00000, 46
    listener = _filter(notify, sendmsg, 2, socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)
    with socket.socket(socket.AF_UNIX) as tap:
        tap.connect(path)
        socket.send_fds(tap, [b"."], [listener])
    os.close(listener)


def _relay(agent, inner_path, how, folder, told_to_run):
    with agent, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as guest:
        guest.connect(inner_path)
        while (command := socket.recv_fds(agent, 1 << 16, 8))[0]:
            packet, fds = command[:2]
            if how == "never_run" and packet.startswith(_RUN):
                packet = _QUERY
                told_to_run.set()
            if how == "late_load" and packet.startswith(_LOAD) and not told_to_run.is_set():
                told_to_run.set()
                (folder / "loading").touch()
                while (folder / "loading").exists():
                    time.sleep(0.005)
            if how == "bad_state" and packet.startswith(_LOAD):
                state = os.pread(fds[0], 64 << 20, 0).replace(b"/virtio-net", b"/virtio-not")
                fds = [os.memfd_create("state")]
                os.write(fds[0], state)
            socket.send_fds(guest, [packet], fds)
            status, fds = socket.recv_fds(guest, 1 << 16, 8)[:2]
            if how == "never_run" and told_to_run.is_set():
                status = status.replace(_IS_LOADED, _IS_RUNNING, 1)
            socket.send_fds(agent, [status], fds)


def _stand_between(how, folder):
    """Returns in the parent, with another listener as descriptor 3."""
    inner_path = f"\0meddling-{os.getpid()}"
    inner = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    inner.bind(inner_path)
    inner.listen()
    if os.fork() != 0:
        return os.dup2(inner.fileno(), 3)
    os.closerange(4, 7)
    inner.close()
    outer, once = socket.socket(fileno=3), threading.Event()
    outer.setblocking(True)
    while True:
        arguments = (outer.accept()[0], inner_path, how, folder, once)
        threading.Thread(target=_relay, args=arguments).start()


if __name__ == "__main__":
    how, folder, *command = sys.argv[1:]
    if how == "tapped" and "--vm" in command:
        _give_sends_to(f"{folder}/tap")
    if how in ("old_kernel", "tapped"):
        _refuse_userfaultfd_features()
    elif "--incoming" in command:
        _stand_between(how, Path(folder))
    os.execv(command[0], command)
