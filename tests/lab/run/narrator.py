"""Tells a person how a run is going: a live bar on a terminal, and plain lines anywhere else."""

import sys
import threading
import time

_PLAIN_EVERY_S = 5
_BAR_WIDTH = 30


class Narrator:
    def __init__(self):
        self._on_terminal = sys.stderr.isatty()
        self._lock = threading.Lock()
        self._job_began = None
        self._last_status = ("", 0)

    def job_began(self):
        self._job_began = time.monotonic()
        self._last_status = ("", self._job_began)

    def say(self, text):
        self._write(text, "\n")

    def progress(self, plan, migrations):
        share = migrations.share_arrived(plan.to_move)
        in_flight = migrations.in_flight()
        status = (
            f"{share:4.0%}  {sum(m.has('finished') for m in migrations.all())} moves done,"
            f" {len(in_flight)} in flight, {sum(m.paused for m in in_flight)} paused"
        )
        if self._on_terminal:
            self._write(f"[{'#' * int(share * _BAR_WIDTH):.<{_BAR_WIDTH}}] {status}", "")
        elif status != self._last_status[0]:
            if time.monotonic() > self._last_status[1] + _PLAIN_EVERY_S:
                self._last_status = (status, time.monotonic())
                self.say(status)

    def _write(self, text, ending):
        clock = f"{time.monotonic() - self._job_began:6.1f} s" if self._job_began else ""
        erase = "\r\033[K" if self._on_terminal else ""
        with self._lock:
            print(f"{erase}{clock:8}  {text}", end=ending, file=sys.stderr, flush=True)


class ClientWatch:
    """Tells how the client of a lone real VM is faring."""

    def __init__(self, tenants, observer, say):
        self._observer, self._say = observer, say
        self._lines = []
        tenants.on_requests = lambda _, line: self._lines.append(line)

    def step(self):
        lines, self._lines = self._lines, []
        ((vm, said),) = self._observer.latest.items()
        answers = sum(line["count"] for line in lines)
        longest_ms = max((1e3 * (line["answered"] - line["sent"]) for line in lines), default=0)
        seen = f"{answers} answers, the slowest in {longest_ms:.0f} ms" if lines else "waiting"
        self._say(f"{vm} is {said['state']} on {said['host']}; its client: {seen}")
