"""The table of where a job's time went, as Markdown."""

import collections
import math
import statistics
from collections.abc import Iterable, Iterator, Mapping

from tests.lab.check import figures
from tests.lab.check.cores import Cores
from tests.lab.check.history import History
from tests.lab.records import Records
from tests.lab.timing import hosts, limit
from tests.lab.timing.hosts import Host

Row = tuple[str, ...]

_LAST_HOSTS = 5
_PHASE = (0.5, 0.9, 1)


def markdown(records: Records) -> str:
    history = History(records)
    table = Table(history, hosts.read(history, records))
    columns = ("last hosts", "began, s", "empty, s", "GiB", "aborted", "Mbit/s", "stolen", "why")
    return "\n".join(
        [
            *_lines(("", history.plan.scenario.name), table.rows()),
            "",
            *_lines(columns, table.last_hosts()),
        ]
    )


class Table:
    def __init__(self, history: History, job_hosts: list[Host]) -> None:
        self._history = history
        self._hosts = job_hosts
        self._cores = Cores(history)
        self._moves = [move for host in job_hosts for move in host.moves]
        self._job_s = history.job_end - history.job_start
        nine_tenths = _ranks((host.empty for host in job_hosts), (0.9,))[0]
        self._nine_tenths = min(nine_tenths, history.job_end)

    def rows(self) -> Iterator[Row]:
        yield from self._against_the_limit()
        yield from self._phases()
        yield from self._single_moves()
        yield from self._up_to_nine_tenths()

    def last_hosts(self) -> Iterator[Row]:
        history, usual = self._history, self._usual()
        for host in sorted(self._hosts, key=lambda host: -host.empty)[:_LAST_HOSTS]:
            sending_s = host.doings_s(history.end)[hosts.SENDING]
            used_s = self._cores.used_s(self._machine(host), host.began, host.empty)
            reasons_s = self._delays_s(host, *usual)
            reason = max(reasons_s, key=reasons_s.__getitem__)
            yield (
                host.name,
                self._moments([host.began]),
                self._moments([host.empty]),
                f"{host.sent_bytes / 2**30:.2f}",
                f"{sum(move.aborted for move in host.moves)} of {len(host.moves)}",
                f"{host.sent_bytes * 8e-6 / sending_s:.0f}" if sending_s else "",
                f"{used_s['stolen'] / used_s.total():.0%}" if used_s else "",
                f"{reason}: {reasons_s[reason]:.1f} s",
            )

    def _against_the_limit(self) -> Iterator[Row]:
        ended = self._history.moments["job_end"]["job_ended"]
        yield "the job, s", f"{self._job_s:.1f}" + ("" if ended else ", and not ended")
        least = limit.of(self._history)
        if not least:
            yield "the limit", "unknown, since the links have no cap"
            return
        yield "the limit, s", f"{least.seconds:.1f}: {least.how}"
        yield "the job over the limit", f"{self._job_s / least.seconds:.2f}"
        if least.outage_s > 0:
            ratio = self._job_s / (least.seconds + least.outage_s)
            yield f"the same, with the longest outage of {least.outage_s:.0f} s", f"{ratio:.2f}"

    def _phases(self) -> Iterator[Row]:
        began, empty, back = zip(*((host.began, host.empty, host.back) for host in self._hosts))
        yield "hosts had begun to empty: half, 90%, last, s", self._moments(_ranks(began, _PHASE))
        yield "were empty", self._moments(_ranks(empty, _PHASE))
        if self._history.plan.scenario.job.kind == "rolling":
            yield "were back", self._moments(_ranks(back, _PHASE))
        if (last := max(empty)) < math.inf:
            tail_s = max(0, last - self._nine_tenths)
            share = tail_s / (last - self._history.job_start)
            yield "the tail, from 90% empty to the last", f"{tail_s:.1f} s, {share:.0%}"

    def _single_moves(self) -> Iterator[Row]:
        done = [move for move in self._moves if move.completed]
        aborted = sum(move.aborted for move in self._moves)
        each = len(done) / max(len(self._history.moved), 1)
        yield "moves for each guest; aborted", f"{each:.2f}; {aborted} of {len(self._moves)}"
        if not done:
            return
        median_s, slow_s = _ranks((move.over - move.offered for move in done), (0.5, 0.99))
        yield "one move, s: median, slowest 1%", f"{median_s:.2f}, {slow_s:.2f}"
        median, slow = _ranks((move.mbit for move in done), (0.5, 0.1))
        yield "its Mbit/s while it copies: median, slowest 10%", f"{median:.0f}, {slow:.0f}"
        lost = figures.of_lost_time(self._history)["lost_time_s"]
        yield "a guest's lost time, s: mean, worst", f"{lost['mean']:.3f}, {lost['max']:.3f}"
        copying = sum(move.copying_s for move in self._moves) / self._job_s
        yield "moves copying at once, mean", f"{copying:.1f}"

    def _up_to_nine_tenths(self) -> Iterator[Row]:
        start, end = self._history.job_start, self._nine_tenths
        doings_s: collections.Counter[str] = collections.Counter()
        for host in self._hosts:
            doings_s.update(host.doings_s(end))
        yield "up to the 90%, hosts emptying at once", f"{doings_s.total() / (end - start):.1f}"
        yield "they were", _shares(doings_s)
        used_s: collections.Counter[str] = collections.Counter()
        for machine in set(map(self._machine, self._hosts)):
            used_s.update(self._cores.used_s(machine, start, end))
        yield "their machines' cores", _shares(used_s)

    def _usual(self) -> tuple[float, float, float]:
        """When the median host began, and its bytes; and the bytes that hosts sent in a second."""
        end = self._history.end
        sending_s = sum(host.doings_s(end)[hosts.SENDING] for host in self._hosts)
        return (
            statistics.median(min(host.began, end) for host in self._hosts),
            statistics.median(host.sent_bytes for host in self._hosts),
            max(sum(host.sent_bytes for host in self._hosts), 1) / max(sending_s, 1e-6),
        )

    def _delays_s(self, host: Host, began: float, size: float, rate: float) -> dict[str, float]:
        """How much later than the usual host each cause made it."""
        doings_s = host.doings_s(self._history.end)
        return {
            "a late start": min(host.began, self._history.end) - began,
            "more data": (host.sent_bytes - size) / rate,
            "slower moves": doings_s.pop(hosts.SENDING) - host.sent_bytes / rate,
        } | doings_s

    def _machine(self, host: Host) -> str:
        return self._history.addresses.get(host.name, "")

    def _moments(self, times: Iterable[float]) -> str:
        start = self._history.job_start
        return ", ".join("never" if time == math.inf else f"{time - start:.1f}" for time in times)


def _ranks(values: Iterable[float], shares: Iterable[float]) -> list[float]:
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in shares]


def _shares(seconds: Mapping[str, float]) -> str:
    total = sum(seconds.values())
    parts = [f"{part / total:.0%} {name}" for name, part in seconds.items() if part > total / 200]
    return "; ".join(parts) or "not measured"


def _lines(head: Row, rows: Iterable[Row]) -> Iterator[str]:
    for row in (head, ("---",) * len(head), *rows):
        yield f"| {' | '.join(row)} |"
