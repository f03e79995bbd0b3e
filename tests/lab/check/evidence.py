"""Checks an agent's claim that a migration resumed against what the kernel and the guest saw."""

import bisect
import collections
import math

# The agent may log a page just after the kernel showed it.
_LOGGING_S = 0.05
# The kernel is only sampled. Ferry gets the benefit of the doubt between two samples, up to this
# long.
_MOST_DOUBT_S = 2


class Evidence:
    def __init__(self, lines, guest_records):
        # A process can outlive its guest's name, so its own record says whose it is.
        owners = {(record.host, record.pid): record.vm for record in guest_records}
        self._seen = collections.defaultdict(list)  # what -> (by when, not before), in order
        for line in lines:
            span = line["time"], line["since"]
            for host, peer in line.get("received", ()):
                self._seen["received", host, peer].append(span)
            for kind in ("mapped", "gone"):
                for host, _, pid in line.get(kind, ()):
                    self._seen[kind, host, owners.get((host, pid))].append(span)

    def confirm(self, claimed, healed, migration, arrival):
        """Returns the claimed time if the evidence agrees, or else the time of the next
        evidence."""
        if claimed == math.inf:
            return claimed
        earliest = max(healed, claimed - _LOGGING_S)
        vm, (source, destination) = migration.vm, migration.pair
        spans = self._next(earliest, "mapped", destination, vm)
        # Nothing is mapped before the guest starts. Lanes are weaker evidence, since the kernel
        # can't tell those of one migration from those of another between the same two hosts.
        started = arrival.runs[0].start if arrival else math.inf
        spans += [
            s for s in self._next(earliest, "received", destination, source) if s[1] < started
        ]
        for host in migration.pair:
            spans += self._next(migration.in_flight_from, "gone", host, vm)
        # A page that a vCPU had to wait for until the path healed must have crossed it.
        waits = arrival.waits if arrival else []
        spans += [(end, end) for start, end in waits if start <= healed and end >= earliest]
        moments = [
            max(claimed, latest - _MOST_DOUBT_S if not_before <= claimed else latest)
            for latest, not_before in spans
        ]
        return min(moments, default=math.inf)

    def _next(self, time, *what):
        spans = self._seen.get(what, [])
        first = bisect.bisect_left(spans, (time,))
        return spans[first : first + 1]
