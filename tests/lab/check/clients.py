"""What the clients of real VMs saw, and what those VMs' kernels logged."""

import collections

from tests.lab.check.figures import spread
from tests.lab.linux import image

# A move may delay a client from just before its first log line until the huge mappings are back.
_BEFORE_S, _AFTER_S = 0.1, 1


def figures(history, recoveries):
    lines = _lines_by_event(history)
    waits_ms = [1e3 * s for s in _calm_waits_s(recoveries, lines["requests"])]
    return {
        "client_wait_ms": spread(waits_ms),
        "client_errors": len(list(_errors(history))),
        "guest_warnings": sum(
            len(image.kernel_trouble(text)) for text in history.consoles.values()
        ),
        "clock_error_s": spread(list(_clock_errors_s(history, lines["filled"]))),
    }


def breaches(history):
    for line in _errors(history):
        yield f"the client of {line['vm']}: {line['error']}"
    for vm, text in history.consoles.items():
        for line in image.kernel_bugs(text)[:3]:
            yield f"{vm} logged: {line.strip()}"


def _lines_by_event(history):
    lines = collections.defaultdict(lambda: collections.defaultdict(list))
    for line in history.clients:
        lines[line["event"]][line["vm"]].append(line)
    return lines


def _calm_waits_s(recoveries, requests):
    """A wait may have begun in the guest's last move, so that move's faults count too."""
    disturbed = collections.defaultdict(list)
    for recovery in recoveries:
        disturbed[recovery.migration.vm] += recovery.disturbed
    for move in (r.migration for r in recoveries if r.migration.has("finished")):
        start, end = move.in_flight_from - _BEFORE_S, move.landed + _AFTER_S
        waits = [(r["sent"], r["answered"]) for r in requests[move.vm]]
        if waits := [
            (sent, answered) for sent, answered in waits if answered >= start and sent <= end
        ]:
            start, end = min(start, waits[0][0]), max(end, waits[-1][1])
            if not any(a < end and start < b for a, b in disturbed[move.vm]):
                yield max(answered - sent for sent, answered in waits)


def _errors(history):
    """A guest that is lost takes its connection with it, but may never give a wrong answer."""
    for line in history.clients:
        if line["event"] == "error":
            if line["vm"] not in history.reported_lost or line["error"].startswith("key "):
                yield line


def _clock_errors_s(history, filled):
    for vm, (first,) in filled.items():
        copy = history.running_copy(vm)
        if copy and "clock_s" in (copy["replay"] or {}):
            yield abs(copy["replay"]["clock_s"] - first["clock_s"])
