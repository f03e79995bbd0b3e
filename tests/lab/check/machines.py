"""The figures that only a run on many machines has."""

import collections

from tests.lab.check.figures import spread

# A side gives a channel up after this much silence at most.
_SILENCE_LIMIT_S = 6


def figures(history, recoveries):
    if not history.on_many_machines:
        return {}
    silences = history.read("silences")
    addresses = history.read("addresses")[0]["of_hosts"]
    return {
        "emptied_s": spread(_emptied_s(history)),
        "false_pause_evidence": [
            _evidence(history, recovery.migration, began, ended, silences, addresses)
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


def _evidence(history, migration, began, ended, silences, addresses):
    """`path_silent_s` is the longest gap in the lab's own datagrams between the same two machines,
    in either direction, just before the pause. If it is 0, the fault is probably Ferry's."""
    ends = {addresses[host] for host in migration.pair}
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
