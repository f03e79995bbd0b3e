"""Shows that each rule can fail: it falsifies one fact of a real record, and expects that rule to object."""

import collections

from tests.promises.history import (
    PENDING_S,
    History,
    busy,
    completed,
    done,
    every_view,
    ran,
    refused,
    standing,
)
from tests.promises.judging import RULES
from tests.promises.rules import disks, enrolments, guests, jobs, moves, reports, rolls, writes

LIES = collections.defaultdict(list)


def lie(number):
    """Each lie yields the changes that it could make, as (a dict of the record, its new values). The first few are tried.

    A lie is for every rule of that number, or for one rule, which is then told no others.
    """
    return lambda function: LIES[number].append(function) or function


def views(h, noun, **wanted):
    return [view for _, view in every_view(h, noun) if wanted.items() <= view.item.items()]


def untouched(h):
    return [
        p
        for p in h.rest["processes"]
        if p["steps"] and not h.harm(p["vm"]) and not h.deletion_asked(p["vm"])
    ]


def drop(call, id):
    return call["answer"], {
        "items": [
            item for item in call["answer"]["items"] if id not in (item["id"], item.get("uid"))
        ]
    }


def last_listing(h, noun):
    return [call for call in h.calls[f"list {noun}s"] if call.get("whole")][-1]


def while_standing(h, noun, op, undone_by):
    return (
        view
        for id, view in every_view(h, noun)
        if standing(h, op, undone_by, id, view.asked, view.answered)
    )


def lives_for(h, seconds):
    return [life for life in h.entries["life"] if life["last_seen"] > life["created"] + seconds]


def lose(h, names):
    """Such a guest makes no step at the end, or is gone though its deletion was refused."""
    for name in names:
        yield from ((p, {"steps": False}) for p in h.rest["processes"] if p["vm"] == name)
        yield from ((call, {"status": 409}) for call in h.calls["delete", name] if done(call))


def source_lost_power(h, source, destination):
    """Its guest had arrived whole."""
    move = h.move_that_made(destination) or {}
    return move.get("whole") and any(fault["kind"] == "power_off" for fault in h.deaths(source))


def overtaken(h, noun, op, undone_by):
    """The views that follow a write which overtook an unsure request for the opposite."""
    for id, view in every_view(h, noun):
        if (write := standing(h, op, [undone_by], id, view.asked, view.answered)) and any(
            not done(c) and not refused(c) and 0 < write["asked"] - c["answered"] < PENDING_S
            for c in h.calls[undone_by, id]
        ):
            yield view


def after_a_loss(h, noun, op, undone_by):
    for id, view in every_view(h, noun):
        if (write := standing(h, op, undone_by, id, view.asked, view.answered)) and any(
            write["answered"] < loss["began"] < view.asked for loss in h.entries["loss"]
        ):
            yield view


def prolonged_moves(h, ceiling):
    for job in list(h.views["job"]):
        moves = [move for move in h.moves_of(job) if move["state"] == "completed"]
        if h.first_request(job).get(ceiling) == 1 and len(moves) > 1:
            yield from ((move, {"ended_at": move["ended_at"] + 60}) for move in moves)


