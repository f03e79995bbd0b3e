"""The folder in which a run writes down what happened. The checker reads nothing else."""

import json
import threading
import time
from pathlib import Path


def parse_lines(lines):
    """The JSON objects among some lines of a log."""
    for line in lines:
        try:
            entry = json.loads(line)
        except ValueError:
            continue
        if isinstance(entry, dict):
            yield entry


class Records:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.guests_dir = self.folder / "guests"
        self._lock = threading.Lock()
        self._files = {}

    def log_path(self, name):
        (self.folder / "logs").mkdir(parents=True, exist_ok=True)
        return self.folder / "logs" / f"{name}.log"

    def add(self, kind, **fields):
        """Appends a line to KIND.jsonl. `time` is Unix seconds, and now unless it is given."""
        line = json.dumps({"time": time.time()} | fields) + "\n"
        with self._lock:
            if kind not in self._files:
                self._files[kind] = open(self.folder / f"{kind}.jsonl", "a", buffering=1)
            self._files[kind].write(line)

    def read(self, kind):
        return self._read(self.folder / f"{kind}.jsonl")

    def read_log(self, name):
        return self._read(self.folder / "logs" / f"{name}.log")

    @staticmethod
    def _read(path):
        return list(parse_lines(path.read_bytes().splitlines())) if path.exists() else []
