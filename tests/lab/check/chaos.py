"""The report on a chaos run: the five promises, and checks that need a long run, such as leaks."""

import collections

from tests.lab.check import clients, conduct, figures, growth
from tests.lab.check.history import History
from tests.lab.check.promises import PROMISES
from tests.lab.check.recovery import Recovery


def make(records):
    history = History(records)
    recoveries = [Recovery(history, migration) for migration in history.migrations]
    sizes = growth.measure(history)
    broken = {promise: list(check(history, recoveries)) for promise, check in PROMISES.items()}
    violations = sum(broken.values(), [])
    for check in (*conduct.OF_ANY_RUN, _replays, _jobs, _answers, _leftovers, clients.breaches):
        violations += check(history)
    violations += growth.breaches(sizes)
    firings = history.read("firings")
    return {
        "name": history.plan.scenario.name,
        "seed": history.plan.scenario.seed,
        "minutes": round((history.job_end - history.job_start) / 60, 1),
        "ok": not violations,
        "violations": violations,
        "promises": {promise: not breaches for promise, breaches in broken.items()},
        "migrations": _count_migrations(history, recoveries),
        "faults": _tally(line["do"] for line in firings),
        "faults_at_phases": _tally(line["phase"] for line in firings if line["phase"]),
        "jobs": _tally(line["job"]["state"] for line in history.read("jobs")),
        "hosts_seen_safe": len(history.read("emptied")),
        "names_used_again": len(history.read("births")),
        "false_reports": sum(line["reports"] for line in history.read("lies")),
        "guests": figures.count_guests(history),
        **figures.of_migrations(history, recoveries),
        **figures.of_counters(history),
        **clients.figures(history, recoveries),
        "quarters": sizes,
    }


def _tally(kinds):
    counts = collections.Counter(kinds)
    return {"total": counts.total()} | dict(sorted(counts.items()))


def _count_migrations(history, recoveries):
    """A wrong page stays wrong or spoils a digest, so one good replay verifies all earlier moves."""
    replayed = collections.defaultdict(set)
    for line in history.read("replays") + history.read("copies"):
        if line["replay"] and line["replay"]["ok"]:
            replayed[line["vm"]].add(line["generation"])
    finished = [r for r in recoveries if r.arrival and r.migration.has("finished")]
    verified = [
        r for r in finished if r.arrival.generation <= max(replayed[r.migration.vm], default=0)
    ]
    return {
        "begun": len(recoveries),
        "finished": len(finished),
        "verified": len(verified),
        "verified_on_arrival": sum(
            r.arrival.generation in replayed[r.migration.vm] for r in verified
        ),
        "verified_warm": sum(r.migration.has("precopy_started") for r in verified),
        "verified_after_a_pause": sum(r.migration.has("paused", "reconciled") for r in verified),
    }


def _replays(history):
    for line in history.read("replays"):
        if not line["replay"]["ok"] and "error" not in line["replay"]:
            yield f"{line['vm']}'s memory on {line['host']} differed: {line['replay']}"
    for vm, reported in history.reported_lost.items():
        if any(record.last_access > reported for record in history.lives[vm]):
            yield f"{vm} ran after it was reported lost"


def _jobs(history):
    if not history.moments["job_end"]["job_ended"]:
        yield "the clients had not finished a minute after the last fault"
    for line in history.read("jobs"):
        job = line["job"]
        if line["status"] == 404:
            yield f"the store forgot job {job['id']}, though a majority of its disks were intact"
        elif line["status"] is None:
            yield f"job {job['id']} never ended: {job['request']}, {job.get('waiting')}"
        elif job["state"] == "cancelled" and "cancel" not in line["meddling"]:
            yield f"job {job['id']} was cancelled by nobody"
        elif job["state"] == "failed" and job["kind"] == "evacuate":
            yield f"job {job['id']} failed: {job.get('reason')}"


def _answers(history):
    for call in history.read("calls"):
        if call["status"] not in (None, 200, 201, 202, 404, 409, 422, 503):
            yield f"{call['method']} {call['path']} gave {call['status']}: {call['answer']}"


def _leftovers(history):
    for line in history.read("leftovers"):
        for host, things in line["hosts"].items():
            yield f"{host} was left with {', '.join(things)}"
    for vm, copies in history.copies.items():
        for copy in copies:
            if copy is not history.running_copy(vm) or vm in history.reported_lost:
                yield f"an image of {vm} was left behind on {copy['host']}"
