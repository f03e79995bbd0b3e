"""Reads the state of each mark in a pool. It is the first field of DiskMark, in two bytes."""

import contextlib
import os

STATES = {1: "ARRIVING", 2: "CURRENT", 3: "LEAVING", 4: "SET_ASIDE"}


def read_marks(pool, seen):
    """{a copy's folder: its state}. A copy that `seen` has as set aside is not read again."""
    for name in os.listdir(pool):
        if "@" in name and seen.get(name) != "SET_ASIDE":
            seen[name] = "NO_MARK"
            with contextlib.suppress(OSError), open(f"{pool}/{name}/mark", "rb") as file:
                head = file.read(2)
                seen[name] = STATES[head[1]] if head[:1] == b"\x08" else "DAMAGED"
    return dict(seen)
