"""What plain TCP carries between two machines, to set beside an evacuation (docs/scale.md).

usage: plain_tcp.py receive | plain_tcp.py send IP      The receiver prints Gbit/s.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

PORT, STREAMS, SECONDS = 7498, 16, 15


def drain(connection):
    room, total = bytearray(1 << 20), 0
    while size := connection.recv_into(room):
        total += size
    return total


def receive():
    listener = socket.create_server(("", PORT))
    connections = [listener.accept()[0] for _ in range(STREAMS)]
    began = time.monotonic()
    with ThreadPoolExecutor(STREAMS) as pool:
        total = sum(pool.map(drain, connections))
    print(f"{total * 8e-9 / (time.monotonic() - began):.2f}")


def pour(address):
    chunk, until = bytes(1 << 18), time.monotonic() + SECONDS
    with socket.create_connection((address, PORT)) as connection:
        while time.monotonic() < until:
            connection.sendall(chunk)


def send(address):
    with ThreadPoolExecutor(STREAMS) as pool:
        list(pool.map(pour, [address] * STREAMS))


if __name__ == "__main__":
    {"receive": receive, "send": send}[sys.argv[1]](*sys.argv[2:])
