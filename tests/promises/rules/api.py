"""Rules on requests, lists, events and the command line."""

import collections
import itertools
import math

from tests.promises.history import between, done, every_view, last_done, refused
from tests.promises.judging import each, rule


@rule(22)
def a_refusal_changes_nothing(h):
    reasons = {view.item.get("reason") for _, view in every_view(h, "host")}
    speeds = {view.item["request"].get("bandwidth_mbit") for _, view in every_view(h, "job")}
    for op, key, seen in (("cordon", "reason", reasons), ("change", "bandwidth_mbit", speeds)):
        tries = collections.defaultdict(list)
        for call in h.calls[op]:
            tries[call["value"][key]].append(call)
        for value, calls in each(h, (pair for pair in tries.items() if all(map(refused, pair[1])))):
            if value in seen:
                yield f"a refused {op} took effect", f"{calls[0]['subject']} at {h.at(calls[0]['asked'])}"
    for marker, calls in each(
        h, (pair for pair in h.submissions.items() if all(map(refused, pair[1])))
    ):
        for job in h.jobs.get(marker, []):
            last = h.views["job"][job][-1].item
            if len(last.get("cells", [])) < 2 or h.moves_of(job) and last["state"] == "completed":
                yield "a refused job was started", f"{job} at {h.at(calls[0]['asked'])}: {calls[0]['answer']}"
    created = {call["subject"] for call in h.calls["create"]}
    for name in each(h, (name for name in created if all(map(refused, h.calls["create", name])))):
        asked_again = [c for c in h.whole.calls["create", name] if not refused(c)]
        if h.lives[name] and not any(c["asked"] < h.lives[name][0]["created"] for c in asked_again):
            yield "a refused guest was created", f"{name} at {h.at(h.lives[name][0]['created'])}"
    for uid, view in every_view(h, "vm"):
        if (
            view.item["state"] == "deleting"
            and not h.deletion_asked(name := h.name_of[uid], view.answered)
            and len(h.calls["create", name]) < 2
        ):
            yield "a guest is being deleted though no deletion was accepted", f"{name} {h.told(view)}"
    for job, view in every_view(h, "job"):
        if (
            view.item["state"] in ("cancelling", "cancelled")
            and len(view.item.get("cells", [])) < 2
        ):
            # The move may have been listed only while an earlier store lasted.
            moves = h.whole.moves_of(job)
            aborts = [call for move in moves for call in h.whole.calls["abort", move["id"]]]
            if not between(h.calls["cancel", job] + aborts, 0, view.answered):
                yield "a job was cancelled though no cancel was accepted", f"{job} {h.told(view)}"


@rule(23)
def a_key_gives_one_job(h):
    for marker, jobs in each(h, list(h.jobs.items())):
        births = {
            c["answer"]["created_at"]
            for c in h.submissions[marker]
            if done(c) and c["via"] != "cli"
        }
        if len(jobs) > 1 or len(births) > 1:
            yield "one request made two jobs", f"{jobs} for request {marker}"
    by_key = collections.defaultdict(list)
    for call in h.calls["submit"]:
        by_key[call["key"]].append(call)
    for key, calls in by_key.items():
        for call in each(h, (c for c in calls if key and last_done(calls, c["asked"]))):
            same = call["value"] == last_done(calls, call["asked"])["value"]
            if call["status"] not in (None, 503, 201 if same else 409):
                yield "a repeated key got the wrong answer", f"{key} with {'the same' if same else 'another'} body got {call['status']} {call['answer']}"


@rule(36)
def listings_are_whole(h):
    for noun in ("vm", "host", "migration"):
        for call in each(h, filter(done, h.calls[f"list {noun}s"])):
            ids = [(item["id"], item.get("uid")) for item in call["answer"]["items"]]
            if [id for id, _ in ids] != sorted(id for id, _ in ids) or len(set(ids)) < len(ids):
                yield "a listing is out of order", f"{call['path']} at {h.at(call['asked'])}"
            if noun == "host" and call.get("whole") and len(ids) != len(h.fleet["hosts"]):
                yield "a listing lacks a host", f"{call['path']} at {h.at(call['asked'])}"


@rule(37)
def events_have_one_order(h):
    if h.end < math.inf:  # its events are gone
        return
    longest = h.all_events()
    place = {event["id"]: index for index, event in enumerate(longest)} | {"start": -1}
    for call in each(h, filter(done, h.calls["list events"])):
        page, start = call["answer"]["items"], place.get(call["subject"], -2) + 1
        if start < 0 and h.start and page:  # it asked with an id of the earlier store
            start = place.get(page[0]["id"], -1)
        known = longest[start : start + len(page)]
        if page and (start < 0 or known != page[: len(known)]):
            yield "events differ from those shown later", f"{call['via']} at {h.at(call['asked'])}"


