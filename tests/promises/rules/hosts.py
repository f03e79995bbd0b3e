"""Rules on hosts: when they are safe, closed, dead or full."""

import itertools

from tests.promises.history import (
    View,
    between,
    done,
    every_view,
    held_by_jobs,
    is_closed,
    level_of,
    outlasts_a_lost_store,
    ran,
    rivals,
    standing,
    there,
)
from tests.promises.judging import each, rule


def safe_views(h, host):
    by_cli = [View(c["asked"], c["answered"], "cli", {}) for c in h.calls["safe", host] if done(c)]
    return [view for view in h.views["host"][host] if view.item["safe_to_reboot"]] + by_cli


@rule(43, beyond_the_store=True)
def safe_is_true(h):
    for host in h.fleet["hosts"]:
        for view in each(h, safe_views(h, host)):
            for life in h.lives_on[host]:
                if there(life, view.asked, view.answered):
                    yield "a host with a guest's process was called safe", f"{host} with {life['vm']} {h.told(view)}"


@rule(44, beyond_the_store=True)
def safe_stays_safe(h):
    for host in h.fleet["hosts"]:
        views = safe_views(h, host)
        for life in h.lives_on[host]:
            view = max(
                (v for v in views if v.answered < life["created"]),
                key=lambda v: v.asked,
                default=None,
            )
            # The lab's reboots are so short that the API may still tell of the boot before.
            if view and not h.reboots(host, view.asked - 3, life["created"]):
                patched = any(
                    run["host"] == host
                    and run["began"] < life["created"]
                    and run["ended"] + 30 > view.asked
                    for run in h.patches
                )  # P66 judges those
                # `patched` opens a host only when its health command has passed.
                patched = patched or (
                    "health is being checked" in view.item.get("reason", "")
                    and between(h.calls["patched", host], view.asked - 5, view.answered)
                )
                reopened = between(h.reopenings(host), view.asked, life["created"])
                if not patched and h.counted() and not reopened:
                    yield "a host that was called safe took a guest", f"{host} was safe {h.told(view)}, and got {life['vm']} at {h.at(life['created'])}"


@rule(45)
def a_cordon_is_kept(h):
    for host, view in every_view(h, "host"):
        if cordon := standing(h, "cordon", ["uncordon"], host, view.asked, view.answered):
            h.counted()
            reasons = [
                c["value"]["reason"] for c in rivals(h.calls["cordon", host], cordon, view.answered)
            ]
            state, reason = view.item["state"], view.item.get("reason", "")
            wrong_reason = (
                state in ("cordoned", "safe_to_reboot", "draining")
                and reason not in reasons
                and not any(word in reason for word in ("patch", "failed in a roll"))
            )
            if state == "in_service" or wrong_reason:
                yield "an acknowledged cordon is not shown", f"{host} was cordoned at {h.at(cordon['answered'])}, and is {state} ({reason}) {h.told(view)}"


@rule(46)
def a_cordoned_host_gets_no_guest(h):
    for host in h.fleet["hosts"]:
        was_cordoned = any(map(done, h.calls["cordon", host]))
        for start, end, what in each(h, h.work_given(host) if was_cordoned else []):
            if cordon := standing(h, "cordon", ["uncordon"], host, start, end):
                yield "a cordoned host was given a guest", f"{host} was cordoned at {h.at(cordon['answered'])}, and {what} at {h.at(end)}"
        for life in h.lives_on[host]:
            source = [
                one
                for one in h.line(life["vm"])
                if ran(life) and one["generation"] == life["generation"] - 1
            ]
            stop = source and source[0]["runs"][-1][1]
            if stop and (cordon := standing(h, "cordon", ["uncordon"], host, stop - 2, stop)):
                if not any(
                    f["began"] < stop and f["ended"] + 1 > stop - 2 for f in h.entries["fault"]
                ):
                    yield "a guest was handed over to a host long after its cordon", f"{host} was cordoned at {h.at(cordon['answered'])}, and {life['vm']} stopped for it at {h.at(stop)}"


@rule(47)
def an_uncordon_is_kept(h):
    spans = held_by_jobs(h)
    for host, view in every_view(h, "host"):
        uncordon = standing(h, "uncordon", ["cordon"], host, view.asked, view.answered)
        if uncordon and not any(
            start < view.answered and end > uncordon["asked"] for start, end, _ in spans[host]
        ):
            h.counted()
            if is_closed(view.item):
                yield "an acknowledged uncordon was forgotten", f"{host} was uncordoned at {h.at(uncordon['answered'])}, and is {view.item['state']} {h.told(view)}"


@rule(48)
def a_declaration_is_kept(h):
    for host, view in every_view(h, "host"):
        if (
            call := standing(h, "declare-dead", ["uncordon"], host, view.asked, view.answered)
        ) and h.counted():
            if view.item["state"] not in ("dead", "unreachable", "quarantined", "patching"):
                yield "a host that was declared dead is not quarantined", f"{host} was declared at {h.at(call['answered'])}, and is {view.item['state']} {h.told(view)}"
    for host in h.fleet["hosts"]:
        for start, end, what in h.work_given(host):
            if call := standing(h, "declare-dead", ["uncordon"], host, start, end):
                yield "a quarantined host was given work", f"{host} was declared at {h.at(call['answered'])}, and {what} at {h.at(end)}"


