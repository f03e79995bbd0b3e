"""Follows the agents' logs as they are written."""

import threading
import time
from sys import intern

from tests.lab import system
from tests.lab.records import parse_lines


def stamped(entry, host):
    """A log line, with the host that wrote it and its time in Unix seconds."""
    # An hour of chaos keeps millions of lines, so their strings are interned.
    line = {intern(key): intern(v) if isinstance(v, str) else v for key, v in entry.items()}
    line.update(host=host, time=entry.get("time_ns", 0) / 1e9)
    if line.get("event") == "warming":  # the old name, in versions that the benchmarks also run
        line["event"] = "precopy_started"
    return line


class EventFeed:
    def __init__(self, log_paths):
        self.events = []  # every line so far
        self.listeners = []  # each is called with every new line, on the feed's thread
        self._logs = {}
        self._unfinished = dict.fromkeys(log_paths, b"")
        for host, path in log_paths.items():
            path.touch()
            self._logs[host] = open(path, "rb", buffering=0)
        threading.Thread(target=self._follow, daemon=True).start()

    def find(self, event, since=0, **fields):
        """The lines of that event, from that Unix time on, whose other keys have these values."""
        wanted = (fields | {"event": event}).items()
        return [line for line in self.events if line["time"] >= since and wanted <= line.items()]

    def wait(self, event, timeout_s=30, **fields):
        """The first line that `find` gives, once there is one."""
        what = f"the event '{event}' {fields}"
        return system.wait_until(lambda: self.find(event, **fields), what, timeout_s)[0]

    def _follow(self):
        while True:
            fresh = []
            for host, log in self._logs.items():
                if more := log.read():
                    *lines, self._unfinished[host] = (self._unfinished[host] + more).split(b"\n")
                    fresh += [stamped(e, host) for e in parse_lines(lines) if "event" in e]
            for line in sorted(fresh, key=lambda line: line["time"]):
                self.events.append(line)
                for listener in self.listeners:
                    listener(line)
            time.sleep(max(0.01, len(self._logs) / 4000))
