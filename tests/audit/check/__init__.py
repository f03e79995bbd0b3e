"""Each check yields (held, what is wrong if not) for every case that it finds in the record."""

from tests.audit.check import drills, guests, hosts, jobs, listings, moves, rolls

_PARTS = (guests, hosts, jobs, listings, moves, drills, rolls)
CHECKS = [check for part in _PARTS for check in part.CHECKS]
_SHOWN = 4


def judge(record):
    cases, violations = {}, {}
    for check in CHECKS:
        if outcomes := list(check(record)):
            cases[check.__name__] = len(outcomes)
        if broken := [sentence for held, sentence in outcomes if not held]:
            more = [f"and {len(broken) - _SHOWN} more"] if broken[_SHOWN:] else []
            violations[check.__name__] = broken[:_SHOWN] + more
    seen = {
        "requests": len(record.calls),
        "unanswered": sum(call.status in (None, 503) for call in record.calls),
        "commands": len(record.commands),
        "faults": len(record.faults) + len(record.store_freezes),
        "stores lost": len(record.amnesia),
        "jobs": len(record.sightings("jobs")),
        "moves": sum(len(runs) - 1 for runs in record.runs.values() if runs),
        "guests": len(record.runs),
        "lost": len(guests.first_losses(record)),
    }
    setup = {"seed": record.setup.seed, "mode": record.setup.mode}
    return setup | {"ok": not violations, "seen": seen, "cases": cases, "violations": violations}