@rule(49, beyond_the_store=True)
def dead_is_true(h):
    for host, view in each(
        h, (pair for pair in every_view(h, "host") if pair[1].item["state"] == "dead")
    ):
        start = view.asked - 60
        if not h.reboots(host, start, view.answered) and not between(
            h.calls["declare-dead", host], start, view.answered
        ):
            yield "a live host is shown as dead", f"{host} {h.told(view)}"


@rule(50, beyond_the_store=True)
def room_is_respected(h):
    for life in each(h, h.entries["life"]):
        now = life["created"]
        if (
            mib := sum(one["mib"] for one in h.lives_on[life["host"]] if there(one, now, now + 0.2))
        ) > h.fleet["host_mib"]:
            yield "a host holds more than its memory", f"{life['host']} had {mib:.0f} MiB at {h.at(now)}"


@rule(51, beyond_the_store=True)
def placement_rules_hold(h):
    for job in list(h.views["job"]):
        for move in (
            h.moves_of(job)
            if (selector := h.first_request(job).get("destination_selector"))
            else []
        ):
            if h.fleet["hosts"][move["destination"]]["label"] != selector:
                yield "a job sent a guest to a host that its selector excludes", f"{job} sent {move['vm']} to {move['destination']}"
    for host, place in h.fleet["hosts"].items():
        lives = [(life, h.requests.get(life["vm"], {})) for life in h.lives_on[host] if ran(life)]
        for life, request in each(h, lives):
            if request.get("host_selector", place["label"]) != place["label"]:
                yield "a guest ran on a host that its selector excludes", f"{life['vm']} on {host}"
        for (a, first), (b, second) in itertools.combinations(lives, 2):
            if (
                first.get("anti_affinity", 1) == second.get("anti_affinity", 2)
                and a["vm"] != b["vm"]
            ):
                if max(a["runs"][0][0], b["runs"][0][0]) < min(a["last_access"], b["last_access"]):
                    yield "guests of one anti-affinity group shared a host", f"{a['vm']} and {b['vm']} on {host} at {h.at(b['created'])}"


@rule(52, beyond_the_store=True)
def a_hosts_facts_are_true(h):
    for host, view in each(
        h, (pair for pair in every_view(h, "host") if pair[1].item["reachable"])
    ):
        if view.item.get("labels") != [h.fleet["hosts"][host]["label"]] or view.item.get(
            "patch_level"
        ) not in level_of(h, host, view.answered):
            yield "a host's labels or level are wrong", f"{host} {h.told(view)}"


@rule(83, beyond_the_store=True)
def a_safe_host_stays_closed_through_reboots(h):
    spans = held_by_jobs(h)
    for host in h.fleet["hosts"]:
        views = safe_views(h, host)
        for life in h.lives_on[host]:
            view = max(
                (v for v in views if v.answered < life["created"]),
                key=lambda v: v.asked,
                default=None,
            )
            if not view:
                continue
            reopened = between(h.reopenings(host), view.asked - 3, life["created"])
            rolled = any(
                start < life["created"]
                and end > view.asked - 3
                and h.submissions[marker][0]["value"]["kind"] == "rolling"
                for start, end, marker in spans[host]
            )
            forgotten = h.all_records_lost(host, view.asked - 3, life["created"])
            if not rolled and not forgotten and h.counted() and not reopened:
                yield "a host that was called safe took a guest, and nobody had opened it", f"{host} was safe {h.told(view)}, and got {life['vm']} at {h.at(life['created'])}"


def safe_answers(h):
    """Only those to a request for that one host."""
    return [c for c in h.calls["show host"] if done(c) and c["answer"].get("safe_to_reboot")]


@rule(125, beyond_the_store=True)
def safe_is_said_of_this_boot(h):
    for call in each(h, safe_answers(h)):
        host = call["subject"]
        first = min(
            view.answered
            for view in h.views["host"][host]
            if view.item.get("incarnation") == call["answer"]["incarnation"]
        )
        if any(
            first < f["began"] and f["landed"] < call["asked"] for f in h.faults["power_off", host]
        ):
            yield "a boot that had ended was called safe", f"{host} at {h.at(call['asked'])} by {call['via']}"


@rule(127, beyond_the_store=True)
def a_cordon_outlasts_the_store(h):
    def remembered(host, start, end):
        cordon = standing(h, "cordon", ["uncordon"], host, start, end)
        return cordon and outlasts_a_lost_store(h, cordon, [host], end) and cordon

    for host, view in every_view(h, "host"):
        if (cordon := remembered(host, view.asked, view.answered)) and h.counted():
            if view.item["state"] == "in_service":
                yield "a cordon was lost with the store", f"{host} was cordoned at {h.at(cordon['answered'])}, and is in service {h.told(view)}"
    for life in h.entries["life"]:
        asked = min((c["asked"] for c in h.calls["create", life["vm"]]), default=0)
        if not life["incoming"] and (cordon := remembered(life["host"], asked, life["created"])):
            yield "a cordoned host got a guest from the next store", f"{life['host']} was cordoned at {h.at(cordon['answered'])}, and got {life['vm']} at {h.at(life['created'])}"