@rule(38)
def the_audit_trail_is_whole(h):
    if h.end < math.inf:
        return
    trail = "\n".join(event["message"] for event in h.all_events() if event["kind"] == "audit")
    for call in each(
        h,
        (
            c
            for c in h.calls["cordon"] + h.calls["change"] + h.calls["submit"]
            if done(c) and c["via"] != "cli"
        ),
    ):
        mark = call["value"].get("reason") or f'"bandwidth_mbit": {call["value"]["bandwidth_mbit"]}'
        if mark in trail:
            continue
        ends = [
            f
            for kind in ("crash", "power_off", "restart", "upgrade")
            for f in h.faults[kind, call["via"]]
            if f["landed"] > call["asked"]
        ]
        end = min(ends, key=lambda f: f["began"], default=None)
        example = f"{call['path']} at {h.at(call['answered'])} by {call['via']}"
        if not end or not h.control_troubled(call["answered"], call["answered"] + 1):
            yield "an acknowledged write has no audit event, though its controller was well for a second more", example
        elif end["kind"] in ("restart", "upgrade") and end["began"] < call["answered"] + 1:
            yield "a controller's planned restart lost an audit event", example


@rule(39)
def webhooks_get_every_event(h):
    if h.end == math.inf:
        events = [event["id"] for event in h.all_events()]
        heard = list(dict.fromkeys(id for post in h.entries["webhook"] for id in post["ids"]))
        if h.start:  # it has also had the events of earlier stores
            kept = set(events)
            heard = [id for id in heard if id in kept]
        for due, got in each(h, itertools.zip_longest(events, heard[: len(events)])):
            if due != got:
                return [("a webhook missed an event", f"{due} was due, and {got} came")]
    return []


@rule(40)
def exit_codes_are_true(h):
    for call in each(h, (c for c in h.entries["call"] if c["via"] == "cli")):
        name, code, example = (
            call["subject"],
            call["exit"],
            f"{call['path'].replace(' ', '_')} at {h.at(call['asked'])}: {call['answer']['text'][-150:]!r}",
        )
        if call["op"] == "submit" and code in (0, 1):
            for job in h.jobs.get(call["value"]["bandwidth_mbit"]) or [None]:
                end = job and h.end_of(job)
                if (
                    not end and h.end < math.inf
                ):  # it was lost with the store before anybody else saw its end
                    continue
                good = (
                    bool(end)
                    and end.item["state"] == "completed"
                    and not end.item["vms"].get("lost")
                )
                halted = job and code == 1 and "halted" in call["answer"]["text"]
                if good != (code == 0) and not halted:
                    yield f"a job's command exited with {code} against the job's outcome", example
        elif call["op"] == "create" and code in (0, 1):
            runs = any(
                life["created"] < call["answered"]
                and (code == 0 or life["last_access"] > call["answered"])
                for life in h.lives[name]
            )
            if runs != (code == 0) and not (code == 1 and h.called_dead(name)):
                yield f"`vm create` exited with {code}, and the guest {'runs' if runs else 'never ran'}", example
        elif call["op"] == "delete" and code == 0:
            if any(
                life["last_access"] > call["answered"] for life in h.lives[name]
            ) and not h.called_dead(name):
                yield "`vm delete` exited with 0, and the guest runs", example
        elif call["op"] == "delete" and code == 5:
            late = [
                v
                for uid, v in every_view(h, "vm")
                if h.name_of[uid] == name
                and call["answered"] - 15 < v.asked < call["answered"] - 10
            ]
            if late and all(view.item["state"] != "deleting" for view in late):
                yield "`vm delete` waited for a deletion that was no longer under way", example
        elif call["op"] == "verify" and code == 1 and not h.deletion_asked(name):
            yield "`vm verify` exited with 1", example


@rule(89)
def concerns_are_whole_and_ranked(h):
    spans = []  # in which a guest was surely shown as lost
    for uid, views in h.views["vm"].items():
        if (lost := [v for v in views if v.item["state"] == "lost"]) and not h.called_dead(
            name := h.name_of[uid]
        ):
            spans.append((name, min(v.answered for v in lost), max(v.asked for v in lost)))
    for call in each(h, filter(done, h.calls["show status"])):
        concerns = call["answer"].get("concerns", [])
        ranks = [
            ["critical", "warning", "notice"].index(concern["severity"]) for concern in concerns
        ]
        if ranks != sorted(ranks):
            yield "the concerns are not listed worst first", f"{call['via']} at {h.at(call['asked'])}"
        named = [
            name
            for concern in concerns
            if concern["kind"] == "guest_lost"
            for name in concern["subjects"]
        ]
        if len(named) < 20 and {cell["available"] for cell in call["answer"]["cells"]} == {True}:
            for name, start, end in spans:
                if start + 3 < call["asked"] and call["answered"] < end and name not in named:
                    yield "a lost guest is no concern", f"{name} at {h.at(call['asked'])} by {call['via']}"


@rule(75, beyond_the_store=True)
def roles_hold(h):
    for call in each(
        h, (c for c in h.entries["call"] if c["role"] not in ("admin", "host") and c["status"])
    ):
        if call["status"] != (401 if call["role"] == "nobody" else 403):
            yield "a token did more than its role allows", f"{call['role']} got {call['status']} for {call['path']}"


@rule(259, beyond_the_store=True)
def a_hosts_token_reaches_no_other_hosts_guest(h):
    """Its controller must first find the guest, which may be gone or in a cell with no leader."""
    for call in each(h, (c for c in h.calls["trespass"] if c["status"])):
        if call["status"] not in (403, 404, 503):
            yield "a host's token was not refused for another host's guest", f"{call['path']} got {call['status']} at {h.at(call['asked'])}"
