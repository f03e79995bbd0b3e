#!/usr/bin/python3
"""Stands in for ferry-guest: runs the real one behind a proxy that misbehaves when a test says so.

A habit is on for as long as the file HOST.HABIT is in the folder that GUEST_HABITS names.
"""

import contextlib
import os
import random
import select
import signal
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3]))

from tests.integration.rigs.peers import message

LISTENER = 3
LARGE_STATE_BYTES = 8 << 20


class Habit:
    """The test's end of one."""

    def __init__(self, host, name):
        self._path = Path(os.environ["GUEST_HABITS"], f"{host.name}.{name}")
        self._path.touch()

    def was_shown(self):
        return self._path.stat().st_size > 0

    def end(self):
        self._path.unlink()


def shows(habit):
    path = Path(os.environ["GUEST_HABITS"], f"{sys.argv[sys.argv.index('--host') + 1]}.{habit}")
    with contextlib.suppress(FileNotFoundError), open(path, "r+") as file:
        return file.write("shown")
    return False


def enlarged(state):
    padding = random.Random(state).randbytes(LARGE_STATE_BYTES)
    return state + padding


def restored(large):
    state = large[:-LARGE_STATE_BYTES]
    return state if large == enlarged(state) else b"damaged"


class Connection:
    def __init__(self, agent, guest, guest_pid):
        self.agent, self.guest, self.guest_pid = agent, guest, guest_pid

    def ask(self, command):
        self.guest.send(command.SerializeToString())
        packet, fds, _, _ = socket.recv_fds(self.guest, 1 << 16, 8)
        status = message("GuestStatus")
        status.ParseFromString(packet)
        return status, fds

    def answer(self, command, fds):
        kind = command.WhichOneof("command")
        while shows(f"ignores_{kind}"):
            time.sleep(0.05)
        if shows(f"dies_at_{kind}"):
            os.kill(self.guest_pid, signal.SIGKILL)
            raise ConnectionError
        if shows(f"hangs_up_at_{kind}"):
            raise ConnectionError
        if shows(f"refuses_{kind}"):
            status, fds = self.ask(message("GuestCommand", attach={}))
            status.refusal = "it would rather not"
            return status, fds
        if kind == "load" and command.load.state_file_bytes:
            command.load.state = restored(os.pread(fds[0], command.load.state_file_bytes, 0))
        if kind == "load" and shows("garbles_state"):
            command.load.state = b"junk"

        status, fds = self.ask(command)
        if kind == "stop" and shows("has_a_large_state"):
            fds = [os.memfd_create("state")]
            status.state_file_bytes = os.write(fds[0], enlarged(status.state))
            status.ClearField("state")
        if shows("has_a_blocker"):
            status.unmovable = "its sound card can't migrate"
        return status, fds

    def serve(self):
        with self.agent, self.guest, contextlib.suppress(ConnectionError):
            while True:
                packet, passed, _, _ = socket.recv_fds(self.agent, 1 << 16, 8)
                if not packet:
                    return
                command = message("GuestCommand")
                command.ParseFromString(packet)
                status, fds = self.answer(command, passed)
                socket.send_fds(self.agent, [status.SerializeToString()], fds)
                for fd in passed + fds:
                    os.close(fd)


def proxy(address, guest_pid, guest_ended):
    listener = socket.socket(fileno=LISTENER)
    while guest_ended not in select.select([listener, guest_ended], [], [])[0]:
        guest = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        guest.connect(address)
        connection = Connection(listener.accept()[0], guest, guest_pid)
        threading.Thread(target=connection.serve, daemon=True).start()


def main():
    inner = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    inner.bind("")
    inner.listen()
    address, pid, pidfd = inner.getsockname(), os.getpid(), os.pidfd_open(os.getpid())
    if os.fork() == 0:
        inner.close()
        os.closerange(LISTENER + 1, LISTENER + 4)  # the shared files must end with the guest
        proxy(address, pid, pidfd)
        os._exit(0)
    os.dup2(inner.fileno(), LISTENER)
    os.execv(os.environ["HONEST_GUEST"], sys.argv)


if __name__ == "__main__":
    main()
