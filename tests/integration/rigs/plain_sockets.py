"""Plain sockets between the hosts of a testbed that runs no agents."""

import contextlib
import socket
import threading
import time

from tests.lab import sandbox, system
from tests.lab.fleet.testbed import Testbed
from tests.lab.plan.scenario import Fleet
from tests.lab.plan.topology import LANE_PORT, MAIN


def on_testbed(check, **fleet):
    two_racks = Fleet(racks=2, hosts_per_rack=2, host_memory_mib=64, **fleet)
    return sandbox.run(lambda: check(Testbed(two_racks)))


def connect(bed, near, far, timeout_s=2, segment_bytes=1460, network=MAIN):
    """Both ends of a new connection to the lanes' port."""
    address = (bed.topology.addresses(far, network), LANE_PORT)
    with system.inside(far):
        listener = socket.create_server(address)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
    with listener:
        with system.inside(near):
            dialled = socket.create_connection(address, timeout_s)
        return dialled, listener.accept()[0]


def arrives(receiver, timeout_s):
    receiver.settimeout(timeout_s)
    try:
        return receiver.recv(1 << 20)
    except TimeoutError:
        return None


def reaches(bed, near, far, size=1, network=MAIN):
    """Whether one datagram gets through."""
    address = (bed.topology.addresses(far, network), 9)
    with system.inside(far):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
    with receiver, system.inside(near), socket.socket(type=socket.SOCK_DGRAM) as sender:
        receiver.bind(address)
        sender.sendto(bytes(size), address)
        return arrives(receiver, 0.3) is not None


def mbit_between(bed, near, far, seconds=1, **options):
    sender, receiver = connect(bed, near, far, **options)
    receiver.settimeout(5)

    def flood():
        with contextlib.suppress(OSError):
            while True:
                sender.sendall(bytes(1 << 20))

    threading.Thread(target=flood, daemon=True).start()
    began, received, buffer = time.monotonic(), 0, bytearray(1 << 20)
    while time.monotonic() < began + seconds:
        received += receiver.recv_into(buffer)
    receiver.close()
    return received * 8e-6 / (time.monotonic() - began)
