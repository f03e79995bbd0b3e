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
    for check in (
        *conduct.OF_ANY_RUN,
        _replays,
        _jobs,
        _rolls,
        _answers,
        _leftovers,
        undone_uncordons,
        clients.breaches,
    ):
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
        "rolls": _tally(line["job"]["state"] for line in history.read("rolls")),
        "flashes": _tally(line["flaw"] or "good" for line in history.read("patches")),
        "hosts_seen_safe": len(history.read("emptied")),
        "names_used_again": len(history.read("births")),
        "false_reports": sum(line["reports"] for line in history.read("lies")),
        "conflicts": len(history.read("conflicts")),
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
        elif (
            job["state"] == "failed" and job["kind"] == "evacuate" and not conduct.did_its_work(job)
        ):
            yield f"job {job['id']} failed: {job.get('reason')}"


def _rolls(history):
    """These flaws show before a host is opened, whatever else goes on. So they may reach one host
    of a roll, and no more."""
    flashed = collections.defaultdict(set)
    for patch in history.read("patches"):
        if patch["flaw"] in ("never_returns", "keeps_old_level", "fails"):
            flashed[patch["level"], patch["flaw"]].add(patch["host"])
    for (_, flaw), hosts in flashed.items():
        if len(hosts) > 1:
            yield f"one roll gave {', '.join(sorted(hosts))} firmware that {flaw}"


def _answers(history):
    for line in history.read("conflicts"):
        if not line["has_liar"]:
            yield f"{line['vm']} was in conflict between honest hosts: {line['hosts']}"
    for call in history.read("calls"):
        if call["status"] not in (None, 200, 201, 202, 404, 409, 422, 503):
            yield f"{call['method']} {call['path']} gave {call['status']}: {call['answer']}"


def undone_uncordons(history):
    """A host boots closed from an old disk, and no leader lifts a cordon from a stored record.
    Nothing else may leave a host closed that a client has uncordoned."""
    found = {}
    for line in history.read("found_closed"):
        found.setdefault(line["host"], line["time"])
    old_disks = [
        f for f, line in zip(history.faults, history.read("faults")) if line["disk"] == "old"
    ]
    for host, found_at in found.items():
        uncordons = [
            call["asked"]
            for call in history.read("calls")
            if call["path"] == f"/v1/hosts/{host}/uncordon" and call["asked"] < found_at
        ]
        cell = history.plan.topology.hosts[host].cell
        elections = [line["time_ns"] / 1e9 for line in history.elections if line["cell"] == cell]
        has_new_leader = max(elections) > max(uncordons, default=found_at)
        if not has_new_leader and not any(host in fault.machines for fault in old_disks):
            yield f"{host} was left closed, though neither its disk nor its leader had changed"


def _leftovers(history):
    for line in history.read("leftovers"):
        for host, things in line["hosts"].items():
            yield f"{host} was left with {', '.join(things)}"
    for vm, copies in history.copies.items():
        for copy in copies:
            if copy is not history.running_copy(vm) or vm in history.reported_lost:
                yield f"an image of {vm} was left behind on {copy['host']}"
