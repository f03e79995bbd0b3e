"""What outages must cost guests that are moved by post-copy, however good the service.

A busy guest reaches a missing page within milliseconds, so it stands still for as long as it is
split and its two agents can't reach each other. A hang doesn't count: a new connection works.
"""

from lab.check.history import History
from lab.check.recovery import overlap_s
from lab.plan.scenario import MIGRATION_TARGETS

_OUTAGES = ("cut", "flap", "switch_reboot", "crash", "pause")


def least_stall_s(plan):
    """The mean, if each outage aimed at a migration catches only that one, and a flap only once."""
    aimed = [f for f in plan.scenario.faults if f.do in _OUTAGES and f.target in MIGRATION_TARGETS]
    return sum(fault.down_s or fault.for_s for fault in aimed) / len(plan.to_move)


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
