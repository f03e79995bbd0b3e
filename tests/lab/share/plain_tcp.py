"""Measures what plain TCP carries between the machines that guests have moved between.

All machines do so at once when the job has ended, under the same caps and with the guests still
running. So a slow pair of machines can be told from a slow Ferry.
"""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

_PORT = 7498
_STREAMS = 16  # from one machine, to all of its peers together
_PATIENCE_S = 20


def serve(address):
    """Takes in whatever is sent, for as long as the process lives."""
    listener = socket.create_server((address, _PORT), backlog=1024)

    def accept():
        while True:
            threading.Thread(target=_drain, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def measure(own, peers, seconds, records):
    """Records the rate to each peer that can be reached. A machine without peers waits as long,
    since it may be receiving."""
    began = time.monotonic()
    each = max(1, _STREAMS // max(len(peers), 1))
    with ThreadPoolExecutor(each * len(peers) + 1) as pool:
        pool.submit(time.sleep, seconds)
        streams = {
            peer: [pool.submit(_pour, peer, began + seconds) for _ in range(each)] for peer in peers
        }
    for peer, futures in streams.items():
        with contextlib.suppress(OSError):
            sizes, ends = zip(*(future.result() for future in futures))
            mbit = sum(sizes) * 8e-6 / (max(ends) - began)
            records.add("plain_tcp", addresses=[own, peer], mbit=mbit)


def _drain(connection):
    room = bytearray(1 << 20)
    with connection, contextlib.suppress(OSError):
        while connection.recv_into(room):
            pass


def _pour(address, until):
    """Returns how many bytes it sent, and when the peer had read them all."""
    chunk, size = bytes(1 << 16), 0
    with socket.create_connection((address, _PORT), _PATIENCE_S) as connection:
        # Or the slowest stream would go on alone for seconds, with what its socket holds.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2 * len(chunk))
        while not size or time.monotonic() < until:
            connection.sendall(chunk)
            size += len(chunk)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    return size, time.monotonic()
