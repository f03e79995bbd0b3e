"""Reads the record that a guest keeps of itself (docs/reference/guest.md). Times are Unix seconds.
"""

import struct
from dataclasses import dataclass, field
from pathlib import Path

_HEADER = struct.Struct("<8s64s64s7Q")
_SLOT = struct.Struct("<8Q")
_EVENT = struct.Struct("<2I4Q")
_RUN_STARTS, _RUN_STOPS, _WAIT, _LOST_WORK, _DISK_FLUSH = 1, 2, 3, 5, 6


@dataclass
class Run:
    """A period in which the vCPUs were allowed to run. A pause for verification doesn't end one."""

    start: float
    stop: float | None = None  # None: it still runs, or was killed
    last_access: float | None = None


@dataclass
class GuestRecord:
    vm: str
    host: str
    generation: int
    vcpus: int = 1
    pid: int = 0
    created: float = 0
    incoming: bool = False
    events_dropped: int = 0
    runs: list = field(default_factory=list)
    first_steps: list = field(default_factory=list)  # for each vCPU, when it first ran here
    last_steps: list = field(default_factory=list)
    last_access: float = 0
    waits: list = field(default_factory=list)  # (from, to), of any vCPU
    blocked: list = field(default_factory=list)  # (since, page), for each access never finished
    bad_pages: int = 0
    lost_work_s: float = 0  # in faults that needed no page from another host, over all vCPUs
    disk_writes_saved: int = 0  # since the guest's first boot, at this process's last flush

    @property
    def last_sign_of_life(self):
        """The latest moment at which it is known to have run."""
        return max(self.last_access, self.runs[-1].stop or self.runs[-1].start)


def read(path):
    """The GuestRecord in a file, or None if its process died before writing a header."""
    data = Path(path).read_bytes()
    if len(data) < _HEADER.size or not data.startswith(b"FERRYGR1"):
        return None
    _, vm, host, generation, _, vcpus, pid, created_ns, incoming, dropped = _HEADER.unpack_from(
        data
    )
    vm, host = (name.rstrip(b"\0").decode() for name in (vm, host))
    record = GuestRecord(
        vm, host, generation, vcpus, pid, created_ns / 1e9, bool(incoming), dropped
    )
    events_at = _HEADER.size + vcpus * _SLOT.size
    for slot in _SLOT.iter_unpack(data[_HEADER.size : events_at]):
        steps, _, last_access_ns, access_began_ns, access_page, _, _, bad_pages = slot
        record.last_steps.append(steps)
        record.last_access = max(record.last_access, last_access_ns / 1e9)
        record.bad_pages += bad_pages
        if access_began_ns:
            record.blocked.append((access_began_ns / 1e9, access_page))
    whole_events = max(0, len(data) - events_at) // _EVENT.size
    _read_events(record, data[events_at : events_at + whole_events * _EVENT.size])
    return record


def read_all(folder):
    return list(filter(None, map(read, sorted(Path(folder).glob("*.record")))))


def retimed(data, correct_ns):
    """A record's bytes, with each of its times passed through that function."""
    if len(data) < _HEADER.size or not data.startswith(b"FERRYGR1"):
        return data
    result = bytearray(data)

    def correct(layout, offset, *positions):
        fields = list(layout.unpack_from(data, offset))
        for position in positions:
            fields[position] = correct_ns(fields[position])
        layout.pack_into(result, offset, *fields)

    correct(_HEADER, 0, 7)
    events_at = _HEADER.size + _HEADER.unpack_from(data)[5] * _SLOT.size
    for offset in range(_HEADER.size, events_at, _SLOT.size):
        correct(_SLOT, offset, 1, 2, 3)
    for offset in range(events_at, len(data) - _EVENT.size + 1, _EVENT.size):
        is_stop = _EVENT.unpack_from(data, offset)[0] == _RUN_STOPS
        correct(_EVENT, offset, *((2, 4) if is_stop else (2,)))
    return bytes(result)


def _read_events(record, data):
    first_steps = {}
    runs = record.runs
    for kind, vcpu, time_ns, step, a, b in _EVENT.iter_unpack(data):
        if kind == _WAIT:
            record.waits.append((time_ns / 1e9, (time_ns + a) / 1e9))
        elif kind == _LOST_WORK:
            record.lost_work_s += a / 1e9
        elif kind == _DISK_FLUSH:
            record.disk_writes_saved = step
        elif kind == _RUN_STARTS:
            first_steps.setdefault(vcpu, step)
            if not runs or (runs[-1].stop is not None and time_ns / 1e9 >= runs[-1].stop):
                runs.append(Run(time_ns / 1e9))
        elif kind == _RUN_STOPS and runs and not b:
            runs[-1].stop = time_ns / 1e9
            if a:
                runs[-1].last_access = max(runs[-1].last_access or 0, a / 1e9)
    record.first_steps = [first_steps.get(vcpu) for vcpu in range(record.vcpus)]
