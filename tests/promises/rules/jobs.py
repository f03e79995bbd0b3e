"""Rules on jobs of every kind."""

import collections
import itertools
import math

from tests.promises.history import (
    ENDED,
    after_first,
    between,
    completed,
    done,
    every_view,
    last_done,
    rivals,
    standing,
    there,
)
from tests.promises.judging import each, rule

JOBS_KEPT = 150  # an ended job may be forgotten once this many newer ones have been submitted


@rule(53)
def a_job_is_kept(h):
    for call in each(h, (c for c in h.calls["submit"] if done(c) and c["via"] != "cli")):
        job = call["answer"]["id"]
        end = h.end_of(job)
        for read in h.missing("job", job):
            if read["asked"] > call["answered"]:
                newer = sum(
                    call["asked"] - 90 < calls[0]["asked"] < read["answered"]
                    for calls in h.submissions.values()
                    if calls
                )
                if not end or end.answered > read["answered"] or newer < JOBS_KEPT:
                    yield "an acknowledged job is missing", f"{job} at {h.at(read['asked'])} by {read['via']}"
                    break


@rule(53)
def open_jobs_are_kept(h):
    if "many_jobs" in h.fleet["extras"] and not h.start:
        listings = [call for call in h.calls["list jobs"] if call.get("whole")]
        for call in each(h, listings):
            if call["answer"]["parked"] < listings[0]["answer"]["parked"]:
                yield "a job that waits for its window is missing", f"{call['via']} at {h.at(call['asked'])}"


@rule(54)
def a_jobs_end_is_final(h):
    for job, views in each(h, h.views["job"].items()):
        for first, view in after_first(views, lambda item: item["state"] in ENDED):
            if view.item["state"] != first.item["state"]:
                yield "a job's end changed", f"{job} was {first.item['state']} {h.told(first)}, and is {view.item['state']} {h.told(view)}"
        if (last := max(views, key=lambda v: v.asked)).asked > h.rest["began"] and last.item[
            "state"
        ] in ("running", "cancelling"):
            yield "a job never ended", f"{job} is {last.item['state']}: {last.item['request']}"


def starts(h, job):
    """(when, what) for all that the job began. A patch command is seen a moment after it was launched."""
    found = [
        (move["started_at"], move["started_at"], f"a move of {move['vm']}")
        for move in h.moves_of(job)
    ]
    return found + [
        (run["began"] - 2, run["began"], f"the patch of {run['host']}")
        for id, _, runs in h.rolls()
        if id == job
        for run in runs
    ]


@rule(55)
def pause_and_resume_hold(h):
    for job, view in every_view(h, "job"):
        for op, other, wrong in (("pause", "resume", "running"), ("resume", "pause", "paused")):
            if call := standing(h, op, [other], job, view.asked, view.answered):
                h.counted()
                if view.item["state"] == wrong and not (
                    wrong == "paused" and view.item.get("halted")
                ):
                    yield f"an acknowledged {op} is not shown", f"{job} at {h.at(call['answered'])}, and is {wrong} {h.told(view)}"
    for job in {call["subject"] for call in h.calls["pause"]} & set(h.views["job"]):
        for start, end, what in starts(h, job):
            if call := standing(h, "pause", ["resume"], job, start, end):
                yield "a paused job started something", f"{job} was paused at {h.at(call['answered'])}, and began {what} at {h.at(end)}"


@rule(56)
def cancel_holds(h):
    for job, view in every_view(h, "job"):
        if (call := last_done(h.calls["cancel", job], view.asked)) and h.counted():
            if view.item["state"] not in ("cancelling", "cancelled"):
                yield "an acknowledged cancel is not shown", f"{job} at {h.at(call['answered'])}, and is {view.item['state']} {h.told(view)}"
    for job in {call["subject"] for call in h.calls["cancel"]} & set(h.views["job"]):
        for start, end, what in starts(h, job):
            if call := last_done(h.calls["cancel", job], start):
                yield "a cancelled job started something", f"{job} was cancelled at {h.at(call['answered'])}, and began {what} at {h.at(end)}"


@rule(57)
def a_change_is_kept(h):
    for job, view in every_view(h, "job"):
        if call := last_done(h.calls["change", job], view.asked):
            h.counted()
            allowed = [
                c["value"]["bandwidth_mbit"]
                for c in rivals(h.calls["change", job], call, view.answered)
            ]
            if (shown := view.item["request"].get("bandwidth_mbit")) not in allowed:
                where = "several cells" if len(view.item.get("cells", [])) > 1 else "one cell"
                yield f"an acknowledged change of a job in {where} is not shown", f"{job} was set to {allowed[0]} at {h.at(call['answered'])}, and has {shown} {h.told(view)}"


