"""Measures how far each machine's clock is from the first machine's, as NTP does."""

import bisect
import contextlib
import itertools
import socket
import struct
import threading
import time

_PORT = 7499
_PROBES = 8
_WINDOW_S = 20
_QUESTION, _ANSWER = struct.Struct("<d8x"), struct.Struct("<dd")


def tell_time(address):
    """Answers each probe with the time, for as long as the process lives."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, _PORT))

    def answer():
        while True:
            with contextlib.suppress(OSError, struct.error):
                question, asker = server.recvfrom(_QUESTION.size)
                server.sendto(_ANSWER.pack(*_QUESTION.unpack(question), time.time()), asker)

    threading.Thread(target=answer, daemon=True).start()


def measure(address, records):
    """Records the best of a few probes, if the first machine can be reached."""
    samples = []
    with socket.socket(type=socket.SOCK_DGRAM) as client, contextlib.suppress(OSError):
        client.settimeout(0.5)
        client.connect((address, _PORT))
        for _ in range(_PROBES):
            client.send(_QUESTION.pack(time.time()))
            asked, there = _ANSWER.unpack(client.recv(_ANSWER.size))
            doubt_s = (time.time() - asked) / 2
            samples.append((doubt_s, there - asked - doubt_s))
    if samples:
        doubt_s, behind_s = min(samples)
        records.add("clock", behind_s=behind_s, doubt_s=doubt_s)


class Correction:
    """From one machine's time to the first machine's, by the best sample of each window."""

    def __init__(self, samples):
        windows = itertools.groupby(samples, lambda sample: sample["time"] // _WINDOW_S)
        best = [min(window, key=lambda sample: sample["doubt_s"]) for _, window in windows]
        self._times = [sample["time"] for sample in best]
        self._behind_s = [sample["behind_s"] for sample in best]
        self.doubt_s = max((sample["doubt_s"] for sample in best), default=0)

    def seconds(self, moment):
        return moment + self._behind_at(moment)

    def nanoseconds(self, moment_ns):
        """Corrects a time in nanoseconds. 0 means never, and is left as it is."""
        return moment_ns and moment_ns + round(self._behind_at(moment_ns / 1e9) * 1e9)

    def _behind_at(self, moment):
        after = bisect.bisect(self._times, moment)
        if not 0 < after < len(self._times):
            return self._behind_s[after and -1] if self._times else 0
        (t0, t1), (b0, b1) = (
            self._times[after - 1 : after + 1],
            self._behind_s[after - 1 : after + 1],
        )
        return b0 + (b1 - b0) * (moment - t0) / (t1 - t0)
