"""Other tenants' TCP flows, and a record of how they and the migrations shared the links.

They have a process of their own, so that the lab's threads can't hold them up. Each line of
`cross_traffic.jsonl` covers a stretch, from `since` to `time`, in which one entry of the scenario
had data to send. It gives the `bytes` that this entry's flows delivered and, as [from, to, bytes],
what the `lanes` did, both by the kernel's count.
"""

import collections
import contextlib
import json
import math
import socket
import subprocess
import sys
import threading
import time

from tests.lab import system
from tests.lab.errors import LabError
from tests.lab.network.sockets import Sockets
from tests.lab.plan import Plan
from tests.lab.plan.topology import LANE_PORT, MAIN
from tests.lab.records import Records

_FIRST_PORT = 7700
_STRETCH_S = 0.05
_BLOCK = bytes(1 << 17)
_RETRY_S = 0.1


class CrossTraffic:
    """Runs the flows of the scenario in a folder of records, until it is stopped."""

    def __init__(self, records):
        command = [sys.executable, "-m", __name__, records.folder]
        self._process = subprocess.Popen(
            command, cwd=system.REPOSITORY, stdout=subprocess.PIPE, start_new_session=True
        )
        self._process.stdout.readline()
        self._check()

    def stop(self):
        self._check()
        self._process.kill()
        self._process.wait()

    def _check(self):
        if self._process.poll() is not None:
            raise LabError(f"the cross traffic stopped, with status {self._process.returncode}")


class _Tenant:
    """One entry of `fleet.cross_traffic`. A flow that a fault breaks connects again."""

    def __init__(self, index, entry, topology, records):
        self._index, self._entry, self._topology, self._records = index, entry, topology, records
        self._address = (topology.hosts[entry.to].address, _FIRST_PORT + index)
        self._sending = threading.Event()
        self._own = _Meter(topology, [entry.to], self._address[1])
        self._lanes = _Meter(topology, topology.hosts, LANE_PORT)
        with system.inside(entry.to):
            listener = socket.create_server(self._address)
        _in_background(self._accept, listener)
        for _ in range(entry.flows):
            _in_background(self._send)
        _in_background(self._keep_time)

    def _keep_time(self):
        while True:
            self._own.read(), self._lanes.read()
            since = time.time()
            burst_ends = since + (self._entry.on_s or math.inf)
            self._sending.set()
            while since < burst_ends:
                time.sleep(max(0, min(_STRETCH_S, burst_ends - time.time())))
                now = time.time()
                if now >= burst_ends and self._entry.off_s:
                    self._sending.clear()
                self._record(since, now)
                since = now
            time.sleep(self._entry.off_s or 0)

    def _record(self, since, now):
        own, lanes = self._own.read().total(), self._lanes.read()
        moved = {"bytes": own, "lanes": [[*pair, count] for pair, count in lanes.items()]}
        self._records.add("cross_traffic", index=self._index, since=since, time=now, **moved)

    def _send(self):
        while True:
            with system.inside(self._entry.from_):
                flow = socket.socket()
            flow.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
            # Keep the unsent queue short, or a burst would go on after its end.
            flow.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 4 * len(_BLOCK))
            with flow, contextlib.suppress(OSError):
                flow.connect(self._address)
                while self._sending.wait():
                    flow.sendall(_BLOCK)
            time.sleep(_RETRY_S)

    def _accept(self, listener):
        while True:
            with contextlib.suppress(ConnectionError):
                _in_background(_discard, listener.accept()[0])


class _Meter:
    def __init__(self, topology, hosts, port):
        self._names, self._port = topology.names, port
        self._sockets = {host: Sockets(host) for host in hosts}
        self._before = {}

    def read(self):
        """{(from, to): the bytes received on that port since the last reading}."""
        moved, counts = collections.Counter(), {}
        for host, sockets in self._sockets.items():
            for (peer, socket_id), count in sockets.received(self._port).items():
                counts[socket_id] = count
                name, network = self._names.get(peer, (None, None))
                if network == MAIN:
                    moved[name, host] += count - self._before.get(socket_id, 0)
        self._before = counts
        return +moved


def _discard(flow):
    room = bytearray(1 << 22)
    with flow, contextlib.suppress(OSError):
        while flow.recv_into(room, 0, socket.MSG_TRUNC):
            pass


def _in_background(action, *arguments):
    threading.Thread(target=action, args=arguments, daemon=True).start()


def _main(folder):
    failed = threading.Event()
    threading.excepthook = lambda error: (threading.__excepthook__(error), failed.set())
    records = Records(folder)
    plan = Plan(json.loads(records.folder.joinpath("scenario.json").read_text()))
    for index, entry in enumerate(plan.scenario.fleet.cross_traffic):
        _Tenant(index, entry, plan.topology, records)
    print("ready", flush=True)
    failed.wait()
    return 1


if __name__ == "__main__":
    sys.exit(_main(sys.argv[1]))
