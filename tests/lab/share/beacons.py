"""Records when the path from another machine falls silent, without asking Ferry.

Real paths also fail when nobody breaks them. So each machine sends small datagrams to all those with
which it has had a connection, and writes down each gap in those that it receives.
"""

import contextlib
import socket
import threading
import time
from pathlib import Path

PERIOD_S = 0.1
_PORT = 7497
_LEAST_GAP_S = 0.5


class Beacons:
    def __init__(self, addresses, index, records):
        self._others = set(addresses) - {addresses[index]}
        self._own = addresses[index]
        self._records = records
        self._peers = frozenset()
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((self._own, _PORT))
        threading.Thread(target=self._listen, daemon=True).start()

    def find_peers(self):
        rows = Path("/proc/net/tcp").read_text().splitlines()[1:]
        self._peers |= self._others & {_address(row.split()[2]) for row in rows}

    def send(self):
        for peer in self._peers:
            with contextlib.suppress(OSError):
                self._socket.sendto(b"", socket.MSG_DONTWAIT, (peer, _PORT))

    def _listen(self):
        heard = {}
        while True:
            _, (peer, _) = self._socket.recvfrom(1)
            now = time.time()
            if now - heard.get(peer, now) > _LEAST_GAP_S:
                ends = [peer, self._own]
                self._records.add("silences", began=heard[peer], time=now, addresses=ends)
            heard[peer] = now


def _address(field):
    """The kernel prints 10.0.0.1:80 as 0100000A:0050."""
    return socket.inet_ntoa(bytes.fromhex(field.partition(":")[0])[::-1])
