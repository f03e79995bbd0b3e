"""A client of the Redis in a real VM. It keeps one TCP connection, and checks every answer."""

import hashlib
import random
import socket
import threading
import time

from tests.lab import system
from tests.lab.linux.image import REDIS_PORT
from tests.lab.linux.network import CLIENTS

VALUE_BYTES = 4000  # with Redis's own header, about a page
_BATCH = 64


def connect(address, port, network=CLIENTS):
    """A connection from the clients' network to a VM's IP/PREFIX."""
    with system.inside(network):
        connection = socket.create_connection((address.partition("/")[0], port), timeout=60)
    connection.settimeout(None)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


class Client:
    def __init__(self, address, keys, seed=0, network=CLIENTS):
        self.errors = []  # wrong answers, lost writes and a broken connection
        self.requests = []  # (sent, answered) in Unix time, for each that start() has made
        self._versions = [0] * keys
        self._random = random.Random(seed)
        self._salt = f"{address}/{seed}"
        self.connect_to(address, network)
        self._lock = threading.Lock()
        self._stopping = threading.Event()
        self._thread = None

    def connect_to(self, address, network=CLIENTS):
        """It expects the same keys there. Not while started."""
        self._connection = connect(address, REDIS_PORT, network)
        self._answers = self._connection.makefile("rb")

    def fill(self):
        for keys in self._batches():
            self._ask(*(("SET", key, self._value(key)) for key in keys))

    def start(self, per_s=500, write_percent=30, draw_key=None):
        """Makes one request after another, with no catching up after a wait."""
        draw_key = draw_key or (lambda: self._random.randrange(len(self._versions)))
        self._stopping.clear()
        self._thread = threading.Thread(
            target=self._run, args=(per_s, write_percent, draw_key), daemon=True
        )
        self._thread.start()

    def stop(self, timeout_s=180):
        self._stopping.set()
        self._thread.join(timeout_s)
        if self._thread.is_alive():
            self.errors.append(f"a request had no answer for {timeout_s} s")

    def longest_wait(self, since, until):
        """In seconds, of the answered requests that were open at some time between the two."""
        waits = (end - sent for sent, end in self.requests if end >= since and sent <= until)
        return max(waits, default=0)

    def read_back(self):
        """Checks every key against the last write that was acknowledged. Not while started."""
        for keys in self._batches():
            for key, value in zip(keys, self._ask(*(("GET", key) for key in keys))):
                self._check(key, value)

    def clock_error_s(self):
        """How far the VM's clock is ahead of ours, by the quickest of a few readings."""
        readings = []
        for _ in range(5):
            with self._lock:
                sent = time.time()
                seconds, microseconds = self._exchange([("TIME",)])[0]
                took = time.time() - sent
            readings.append((took, int(seconds) + int(microseconds) / 1e6 - (sent + took / 2)))
        return min(readings)[1]

    def _run(self, per_s, write_percent, draw_key):
        try:
            while not self._stopping.is_set():
                key, sent = draw_key(), time.time()
                if self._random.random() * 100 < write_percent:
                    self._write(key)
                else:
                    self._check(key, self._ask(("GET", key))[0])
                self.requests.append((sent, answered := time.time()))
                if per_s:
                    time.sleep(max(0, sent + 1 / per_s - answered))
        except OSError as error:
            self.errors.append(f"the connection broke: {error}")

    def _write(self, key):
        """It asks for the old value too, so that a lost write is found before it is covered."""
        old = self._value(key)
        self._versions[key] += 1
        if self._ask(("SET", key, self._value(key), "GET"))[0] != old:
            self.errors.append(f"key {key} was wrong before version {self._versions[key]}")

    def _check(self, key, value):
        if value != self._value(key):
            self.errors.append(f"key {key} is not at version {self._versions[key]}")

    def _value(self, key):
        return hashlib.shake_128(f"{self._salt}/{key}/{self._versions[key]}".encode()).digest(
            VALUE_BYTES
        )

    def _batches(self):
        count = len(self._versions)
        return (range(first, min(first + _BATCH, count)) for first in range(0, count, _BATCH))

    def _ask(self, *commands):
        with self._lock:
            return self._exchange(commands)

    def _exchange(self, commands):
        parts = []
        for command in commands:
            parts.append(b"*%d\r\n" % len(command))
            for word in command:
                word = word if isinstance(word, bytes) else str(word).encode()
                parts.append(b"$%d\r\n%s\r\n" % (len(word), word))
        self._connection.sendall(b"".join(parts))
        return [self._read_answer() for _ in commands]

    def _read_answer(self):
        line = self._answers.readline()
        kind, rest = line[:1], line[1:].strip()
        if kind == b"+":
            return rest
        if kind == b"*" and rest.isdigit():
            return [self._read_answer() for _ in range(int(rest))]
        if kind == b"$" and rest == b"-1":
            return None
        if kind == b"$" and rest.isdigit():
            return self._answers.read(int(rest) + 2)[:-2]
        raise ConnectionError(f"Redis said {line[:80]!r}" if line else "Redis hung up")
