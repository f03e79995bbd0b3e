"""What was confirmed stays, what was refused never happens, and jobs do what they say."""

import collections
import math

from tests.audit.check.order import after_the_first, told
from tests.audit.users import MARKS_FROM

FINAL = ("completed", "failed", "cancelled")


def _mark(request):
    mbit = request.get("bandwidth_mbit", 0) if isinstance(request, dict) else 0
    return mbit if mbit >= MARKS_FROM else None


def confirmed_jobs_are_kept(record):
    confirmed = {}
    for call in record.writes("POST", "jobs"):
        if call.status == 201 and record.era(call) is not None:
            confirmed.setdefault((record.era(call), call.answer["id"]), call.got)
    for call in record.calls:
        if call.parts[0] == "jobs" and call.parts[1:]:
            if confirmed.get((record.era(call), call.parts[1]), math.inf) < call.sent:
                yield call.status != 404, f"{told(call)} that {call.parts[1]} does not exist"
    last = record.last("jobs")
    for era, job in confirmed:
        if era == len(record.amnesia):
            yield job in last, f"{job} was confirmed, and is gone"


def a_key_gives_one_job(record):
    firsts = {}
    for call in record.calls:
        key = record.era(call), call.key
        if not call.key or key[0] is None or call.status in (None, 503):
            continue
        first = firsts.get(key)
        if first and (call.sent > first.got or call.status == 201):
            same = call.status == 201 and call.answer["id"] == first.answer["id"]
            held = same if call.body == first.body else call.status == 409
            yield held, f"{told(call)} {call.status} for {call.key} again: {call.answer}"
        elif call.status == 201:
            firsts[key] = call
    jobs = collections.defaultdict(set)
    for job, sightings in record.sightings("jobs").items():
        for call, item in sightings:
            if _mark(item["request"]) and record.era(call) is not None:
                jobs[record.era(call), _mark(item["request"])].add(job)
    for ids in jobs.values():
        yield len(ids) == 1, f"one request made the jobs {sorted(ids)}"


def refusals_change_nothing(record):
    for call in record.calls:
        if call.expect and call.status not in (None, 503):
            yield call.status in call.expect, f"{told(call)} {call.status} for {call.body}"
    asked = {_mark(c.body) for c in record.writes("POST", "jobs") if not c.expect}
    for job, sightings in record.sightings("jobs").items():
        mark = _mark(sightings[0][1]["request"])
        yield mark is None or mark in asked, f"{job} comes from a refusal or a dry run"
    asked = {call.body["id"] for call in record.writes("POST", "vms") if not call.expect}
    for vm in {*record.sightings("vms"), *record.runs}:
        yield vm in asked, f"{vm} exists, though every request for it was refused"


def jobs_end_and_stay_ended(record):
    for job, sightings in record.sightings("jobs").items():
        ended = after_the_first(record, sightings, lambda item: item["state"] in FINAL)
        for (_, first), call, item in ended:
            said = f"{told(call)} that {job} was {item['state']}, after {first['state']}"
            yield item["state"] == first["state"], said
    for job, item in record.last("jobs").items():
        yield item["state"] in FINAL, f"{job} never ended: {item['request']} {item.get('waiting')}"


def pause_and_cancel_hold(record):
    migrations = collections.defaultdict(dict)
    for migration, sightings in record.sightings("migrations").items():
        for _, item in sightings:
            if "started_at" in item:
                migrations[item.get("job")].setdefault(migration, item["started_at"])
    sightings = record.sightings("jobs")
    for order in record.calls:
        if not (order.done and order.parts[-1] in ("pause", "cancel")):
            continue
        job, verb = order.parts[1:]
        resumes = record.writes("POST", "jobs", job, "resume") if verb == "pause" else []
        ends = [call.sent for call in resumes if call.settled > order.sent]
        ends += [loss.began for loss in record.amnesia if loss.time > order.sent]
        until = min(ends, default=math.inf)
        for call, item in sightings[job]:
            if order.got < call.sent and call.got < until:
                yield item["state"] != "running", f"{told(call)} that {job} ran, after a {verb}"
        for migration, began in migrations[job].items():
            yield not order.got < began < until, f"{migration} began after {job}'s {verb}"


