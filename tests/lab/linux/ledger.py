"""Promise 6 for a real VM: the disk that `loads ledger` writes, checked from outside."""

import errno
import os
import re
import struct
from pathlib import Path

BLOCK = 4096
_ORIGINAL = 1 << 63


def _block(number: int) -> bytes:
    return struct.pack("<Q", number) * (BLOCK // 8)


def make_disk(path: Path, mib: int, data_mib: int) -> Path:
    """A raw disk whose first blocks have data, and whose others are a hole."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "wb") as file:
        file.writelines(_block(_ORIGINAL | place) for place in range((data_mib << 20) // BLOCK))
        file.truncate(mib << 20)
    return path


def lines(console: str) -> list[tuple[int, float]]:
    """For each line, the last write that was confirmed, and the longest wait for one in seconds."""
    found = re.findall(r"^ferry-lab: ledger (\d+) (\d+)\r?\n", console, re.M)
    return [(int(confirmed), int(wait_us) / 1e6) for confirmed, wait_us in found]


def _places_with_data(raw: Path) -> set[int]:
    places: set[int] = set()
    with open(raw, "rb", buffering=0) as file:
        end = 0
        while True:
            try:
                begin = file.seek(end, os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                return places
            end = file.seek(begin, os.SEEK_HOLE)
            places.update(range(begin // BLOCK, -(-end // BLOCK)))


def wrong_blocks(raw: Path, data_mib: int, confirmed: int) -> list[int]:
    """Those that are older than their last confirmed write, or that nobody wrote."""
    blocks = raw.stat().st_size // BLOCK
    place_of = lambda n: (n * 0x9E3779B97F4A7C15 % 2**64 >> 24) % blocks
    last = {place_of(n): n for n in range(1, confirmed + 1)}
    places = {*range((data_mib << 20) // BLOCK), *last, *_places_with_data(raw)}
    wrong = []
    with open(raw, "rb") as file:
        for place in sorted(places):
            data = os.pread(file.fileno(), BLOCK, place * BLOCK)
            n = struct.unpack_from("<Q", data)[0]
            if 0 < n < _ORIGINAL:
                is_right = place_of(n) == place and n >= last.get(place, 0)
            else:
                original = _ORIGINAL | place if place * BLOCK < data_mib << 20 else 0
                is_right = n == original and place not in last
            if not is_right or data != _block(n):
                wrong.append(place)
    return wrong
