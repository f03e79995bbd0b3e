"""The figures that only a run on many machines has."""

import collections
import math

from tests.lab.check.cores import Cores
from tests.lab.check.figures import spread
from tests.lab.check.recovery import overlap_s

# A side gives a channel up after this much silence at most.
_SILENCE_LIMIT_S = 6


def figures(history, recoveries):
    if not history.on_many_machines:
        return {}
    silences = history.read("silences")
    machines, cores = history.read("addresses")[0]["of_machines"], Cores(history)
    job = history.job_start, history.job_end
    return {
        "emptied_s": spread(_emptied_s(history)),
        "stolen_s": [_stolen_s(cores, machine, *job) for machine in machines],
        "pairs": list(_pairs(history, recoveries, machines, cores)),
        "false_pause_evidence": [
            _evidence(history, recovery.migration, began, ended, silences)
            for recovery in recoveries
            for began, ended, explained in recovery.pauses()
            if not explained
        ],
    }


def _emptied_s(history):
    """For each source, the time from the job's start to the end of its last move."""
    last = collections.defaultdict(float)
    for move in history.migrations:
        if move.has("finished"):
            last[move.pair[0]] = max(last[move.pair[0]], move.first("finished"))
    return [moment - history.job_start for moment in last.values()]


def _stolen_s(cores, machine, start, end):
    """The processor time that a machine's hypervisor kept from it between two moments."""
    return round(cores.used_s(machine, start, end)["stolen"], 1)


def _pairs(history, recoveries, machines, cores):
    """A row for each two machines that guests moved between. Ferry's rate counts only the guests'
    non-zero bytes, over the time in which a move was in flight there and none was paused."""
    indexes = {address: index for index, address in enumerate(machines)}
    plain = {tuple(line["addresses"]): round(line["mbit"]) for line in history.read("plain_tcp")}
    by_ends = collections.defaultdict(list)
    for recovery in recoveries:
        source, destination = (history.addresses[host] for host in recovery.migration.pair)
        if source != destination and recovery.migration.in_flight_from < math.inf:
            by_ends[source, destination].append(recovery)
    for ends in sorted(by_ends, key=lambda ends: [indexes[end] for end in ends]):
        moves = [recovery.migration for recovery in by_ends[ends]]
        flights = [history.flight(move) for move in moves]
        pauses = [pause[:2] for recovery in by_ends[ends] for pause in recovery.pauses()]
        start, end = min(a for a, _ in flights), max(b for _, b in flights)
        sending_s = overlap_s(start, end, flights + pauses) - overlap_s(start, end, pauses)
        size = sum(history.plan.guests[m.vm].data_bytes * m.share_arrived for m in moves)
        yield {
            "machines": [indexes[each] for each in ends],
            "moves": len(moves),
            "finished": sum(move.has("finished") for move in moves),
            "until_s": round(end - history.job_start, 1),
            "ferry_mbit": round(size * 8e-6 / sending_s) if sending_s > 0 else None,
            "plain_tcp_mbit": plain.get(ends),
            "stolen_s": [_stolen_s(cores, each, start, end) for each in ends],
        }


def _evidence(history, migration, began, ended, silences):
    """`path_silent_s` is the longest gap in the lab's own datagrams between the same two machines,
    in either direction, just before the pause. If it is 0, the fault is probably Ferry's."""
    ends = {history.addresses[host] for host in migration.pair}
    gaps = [
        line["time"] - line["began"]
        for line in silences
        if line["began"] < began < line["time"] + _SILENCE_LIMIT_S
        if set(line["addresses"]) == ends
    ]
    return {
        "vm": migration.vm,
        "hosts": list(migration.pair),
        "at_s": round(began - history.job_start, 2),
        "paused_s": round(ended - began, 2),
        "reason": next(l.get("reason") for l in migration.of("paused") if l["time"] == began),
        "path_silent_s": round(max(gaps, default=0), 2),
    }
