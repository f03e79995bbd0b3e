"""When each host of a job reached each phase, and what it did while it was being emptied."""

import collections
import math
from dataclasses import dataclass, field

from tests.lab.check.history import History
from tests.lab.check.recovery import Recovery, overlap_s
from tests.lab.records import Records

Span = tuple[float, float]

SENDING = "sending"
WASTED = "sending for a move that was aborted"
PAUSED = "paused by a fault"
PREPARED = "with a move prepared, and not released"
RESERVING = "waiting for a destination to reserve"
UNORDERED = "with no move ordered"
# A moment in which a host's moves do several of these counts for the first.
DOINGS = (SENDING, WASTED, PAUSED, PREPARED, RESERVING, UNORDERED)


class Move:
    def __init__(self, history: History, recovery: Recovery) -> None:
        self.migration = migration = recovery.migration
        self.completed = migration.has("finished")
        self.aborted = any(line.get("result") == "aborted" for line in migration.of("ended"))
        self.data_bytes = history.plan.guests[migration.vm].data_bytes
        self.offered = migration.lines[0]["time"]
        began, self.over = history.flight(migration)
        pauses = sorted(pause[:2] for pause in recovery.pauses())
        copying = _without((began, self.over), pauses)
        self.copying_s = sum(end - start for start, end in copying)
        prepared = min(migration.first("prepared"), began, self.over)
        self.spans = {
            SENDING if self.completed else WASTED: copying,
            PAUSED: pauses,
            PREPARED: [(prepared, min(began, self.over))],
            RESERVING: [(self.offered, prepared)],
        }

    @property
    def mbit(self) -> float:
        return self.data_bytes * 8e-6 / max(self.copying_s, 1e-6)


@dataclass
class Host:
    name: str
    began: float = math.inf  # to be emptied
    empty: float = math.inf
    back: float = math.inf  # from its patch
    moves: list[Move] = field(default_factory=list)

    @property
    def sent_bytes(self) -> int:
        return sum(move.data_bytes for move in self.moves if move.completed)

    def doings_s(self, until: float) -> dict[str, float]:
        """How the time from `began` to `empty` divides, up to a moment."""
        start, end = min(self.began, until), min(self.empty, until)
        spans: list[Span] = []
        seconds: dict[str, float] = {}
        for doing in DOINGS:
            spans += [span for move in self.moves for span in move.spans.get(doing, [])]
            covered_s = end - start if doing == UNORDERED else overlap_s(start, end, spans)
            seconds[doing] = covered_s - sum(seconds.values())
        return seconds


def read(history: History, records: Records) -> list[Host]:
    hosts = {name: Host(name) for name in history.plan.job_hosts}
    for migration in history.migrations:
        if host := hosts.get(migration.source):
            host.moves.append(Move(history, Recovery(history, migration)))
    drains = collections.defaultdict(list)
    for controller in history.plan.topology.controllers:
        for line in records.read_log(controller):
            if (line.get("event"), line.get("state")) == ("host", "draining"):
                drains[line["host"]].append(line["time_ns"] / 1e9)
    for host in hosts.values():
        log = records.read_log(host.name)
        safe = [line["time_ns"] / 1e9 for line in log if line.get("event") == "safe_to_reboot"]
        host.empty = _first_after(history.job_start, safe)
        host.began = min(_first_after(history.job_start, drains[host.name]), host.empty)
    for patch in history.read("patches"):
        if host := hosts.get(patch["host"]):
            host.back = patch["time"]
    return list(hosts.values())


def _first_after(moment: float, times: list[float]) -> float:
    return min((time for time in times if time >= moment), default=math.inf)


def _without(span: Span, holes: list[Span]) -> list[Span]:
    """The holes are in order."""
    start, end = span
    parts = []
    for began, ended in [*holes, (end, end)]:
        if start < min(began, end):
            parts.append((start, min(began, end)))
        start = max(start, ended)
    return parts