lie(1)(lambda h: ((a, {"last_access": b["runs"][0][0] + 0.001}) for a, b in h.handovers()))
lie(1)(
    lambda h: (
        (b, {"first_steps": [step - 1 for step in b["first_steps"]]}) for _, b in h.handovers()
    )
)
lie(2)(
    lambda h: ((a, {"runs": a["runs"] + [[b["runs"][0][0] + 1, None]]}) for a, b in h.handovers())
)
lie(3)(lambda h: ((life, {"bad_pages": 1}) for life in h.entries["life"]))
lie(3)(lambda h: ((process, {"replay": {"ok": False}}) for process in untouched(h)))
lie(5)(lambda h: ((calm, {"idle": calm["guests"]}) for calm in h.entries["calm"]))
lie(6)(
    lambda h: (
        (vm, {"state": "unknown"})
        for vm in last_listing(h, "vm")["answer"]["items"]
        if vm["state"] == "lost"
    )
)
lie(7)(
    lambda h: (
        (c["answer"], {"pages_missing": 0})
        for c in h.calls["show migration"]
        if c["answer"].get("missing_ranges")
    )
)
lie(10)(lambda h: ((process, {"steps": False}) for process in untouched(h)))
lie(10)(lambda h: lose(h, (b["vm"] for a, b in h.handovers() if source_lost_power(h, a, b))))
lie(11)(lambda h: lose(h, (name for name in list(h.lives) if h.outlived(name, "restart"))))
lie(92)(lambda h: lose(h, (name for name in list(h.lives) if h.outlived(name, "crash"))))
lie(13)(lambda h: ((call, {"status": 500}) for call in h.calls["show status"]))
lie(14)(
    lambda h: (
        (call["answer"], {"items": []})
        for call in h.calls["list newest events"][::-1]
        if done(call)
    )
)
lie(16)(lambda h: [(h.rest, {"died": ["c0"]})])
lie(17)(lambda h: ((calm, {"store_s": None}) for calm in h.entries["calm"]))
lie(18)(
    lambda h: (
        (v.item, {"generation": v.item["generation"] - 1})
        for v in views(h, "vm", generation=3)[::-1]
    )
)
lie(19)(
    lambda h: (
        (cell, {"term": 0})
        for c in h.calls["show status"][::-1]
        if done(c)
        for cell in c["answer"]["cells"]
    )
)
lie(19)(
    lambda h: (
        (cell, {"leader": "another"})
        for c in sorted(
            filter(done, h.calls["show status"]), key=lambda c: c["asked"] - c["answered"]
        )
        if not h.may_be_old(c["via"], c["asked"], c["answered"])
        for cell in c["answer"]["cells"]
        if "leader" in cell
    )
)
lie(22)(lambda h: ((call, {"status": 409}) for call in h.calls["cordon"] if done(call)))
lie(22)(lambda h: ((call, {"status": 422}) for call in h.calls["submit"] if done(call)))
lie(23)(
    lambda h: (
        (calls[1]["answer"], {"created_at": 1})
        for calls in h.submissions.values()
        if len(calls) > 1 and all(map(done, calls))
    )
)
lie(24)(
    lambda h: (
        (b, {"incoming": False, "created": a["last_access"] - 0.1})
        for a, b in h.handovers()
        if len(h.calls["create", a["vm"]]) > 1
    )
)
lie(25)(lambda h: (drop(last_listing(h, "vm"), process["vm"]) for process in untouched(h)))
lie(26)(lambda h: ((view.item, {"labels": []}) for view in views(h, "vm")))
lie(27)(
    lambda h: (
        (view.item, {"state": "running"})
        for view in views(h, "vm", state="deleting")[::-1]
        if view.item.get("generation")
    )
)
lie(28)(
    lambda h: (
        (a := last_listing(h, "vm")["answer"], {"items": a["items"] + [v.item]})
        for v in views(h, "vm", state="deleting")
    )
)
lie(29)(
    lambda h: (
        (view.item, {"host": "r0h0"}) for view in views(h, "vm", state="running", host="r1h1")
    )
)
lie(29)(
    lambda h: (
        (view.item, {"host": a["host"], "generation": a["generation"]})
        for a, b in h.handovers()
        for view in views(h, "vm", id=a["vm"], state="running", generation=b["generation"])[:1]
    )
)
lie(30)(lambda h: ((view.item, {"state": "lost"}) for view in views(h, "vm", state="running")))
lie(31)(
    lambda h: (
        (view.item, {"state": "presumed_lost"})
        for calm in h.entries["calm"]
        for view in [v for v in views(h, "vm") if calm["began"] + 6 < v.asked < calm["ended"]][:3]
    )
)
lie(32)(
    lambda h: (
        (view.item, {"state": "running"})
        for f in h.entries["fault"]
        if "hang" in f["kind"] and "vm" in f
        for view in [
            v for v in views(h, "vm", id=f["vm"]) if f["landed"] + 6 < v.asked < f["ended"]
        ][:1]
    )
)
lie(33)(lambda h: ((view.item, {"verification": {"result": "corrupt"}}) for view in views(h, "vm")))
lie(34)(
    lambda h: (
        (move, {"state": "aborted"}) for move in h.moves.values() if move["state"] == "completed"
    )
)
lie(36)(lambda h: [drop(last_listing(h, "host"), "r0h1")])
lie(37)(
    lambda h: (
        (c["answer"], {"items": c["answer"]["items"][1:]})
        for c in h.calls["list events"]
        if len(c["answer"].get("items", [])) > 2
    )
)
lie(38)(
    lambda h: (
        (call["value"], {"reason": "never heard of"}) for call in h.calls["cordon"] if done(call)
    )
)
lie(39)(lambda h: ((post, {"ids": post["ids"][1:]}) for post in h.entries["webhook"]))
lie(40)(lambda h: ((call, {"exit": 1}) for call in h.calls["submit"] if call.get("exit") == 0))
lie(43)(lambda h: ((view.item, {"safe_to_reboot": True}) for view in views(h, "host", vms=2)))
lie(44)(
    lambda h: (
        (view.item, {"safe_to_reboot": True})
        for view in views(h, "host", vms=0, state="in_service")[::7]
    )
)
lie(45)(
    lambda h: (
        (view.item, {"state": "in_service"})
        for view in while_standing(h, "host", "cordon", ["uncordon"])
    )
)
lie(45)(
    lambda h: (
        (v.item, {"state": "in_service"}) for v in overtaken(h, "host", "cordon", "uncordon")
    )
)
lie(46)(lambda h: ((call, {"status": 409}) for call in h.calls["uncordon"] if done(call)))
lie(47)(
    lambda h: (
        (view.item, {"state": "cordoned"})
        for view in list(while_standing(h, "host", "uncordon", ["cordon"]))[::37]
    )
)
lie(48)(
    lambda h: (
        (view.item, {"state": "in_service"})
        for view in while_standing(h, "host", "declare-dead", ["uncordon"])
    )
)
lie(49)(lambda h: ((view.item, {"state": "dead"}) for view in views(h, "host", state="in_service")))
lie(50)(lambda h: ((life, {"mib": 161}) for life in lives_for(h, 1)))
lie(51)(
    lambda h: (
        (h.requests[life["vm"]], {"host_selector": "side=c"})
        for life in h.entries["life"]
        if ran(life)
    )
)
lie(52)(
    lambda h: ((view.item, {"patch_level": "level0"}) for view in views(h, "host", reachable=True))
)
lie(53)(
    lambda h: (
        drop(last_listing(h, "job"), job["id"])
        for job in last_listing(h, "job")["answer"]["items"][::-1]
    )
)
lie(jobs.open_jobs_are_kept)(
    lambda h: [(a := last_listing(h, "job")["answer"], {"parked": a["parked"] - 1})]
)
lie(54)(lambda h: ((job, {"state": "paused"}) for job in last_listing(h, "job")["answer"]["items"]))
lie(55)(
    lambda h: (
        (view.item, {"state": "running"}) for view in while_standing(h, "job", "pause", ["resume"])
    )
)
lie(56)(
    lambda h: ((view.item, {"state": "running"}) for view in while_standing(h, "job", "cancel", []))
)
lie(57)(
    lambda h: (
        (view.item["request"], {"bandwidth_mbit": 1})
        for view in while_standing(h, "job", "change", [])
    )
)
lie(58)(
    lambda h: (
        (life, {"last_seen": end["ended_at"] + 1})
        for job, _, end in completed(h, "evacuate")
        for m in h.moves_of(job)
        for life in h.lives[m["vm"]]
        if life["host"] == m["source"]
    )
)
lie(59)(lambda h: ((request, {"destination": "r9h9"}) for _, request, _ in completed(h, "migrate")))
lie(60)(
    lambda h: (
        (move, {"state": "lost"}) for move in h.moves.values() if move["state"] == "completed"
    )
)
lie(61)(lambda h: prolonged_moves(h, "max_in_flight"))
lie(61)(lambda h: prolonged_moves(h, "max_per_host"))
lie(62)(
    lambda h: (
        (request, {"not_before": end["ended_at"]}) for _, request, end in completed(h, "migrate")
    )
)
lie(63)(
    lambda h: (
        (m, {"ended_at": m["ended_at"] + 1000})
        for m in h.moves.values()
        if m["state"] == "completed" and "tier=db" in h.requests[m["vm"]]["labels"]
    )
)
lie(64)(
    lambda h: (
        (line, {"step": "1"})
        for line in h.entries["hook"]
        if (line["when"], line["step"]) == ("before", "0")
    )
)
lie(65)(
    lambda h: (
        (life, {"last_seen": run["began"] + 1})
        for run in h.patches
        for life in h.lives_on[run["host"]][:1]
    )
)
lie(66)(lambda h: ((run, {"exit": 1}) for run, _ in rolls.first_guests_after_patches(h)))
lie(67)(lambda h: ((run, {"ended": run["ended"] + 1000}) for run in h.patches))
lie(68)(lambda h: ((check, {"time": 0}) for check in h.entries["health"]))
lie(69)(lambda h: ((run, {"exit": 1}) for run in h.patches))
lie(70)(lambda h: ((runs[0], {"ended": runs[1]["began"]}) for _, _, runs in h.rolls() if runs[1:]))
lie(71)(
    lambda h: (
        (runs[0], {"ended": runs[-1]["ended"]})
        for _, request, runs in h.rolls()
        if runs[1:] and request.get("max_hosts_down") == 1
    )
)
lie(72)(
    lambda h: ((request, {"patch_level": "level0"}) for _, request, _ in completed(h, "rolling"))
)
lie(rolls.a_patched_host_is_taken_back)(
    lambda h: ((v.item, {"state": "cordoned"}) for v in views(h, "host", patched=True)[::7])
)
lie(rolls.a_host_is_patched_once)(
    lambda h: ((b, {"host": a["host"]}) for *_, runs in h.rolls() for a, b in zip(runs, runs[1:]))
)
lie(rolls.a_host_is_patched_once)(
    lambda h: ((call, {"status": 409}) for call in h.calls["retry"] if done(call))
)
lie(79)(lambda h: ((reading, {"verdict": {"ok": False}}) for reading in h.entries["reading"]))
lie(21)(
    lambda h: (
        (v.item, {"state": "running"})
        for loss in h.entries["loss"]
        if loss["restored"]
        for v in views(h, "job")
        if v.item["created_at"] < loss["began"] < loss["ended"] < v.asked
    )
)
lie(83)(
    lambda h: (
        (view.item, {"safe_to_reboot": True}) for view in views(h, "host", state="in_service")[::37]
    )
)
lie(85)(
    lambda h: (
        (view.item, {"state": "halted"})
        for view in views(h, "job", state="running", kind="evacuate")
    )
)
lie(88)(lambda h: ((view.item["vms"], {"lost": 1}) for view in views(h, "job", state="completed")))
lie(89)(
    lambda h: (
        (call["answer"], {"concerns": []})
        for call in h.calls["show status"][::7]
        if "guest_lost" in str(call["answer"])
    )
)
lie(90)(lambda h: ((view.item, {"state": "conflict"}) for view in views(h, "vm")))
lie(95)(lambda h: ((call["value"], {"set": ["mark=0"]}) for call in h.calls["label"] if done(call)))
lie(guests.a_label_outlasts_the_store)(
    lambda h: ((v.item, {"labels": []}) for v in after_a_loss(h, "vm", "label", []))
)
lie(115)(lambda h: ((call, {"status": 404}) for call in h.calls["show vm"] if done(call)))
lie(117)(lambda h: ((v.item, {"verification": {"result": "pending"}}) for v in views(h, "vm")))
lie(125)(
    lambda h: (
        (call["answer"], {"safe_to_reboot": True, "incarnation": first.item["incarnation"]})
        for call in reversed(h.calls["show host"])
        if done(call) and "incarnation" in (first := h.views["host"][call["subject"]][0]).item
    )
)
lie(126)(
    lambda h: (
        (call["answer"], {"safe_to_reboot": True})
        for run in h.patches
        for call in h.calls["show host", run["host"]]
        if done(call) and run["began"] < call["asked"] < run["ended"]
    )
)
lie(127)(
    lambda h: (
        (v.item, {"state": "in_service"}) for v in after_a_loss(h, "host", "cordon", ["uncordon"])
    )
)
lie(75)(
    lambda h: (
        (call, {"status": 200})
        for call in h.calls["cordon"]
        if refused(call) and call["role"] == "viewer"
    )
)
lie(144)(lambda h: ((m, {"cause": "none"}) for m in h.moves.values() if m["state"] == "aborted"))
lie(145)(
    lambda h: (
        (cut, {"landed": a["created"], "healing": b["last_access"] + 1})
        for a, b in h.handovers()
        for cut in h.partings(a["host"], b["host"])
    )
)
lie(152)(
    lambda h: (
        (e, {"state": "running"})
        for e in h.all_events()
        if (e["kind"], e.get("state")) == ("job", "completed")
    )
)
lie(jobs.a_job_shows_only_the_mode_that_it_named)(
    lambda h: ((view.item["request"], {"mode": "hybrid"}) for view in views(h, "job"))
)
lie(155)(
    lambda h: (
        (move, {"state": "lost"})
        for a, b in h.handovers()
        if h.deaths(a) and (move := h.move_that_made(b))
    )
)
lie(156)(lambda h: ((detour, {"arrived": False}) for detour in h.entries["detour"]))
lie(157)(lambda h: ((move, {"forwarder": move["source"]}) for move in h.moves.values()))
lie(158)(
    lambda h: (
        (move, {"started_at": cut["landed"] + 0.01, "ended_at": cut["healing"]})
        for move in h.moves.values()
        for cut in h.partings(move["source"], move["destination"])
        if cut["healing"] > cut["landed"] + 15
    )
)
lie(159)(
    lambda h: (
        (run, {"ended": runs[-1]["ended"]})
        for _, request, runs in h.rolls()
        for run in runs[:-1]
        if "max_hosts_down_per_rack" in request
    )
)
lie(160)(
    lambda h: (
        (move, {"started_at": move["started_at"] - 2})
        for move in h.moves.values()
        if "notice_s" in h.policy_of(move["vm"])
    )
)
lie(160)(lambda h: ((e, {"kind": "vm"}) for e in h.all_events() if e["kind"] == "notice"))
lie(161)(
    lambda h: ((call["answer"], {"items": []}) for call in h.calls["show report"] if done(call))
)
lie(163)(
    lambda h: (
        (move, {"whole": True})
        for move in h.moves.values()
        if h.policy_of(move["vm"]).get("whole_handover_ms") == 0
    )
)
lie(169)(lambda h: ((run, {"given": ["", ""]}) for run in h.patches))
lie(enrolments.a_host_with_a_domain_is_not_safe)(
    lambda h: (
        (view.item, {"state": "safe_to_reboot"})
        for domain in h.entries["domain"]
        for view in h.views["host"][domain["host"]]
        if domain["began"] + enrolments.NOTICED_S < view.asked
    )
)
lie(enrolments.an_enrolled_qemu_runs_until_its_guest_leaves)(
    lambda h: (
        (domain, {"last_seen": domain["began"], "gone": domain["began"] + 0.1})
        for domain in h.entries["domain"]
    )
)
lie(enrolments.a_domain_becomes_one_guest)(
    lambda h: (
        (view.item, {"uid": "another"})
        for domain in h.entries["domain"]
        for view in views(h, "vm", id=domain["vm"], state="running")
    )
)
lie(enrolments.an_enrolment_takes_only_its_domain)(
    lambda h: (
        (item, {"domain": "another"})
        for call in filter(done, h.calls["enrol"])
        for item in call["answer"]["items"]
    )
)