def ceilings_are_respected(record):
    """Counts a move only from the guest's start to its last page, when it is surely in flight."""
    spans = collections.defaultdict(list)
    for migration, sightings in record.sightings("migrations").items():
        times = {line["event"]: line["time"] for line in record.moves.get(migration, [])}
        call, item = sightings[0]
        if {"started", "finished"} <= times.keys():
            spans[item.get("job")].append((times["started"], times["finished"], item))
    for job, sightings in record.sightings("jobs").items():
        request = sightings[0][1]["request"]
        for moment, _, item in spans[job]:
            moving = [other for began, ended, other in spans[job] if began <= moment < ended]
            said = f"{job} had {[other['id'] for other in moving]} in flight: {request}"
            yield len(moving) <= request.get("max_in_flight", math.inf), said
            for end in ("source", "destination"):
                count = sum(other[end] == item[end] for other in moving)
                yield count <= request.get("max_per_host", math.inf), said


def _ran_on(record, vm, host, began, ended):
    runs = record.runs.get(vm, [])
    left = [run.began for run in runs[1:]] + [math.inf]
    return any(r.host == host and r.began <= ended and t >= began for r, t in zip(runs, left))


def _was_empty(record, host, moment):
    """Samples can be seconds apart on a busy machine, but each process records its own birth."""
    last = next(sample for sample in reversed(record.samples) if sample.time < moment)
    return not last.hosts[host] and not record.born_on(host, last.began, moment)


def _was_over(move, deadline, horizon):
    """Whether a move that was committed by the horizon had its last page by the deadline."""
    so_far = {line["event"] for line in move if line["time"] <= horizon}
    in_time = {line["event"] for line in move if line["time"] <= deadline}
    if not so_far & {"committed", "started", "finished"}:
        return True
    return "finished" in in_time or ("ended" in in_time and "finished" not in so_far)


def _emptied_between_samples(record, host, moment):
    """If no sample was taken in the half second after that moment, the next one is believed,
    unless a guest still ran there by its own record, or still needed pages from there."""
    later = next((sample for sample in record.samples if sample.began >= moment), None)
    if not later or later.began < moment + 0.5 or later.hosts[host]:
        return False
    held = {p.vm for p in record.processes if p.host == host and p.created < moment}
    for lines in record.moves.values():
        if lines[0]["source"] == host and lines[0]["vm"] in held:
            if not _was_over(lines, moment + 0.5, later.time):
                return False
    return not any(p.host == host and p.created < moment < p.last for p in record.processes)


def completed_means_done(record):
    """A completed job has emptied its hosts. A roll may find hosts patched already, so it is judged
    by their patch levels.
    """
    for job, sightings in record.sightings("jobs").items():
        call, item = next((s for s in sightings if s[1]["state"] == "completed"), (None, None))
        if not call or item.get("vms", {}).get("lost"):
            continue
        request, began = item["request"], item["created_at"]
        if item["kind"] == "migrate" and not record.writes("DELETE", "vms", request["vm"]):
            arrived = _ran_on(record, request["vm"], request["destination"], began, call.got)
            yield arrived, f"{told(call)} that {job} completed, but not so: {request}"
        for host in [] if "patch_level" in request else request.get("hosts", []):
            during = [s for s in record.samples if s.time > began and s.began < call.got + 0.5]
            emptied = host in item.get("reason", "") or any(not s.hosts[host] for s in during)
            emptied = emptied or _was_empty(record, host, began)
            emptied = emptied or _emptied_between_samples(record, host, call.got)
            yield emptied, f"{told(call)} that {job} completed, but {host} was never empty"


def exit_codes_are_true(record):
    for command in record.commands:
        verb, vm, *rest = command.arguments
        yield command.exit in (0, 1, 3, 4, 5), f"{command.arguments} gave {command.err}"
        if verb == "migrate" and command.exit == 0 and not record.writes("DELETE", "vms", vm):
            arrived = _ran_on(record, vm, rest[1], command.sent, command.time)
            yield arrived, f"{command.arguments} succeeded at {command.time:.2f}, but not so"


CHECKS = [
    confirmed_jobs_are_kept,
    a_key_gives_one_job,
    refusals_change_nothing,
    jobs_end_and_stay_ended,
    pause_and_cancel_hold,
    ceilings_are_respected,
    completed_means_done,
    exit_codes_are_true,
]
