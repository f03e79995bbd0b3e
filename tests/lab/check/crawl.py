"""Finds transfers that stay very slow after a fault, which does not count as resuming. Every
estimate here errs in Ferry's favour."""

import itertools
import math

from tests.lab.check.recovery import RESUME_LIMIT_S, overlap_s

_PAGE_BITS = 8 * 4096
_SHARE = 0.1  # of its equal share of the links
_FASTEST_MBIT = 1000  # beyond this, a busy machine may be the limit


def crawls(history, recovery):
    """For a move's first slow stretch: (when, its highest possible Mbit/s, the Mbit/s that were
    due)."""
    migration = recovery.migration
    if history.on_many_machines:  # whose links' rates are only hints
        return
    for began, ended in _calm_windows(history, recovery):
        most_mbit = _most_pages(migration, began, ended) * _PAGE_BITS / 1e6 / (ended - began)
        if most_mbit < (due_mbit := _SHARE * _fair_mbit(history, migration, began, ended)):
            yield began, most_mbit, due_mbit
            return


def _calm_windows(history, recovery):
    """Consecutive windows as long as the resume limit, starting at the end of each recovery."""
    landed = history.flight(recovery.migration)[1]
    for _, began in sorted(recovery.disturbed):
        began = max(began, recovery.migration.in_flight_from, history.bulk_held_until)
        while (ended := began + RESUME_LIMIT_S) < landed:
            if overlap_s(began, ended, recovery.disturbed):
                break
            yield began, ended
            began = ended


def _most_pages(migration, began, ended):
    """After pre-copy some pages arrive a second time, which only `pages_installed` counts. Agents
    of release 0.4 don't log that."""
    if migration.has("precopy_started") and migration.first("started") < ended:
        if began < migration.first("started"):
            return math.inf  # the last passes send little by right
        lines = migration.of("progress", "flowing")
        return _growth(lines, "pages_installed", began, ended)
    return _growth(migration.of("progress"), "data_pages_arrived", began, ended)


def _growth(lines, field, began, ended):
    """A count is logged in steps, so this goes from the step before to the step after."""
    steps = sorted((line for line in lines if field in line), key=lambda line: line["time"])
    before = [line[field] for line in steps if line["time"] <= began][-1:]
    during = [line[field] for line in steps if began < line["time"] <= ended]
    after = [line[field] for line in steps if line["time"] > ended][:1]
    counts = (before or [0]) + during + after
    if not after or any(a > b for a, b in itertools.pairwise(counts)):
        return math.inf
    return counts[-1] - counts[0]


def _fair_mbit(history, migration, began, ended):
    """As if every migration and cross flow at either of its racks shared its narrowest link."""
    fleet, places = history.plan.scenario.fleet, history.plan.topology.hosts
    racks = {places[host].rack for host in migration.pair}
    crowd = sum(
        any(places[host].rack in racks for host in pair)
        for in_flight_from, landed, pair in history.spans
        if in_flight_from < ended and landed > began
    )
    for entry in fleet.cross_traffic:
        crowd += entry.flows * any(places[host].rack in racks for host in (entry.from_, entry.to))
    link_mbit = min(filter(None, [fleet.host_link_mbit, fleet.rack_uplink_mbit, _FASTEST_MBIT]))
    return min(link_mbit / crowd, history.plan.scenario.job.bandwidth_mbit or math.inf)