lie(writes.a_busy_refusal_changes_nothing)(
    lambda h: ((c, {"status": 503, "answer": {"busy": True}}) for c in h.calls["tag"] if done(c))
)
lie(writes.a_stop_is_always_let_in)(
    lambda h: ((c, {"status": 503, "answer": {"busy": True}}) for c in h.calls["stop nothing"])
)
lie(250)(lambda h: ((c, {"status": 200}) for c in h.calls["tag"][::-1] if busy(c)))
lie(250)(lambda h: ((c["value"], {"set": ["tag0=0"]}) for c in h.calls["tag"][::-1] if done(c)))
lie(251)(
    lambda h: (
        (view.item, {"labels": []})
        for uid in h.views["vm"]
        for view in h.views["vm"][uid][-1:]
        if h.calls["tag", uid]
    )
)
lie(231)(
    lambda h: ((r, {"verdict": {"ok": False}}) for r in enrolments.readings_after_first_moves(h))
)
lie(252)(
    lambda h: (
        (domain, {"last_seen": move["ended_at"], "gone": move["ended_at"] + 0.01})
        for domain, move, _ in enrolments.first_moves(h)
        if move["state"] == "aborted"
    )
)
lie(253)(
    lambda h: (
        (move, {"mode": "postcopy"})
        for move in moves.planned_here(h)
        if h.first_request(move["job"]).get("mode") == "hybrid"
    )
)
lie(235)(
    lambda h: (
        (move, {"whole": False})
        for move in h.moves.values()
        if h.policy_of(move["vm"]).get("never_split")
    )
)
lie(235)(
    lambda h: (
        (move, {"mode": "postcopy"})
        for move in h.moves.values()
        if "max_lost_ms" in h.policy_of(move["vm"])
    )
)
lie(disks.saved_writes_are_kept)(
    lambda h: ((c["verdict"], {"ok": False}) for c in h.entries["copy"])
)
lie(disks.saved_writes_are_kept)(
    lambda h: ((p["replay"], {"bad_blocks": 1}) for p in h.rest["processes"])
)
lie(disks.a_guest_runs_only_on_the_true_copy)(
    lambda h: ((mark, {"state": "ARRIVING"}) for _, mark in disks.marks_in_use(h))
)
lie(disks.a_guest_runs_only_on_the_true_copy)(
    lambda h: (
        (mark, {"state": "CURRENT"}) for mark in h.entries["mark"] if mark["state"] == "SET_ASIDE"
    )
)
lie(242)(lambda h: ((mark, {"state": "SET_ASIDE"}) for _, mark in disks.last_marks(h)))
lie(243)(
    lambda h: (
        (mark, {"state": "LEAVING"}) for mark in h.entries["mark"] if mark["state"] == "SET_ASIDE"
    )
)
lie(disks.a_real_vms_confirmed_writes_are_kept)(
    lambda h: ((c, {"wrong_blocks": 1}) for e in h.entries["files"] for c in disks.true_files(e))
)
lie(disks.a_real_vms_confirmed_writes_are_kept)(
    lambda h: ((c, {"mark": "SET_ASIDE"}) for e in h.entries["files"] for c in disks.true_files(e))
)
lie(disks.only_a_true_file_is_at_its_path)(
    lambda h: (
        (c, {"has_path": True})
        for e in h.entries["files"]
        for c in e["copies"]
        if not c["has_path"]
    )
)
lie(246)(lambda h: ((b, {"digest": "other"}) for b in h.entries["last_base"] if b["digest"]))
lie(246)(lambda h: ((b, {"digest": None}) for b in h.entries["last_base"] if b["digest"]))
lie(255)(lambda h: ((c["answer"], {"job_s": 1e6}) for c in reports.tables(h)))
lie(255)(lambda h: ((c["answer"]["moves"], {"ended": 0, "aborted": 0}) for c in reports.tables(h)))
lie(255)(
    lambda h: (
        (phase, {"half_s": phase["last_s"] + 1})
        for c in reports.tables(h)
        for phase in c["answer"].get("phases", [])
        if "last_s" in phase
    )
)
lie(256)(
    lambda h: (
        (host["readiness"], {"findings": []})
        for c in filter(done, h.calls["list readiness"])
        for host in c["answer"]["items"]
        if "readiness" in host and not host["reachable"]
    )
)
lie(259)(lambda h: ((call, {"status": 200}) for call in h.calls["trespass"]))


def is_caught(record, check, changes, honest):
    for _, (part, values) in zip(range(25), changes):
        before = dict(part)
        part.update(values)
        caught = set(check(History(record))) - honest
        part.clear()
        part.update(before)
        if caught:
            return True
    return False


def try_all(records, rows=None):
    """A rule that fails on an honest record has shown that it can. Several records give the rarer lies a place."""
    missed = 0
    for number, check, _ in sorted(RULES, key=lambda one: one[0]):
        lies = (LIES[check] or LIES[number]) if not rows or number in rows else []
        for index, changes in enumerate(lies, 1):
            verdict = "NOT caught"
            for record in records:
                honest = set(check(history := History(record)))
                if is_caught(record, check, changes(history), honest):
                    verdict = "caught"
                    break
                verdict = (
                    "not tried, but the rule fails on the honest record" if honest else verdict
                )
            missed += verdict == "NOT caught"
            print(f"P{number} {check.__name__}, lie {index}: {verdict}")
    return int(missed > 0 or any(not (LIES[check] or LIES[number]) for number, check, _ in RULES))