@rule(58)
def an_evacuation_empties_its_hosts(h):
    for job, request, end in completed(h, "evacuate"):
        start, over = h.submitted(job), end["ended_at"]
        for host in each(
            h, (host for host in h.covered(request) if host not in end.get("reason", ""))
        ):
            for life in (
                life for life in h.lives_on[host] if there(life, over - 0.01, over + 0.01)
            ):
                if any(
                    m["destination"] == host and m["vm"] == life["vm"] and m["state"] == "completed"
                    for m in h.moves_of(job)
                ):
                    yield "an evacuation sent a guest to one of its own hosts", f"{job} left {life['vm']} on {host} at {h.at(over)}"
                elif life["created"] < start or not (
                    h.reboots(host, start - 3, over) or between(h.reopenings(host), start, over)
                ):
                    yield "an evacuation completed with a guest on its host", f"{job} left {life['vm']} on {host} at {h.at(over)}"


@rule(59)
def a_migrate_job_moves_its_guest(h):
    for job, request, end in completed(h, "migrate"):
        name = request["vm"]
        arrivals = [
            life
            for life in h.line(name)
            if life["incoming"] and h.submitted(job) < life["created"] < end["ended_at"]
        ]
        if (
            end["vms"].get("lost")
            or h.deletion_asked(name, end["ended_at"])
            or h.booted_twice(name)
        ):
            continue
        h.counted()
        if not any(life["host"] == request.get("destination", life["host"]) for life in arrivals):
            yield "a migrate job completed without its move", f"{job} of {name} at {h.at(end['ended_at'])}: {end['vms']}"
        if sum(move["state"] == "completed" for move in h.moves_of(job)) > 1:
            yield "a migrate job moved its guest twice", f"{job} of {name}"


@rule(60)
def a_job_counts_its_losses(h):
    for job in list(h.views["job"]):
        if end := h.end_of(job):
            lost = {
                m["vm"]
                for m in h.moves_of(job)
                if m["state"] == "lost" and m["ended_at"] <= end.item["ended_at"]
            }
            sure = sum(not h.called_dead(name) for name in lost)
            if sure and h.counted() and end.item["vms"].get("lost", 0) < sure:
                yield "a job does not count a guest that was lost in its move", f"{job} has {end.item['vms']}, and lost {sorted(lost)}"


@rule(61)
def ceilings_hold(h):
    for job in list(h.views["job"]):
        if ceiling := h.first_request(job).get("max_in_flight"):
            moves = [
                move
                for move in h.moves_of(job)
                if move["state"] == "completed" and not h.called_dead(move["vm"])
            ]
            for move in each(h, moves):
                if (
                    sum(
                        other["started_at"] <= move["started_at"] < other["ended_at"]
                        for other in moves
                    )
                    > ceiling
                ):
                    yield "a job had more moves in flight than its ceiling", f"{job} at {h.at(move['started_at'])}"
        if ceiling := h.first_request(job).get("max_per_host"):
            moves = [
                move
                for move in h.moves_of(job)
                if move["state"] == "completed" and not h.called_dead(move["vm"])
            ]
            for move, end in itertools.product(each(h, moves), ("source", "destination")):
                if (
                    sum(
                        other[end] == move[end]
                        and other["started_at"] <= move["started_at"] < other["ended_at"]
                        for other in moves
                    )
                    > ceiling
                ):
                    yield "a job had more moves on one host than its ceiling", f"{job} on {move[end]} at {h.at(move['started_at'])}"


@rule(62)
def nothing_starts_early(h):
    for call in each(h, h.calls["dry run"]):
        if h.jobs.get(call["value"]["bandwidth_mbit"]):
            yield "a dry run started a job", h.at(call["asked"])
    for job in list(h.views["job"]):
        if {"not_before", "not_after"} & set(request := h.first_request(job)):
            for move in each(h, h.moves_of(job)):
                if (
                    not request.get("not_before", 0) - 0.01
                    < move["started_at"]
                    < request.get("not_after", math.inf) + 0.01
                ):
                    yield "a move began outside its job's window", f"{job} at {h.at(move['started_at'])}"


@rule(63)
def budgets_hold(h):
    moves = [
        m
        for m in h.moves.values()
        if "tier=db" in h.requests.get(m["vm"], {}).get("labels", [])
        and "ended_at" in m
        and not h.called_dead(m["vm"])
    ]
    for move in each(h, moves):
        for other in moves:
            if other["started_at"] < move["started_at"] < other["ended_at"]:
                yield "two guests of a budget of one were moving", f"{move['vm']} and {other['vm']} at {h.at(move['started_at'])}"


