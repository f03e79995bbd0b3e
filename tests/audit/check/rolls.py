"""Disruption budgets, canaries and halts. Only a run with --rolls gives these any cases."""

import collections
import math

from tests.audit.check.moves import crowds, spans

_SPAWN_S = 2  # a command that was rightly decided on may begin this much later
_SPREAD_S = 2  # for a halt to reach another cell
_ELECTION_S = 10  # for every cell to have a leader again, after a fault on the control plane


def _patches(record, roll):
    return [call for call in record.patch_calls if call.level == roll.level]


def budgets_hold_across_cells(record):
    """Counts a guest from its start on the destination to its last page, by the agents' logs."""
    labels = {
        call.body["id"]: dict(label.split("=") for label in call.body.get("labels", []))
        for call in record.writes("POST", "vms")
    }
    for budget in record.budgets:
        for crowd in crowds(list(spans(record))):
            groups = collections.Counter(labels[line["vm"]].get(budget.for_each) for line in crowd)
            said = f"{[line['migration'] for line in crowd]} broke the budget {budget.name}"
            yield max(groups.values()) <= budget.max_moving, said


def the_canary_carries_guests_before_others_are_patched(record):
    for roll in record.rolls:
        patches = _patches(record, roll)
        for patch in (patch for patch in patches if patch.host != patches[0].host):
            canary = patches[0]
            carried = any(
                run.host == canary.host and canary.asked < run.began < patch.asked - roll.soak_s
                for run in record.processes
                if run.began
            )
            yield carried, f"{patch.host} got {roll.level} before {canary.host} had soaked"


def bad_firmware_reaches_only_the_canary(record):
    for roll in (roll for roll in record.rolls if roll.kills_guests):
        hosts = sorted({patch.host for patch in _patches(record, roll)})
        yield len(hosts) == 1, f"{roll.level} kills guests, and was given to {hosts}"


def harm_halts_the_roll(record):
    jobs = record.sightings("jobs")
    for roll in record.rolls:
        if roll.kills_guests or any(patch.failed for patch in _patches(record, roll)):
            halted = any(item["halted"] and item["reason"] for _, item in jobs[roll.job])
            yield halted, f"{roll.job} never halted, though {roll.level} did harm"


def _when_every_cell_knows(record, moment):
    """A cell with no leader can't be told of a halt, so faults on the control plane delay that."""
    outages = [(f.time, f.time + f.for_s) for f in record.store_freezes]
    outages += [(f.time, f.healed) for f in record.faults if f.targets[0].startswith("c")]
    for began, ended in sorted(outages):
        if began < moment + _SPREAD_S:
            moment = max(moment, ended + _ELECTION_S)
    return moment + _SPREAD_S


def _halts(record, job):
    """(cell, from, until) for each time that the job is known to have stood halted in that cell."""
    resumes = record.writes("POST", "jobs", job, "resume")
    starts = [
        (event["cell"], event["time"], event["time"])
        for event in record.last("events").values()
        if (event["kind"], event.get("job")) == ("job", job)
        and event["state"] in ("paused", "halted")
    ]
    for call, item in record.sightings("jobs")[job]:
        if item["halted"]:
            known = _when_every_cell_knows(record, call.got)
            starts += [(cell, call.sent, known) for cell in item["cells"]]
    for cell, halted, known in starts:
        yield cell, known, min((c.sent for c in resumes if c.settled > halted), default=math.inf)


def a_halted_roll_starts_nothing(record):
    moves = [sightings[-1][1] for sightings in record.sightings("migrations").values()]
    for roll in record.rolls:
        cells = record.drills[0].cells
        for cell, since, until in _halts(record, roll.job):
            for move in moves:
                if (move.get("job"), cells[move["source"]]) == (roll.job, cell):
                    began = move.get("started_at", 0)
                    yield not since < began < until, f"{move['id']} began while {roll.job} was halted"
            for patch in _patches(record, roll):
                during = cells[patch.host] == cell and since + _SPAWN_S < patch.asked < until
                yield not during, f"{patch.host} was patched while {roll.job} was halted"


CHECKS = [
    budgets_hold_across_cells,
    the_canary_carries_guests_before_others_are_patched,
    bad_firmware_reaches_only_the_canary,
    harm_halts_the_roll,
    a_halted_roll_starts_nothing,
]
