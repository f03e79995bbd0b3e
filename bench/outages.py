"""How long guests were split across an outage of the main network, or of an agent.

A busy guest reaches a missing page within milliseconds, so it stands still for as long as it is
split and its two agents can't reach each other. A hang doesn't count: a new connection works.
"""

from tests.lab.check.history import History
from tests.lab.check.recovery import overlap_s

_OUTAGES = ("cut", "flap", "switch_reboot", "crash", "pause")


def mean_outage_s(records):
    """For how long one run's moved guests were split across an outage, on average."""
    history = History(records)
    outages = [fault for fault in history.faults if fault.do in _OUTAGES]
    total_s = sum(
        overlap_s(
            migration.first("committed", "started"),
            migration.first("finished"),
            [(fault.landed, fault.ending) for fault in outages if fault.on_path_of(migration)],
        )
        for migration in history.migrations
        if migration.has("finished")
    )
    return total_s / max(len(history.moved), 1)