@rule(64)
def commands_surround_each_move(h):
    steps = collections.defaultdict(dict)
    for line in h.entries["hook"]:
        steps[line["vm"], line["move"], line["when"]][line["step"]] = line["time"]
    for id, move in h.moves.items() if h.fleet.get("hooks") else []:
        if move["state"] == "completed" and h.counted():
            arrivals = [
                life["runs"][0][0]
                for life in h.line(move["vm"])
                if life["created"] > move["started_at"]
            ]
            if arrivals and steps[move["vm"], id, "before"].get("0", math.inf) > arrivals[0]:
                yield "a move went ahead though its command had not succeeded", f"{id} of {move['vm']} at {h.at(arrivals[0])}"
        if "ended_at" in move and not steps[move["vm"], id, "after"]:
            if not h.control_troubled(move["ended_at"], move["ended_at"] + 1):
                yield "no command ran after a move, though its leader was well", f"{id} of {move['vm']} at {h.at(move['ended_at'])}"
    runs = sorted(
        (vm, times["began"], max(times.values()))
        for (vm, _, _), times in steps.items()
        if len(times) == 2 and max(times.values()) - times.get("began", 0) < 1
    )
    for (vm, _, end), (other, start, _) in itertools.pairwise(runs):
        if vm == other and start < end:
            yield "two commands for one guest overlapped", f"{vm} at {h.at(start)}"


@rule(85)
def a_halted_job_starts_nothing(h):
    for job, views in h.views["job"].items():
        halts = [view for view in views if view.item["state"] == "halted"]
        for start, end, what in each(h, starts(h, job) if halts else []):
            # Another cell may take a second to hear of it.
            view = max(
                (v for v in halts if v.answered + 1.5 * (len(v.item.get("cells", [])) > 1) < start),
                key=lambda v: v.asked,
                default=None,
            )
            if view and not between(h.calls["resume", job], view.asked, end):
                yield "a halted job started something", f"{job} was halted {h.told(view)}, and began {what} at {h.at(end)}"


@rule(88)
def a_job_that_lost_a_guest_has_not_completed(h):
    for job, view in each(
        h, (pair for pair in every_view(h, "job") if pair[1].item["state"] == "completed")
    ):
        if view.item["vms"].get("lost") or view.item["vms"].get("sick"):
            yield "a job is completed with a lost or sick guest", f"{job} {h.told(view)}: {view.item['vms']}"


@rule(152)
def a_jobs_end_is_announced_once(h):
    if h.end < math.inf:
        return
    announced = collections.defaultdict(list)
    for event in h.all_events():
        if event["kind"] == "job" and event.get("state") in ENDED:
            announced[event["job"]].append(event["state"])
    for job in list(h.views["job"]):
        end = h.end_of(job)
        if (
            end
            and h.submitted(job) > h.start
            and end.answered < h.rest["began"] - 2
            and h.counted()
        ):
            if announced[job] != [end.item["state"]]:
                yield "a job's end was not announced just once", f"{job} is {end.item['state']} since {h.at(end.item['ended_at'])}, and was announced as {announced[job]}"


@rule(152)
def a_job_shows_only_the_mode_that_it_named(h):
    for job, view in every_view(h, "job"):
        for call in each(h, h.submissions[h.first_request(job).get("bandwidth_mbit")][:1]):
            if view.item["request"].get("mode") != call["value"].get("mode"):
                yield "a job shows another mode than it named", f"{job} {h.told(view)}"


@rule(160)
def a_guest_gets_its_notice(h):
    notices = collections.defaultdict(list)
    for event in (event for event in h.all_events() if event["kind"] == "notice"):
        notices[event["job"], event["vm"]].append(event["not_before"])
    for job in [job for job in h.views["job"] if h.submitted(job) > h.start]:
        for move in h.moves_of(job):
            if not (notice_s := h.policy_of(move["vm"]).get("notice_s")):
                continue
            h.counted()
            told = notices[job, move["vm"]]
            example = f"{move['vm']} in {job} at {h.at(move['started_at'])}"
            soonest = max(h.submitted(job) + notice_s, min(told, default=0))
            if move["started_at"] < soonest - 0.01 and not h.first_request(job).get("urgent"):
                yield "a guest moved before its notice had ended", example
            if not told and h.end == math.inf:
                yield "a guest moved, and its notice was never announced", example


@rule(161)
def a_jobs_report_has_every_move(h):
    for call in filter(done, h.calls["show report"]):
        job, listed = call["subject"], {
            vm["uid"]: vm["in_job"] for vm in call["answer"]["items"] if "in_job" in vm
        }
        if not h.views["job"].get(job) or h.submitted(job) < h.start:
            continue
        moves = [move for move in h.moves_of(job) if move["state"] == "completed"]
        for uid in {move["vm_uid"] for move in moves} | set(listed):
            name = h.whole.name_of[uid]
            if h.deletion_asked(name, call["answered"]) or h.called_dead(name):
                continue
            h.counted()
            seen = sum(move["vm_uid"] == uid for move in moves)
            told = listed.get(uid, {}).get("moves", 0)
            # Only of the last store has every move been listed.
            if told < seen or (told > seen and h.end == math.inf):
                yield "a job's report has the wrong number of moves", f"{job} moved {name} {seen} times, and said {told} at {h.at(call['asked'])}"
