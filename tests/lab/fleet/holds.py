"""The lab's end of the agents' hold points (docs/reference/agent.md)."""

import contextlib
import socket
import threading

from tests.lab import sandbox
from tests.lab.records import parse_lines

SOCKET_PATH = sandbox.ROOT / "holds.sock"


class Hold:
    """One migration, waiting at one point."""

    def __init__(self, line, connection):
        self.point = line["point"]
        self.migration = line["migration"]
        self.vm = line["vm"]
        self.source = line["source"]
        self.destination = line["destination"]
        self._connection = connection

    def release(self):
        with contextlib.suppress(OSError):  # the fault may have killed that agent
            self._connection.sendall(f"{self.point} {self.migration}\n".encode())


class HoldServer:
    """Gives each Hold to `on_hold`, which must not block, and must see that it is released."""

    def __init__(self):
        self.on_hold = Hold.release
        self._listener = socket.create_server(str(SOCKET_PATH), family=socket.AF_UNIX, backlog=4096)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            connection, _ = self._listener.accept()
            threading.Thread(target=self._serve, args=[connection], daemon=True).start()

    def _serve(self, connection):
        with connection, contextlib.suppress(OSError):
            for line in parse_lines(connection.makefile("rb")):
                self.on_hold(Hold(line, connection))
