"""The report on one run."""

from tests.lab.check import clients, conduct, figures, losses, machines, sharing
from tests.lab.check.history import History
from tests.lab.check.promises import promises_for
from tests.lab.check.recovery import Recovery
from tests.lab.errors import LabError


def require_known_paths(expect):
    for path in sorted({*expect.at_most, *expect.at_least} - figures.PATHS):
        raise LabError(f"scenario.expect: the report has no figure '{path}'")


def make(records):
    history = History(records)
    recoveries = [Recovery(history, migration) for migration in history.migrations]
    found = (
        figures.of_guests(history, recoveries)
        | figures.of_job(history)
        | figures.of_migrations(history, recoveries)
        | {"lost_report_s": figures.spread(_loss_delays_s(history))}
        | figures.of_costs(history)
        | sharing.figures(history)
        | machines.figures(history, recoveries)
        | clients.figures(history, recoveries)
    )
    promises = promises_for(history)
    broken = {promise: list(check(history, recoveries)) for promise, check in promises.items()}
    violations = sum(broken.values(), []) + list(conduct.breaches(history, found))
    violations += clients.breaches(history)
    scenario = history.plan.scenario
    return {
        "name": scenario.name,
        "seed": scenario.seed,
        "mode": scenario.job.mode,
        "whole_handover": scenario.job.whole_handover,
        "ok": not violations,
        "violations": violations,
        "promises": {promise: not breaches for promise, breaches in broken.items()},
    } | found


def _loss_delays_s(history):
    faults = {vm: losses.fatal_fault(history, vm) for vm in history.reported_lost}
    return [history.reported_lost[vm] - fault.began for vm, fault in faults.items() if fault]
