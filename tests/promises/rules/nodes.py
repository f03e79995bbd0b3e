"""Rules on nodes that fail and come back."""

import collections

from tests.promises.history import View, between, done, every_view, in_order
from tests.promises.judging import each, rule


@rule(13, beyond_the_store=True)
def answers_are_well_formed(h):
    for call in each(h, (c for c in h.entries["call"] if c["via"] != "cli" and c["status"])):
        if (
            call["status"] not in (200, 201, 202, 400, 401, 403, 404, 405, 409, 413, 422, 503)
            or "malformed" in call["answer"]
        ):
            yield "an answer is malformed", f"{call['path']} gave {call['status']} at {h.at(call['asked'])}"


@rule(14)
def a_controller_catches_up_before_it_answers(h):
    reads = [c for c in h.calls["list newest events"] if done(c)]
    views = [
        View(
            c["asked"],
            c["answered"] + 3,
            c["via"],
            (c["answer"]["items"] or [{"id": ""}])[-1]["id"],
        )
        for c in each(h, reads)
    ]
    for _, view in in_order(views, lambda id: id):
        if not view.item:
            yield "a controller that had just started said that there are no events", f"{view.via} at {h.at(view.asked)}"


@rule(16, beyond_the_store=True)
def no_program_dies(h):
    h.counted()
    for machine in h.rest["died"]:
        yield "a program exited by itself", f"{machine} had one"
    for call in h.entries["call"]:
        if call["via"] == "cli" and call["exit"] not in range(6):
            yield "the CLI crashed", f"{call['path']} ended with {call['exit']}"


@rule(17, beyond_the_store=True)
def service_returns(h):
    for calm in each(h, h.entries["calm"]):
        for key, limit_s, what in (("api_s", 30, "the API"), ("store_s", 60, "the store")):
            if calm[key] is None or calm[key] > limit_s:
                yield f"{what} was not whole after {limit_s} s with no fault", f"{h.at(calm['began'])} was the calm's start"


@rule(18)
def answers_never_go_back(h):
    for uid, views in h.views["vm"].items():
        for old, new in in_order(list(each(h, views)), lambda vm: vm.get("generation", 0)):
            if not h.deletion_asked(h.name_of[uid], new.answered):  # P27 and P28 judge those
                yield "a guest's generation went back", f"{h.name_of[uid]} {h.told(old)}, then {h.told(new)}"
    for job, views in h.views["job"].items():
        for old, new in in_order(
            list(
                each(h, (v for v in views if "some of its cells" not in v.item.get("reason", "")))
            ),
            lambda j: j["vms"].get("moved", 0),
        ):
            yield "a job's count of moved guests went back", f"{job} {h.told(old)}, then {h.told(new)}"
    for host, views in h.views["host"].items():
        boots = list(
            dict.fromkeys(
                v.item.get("incarnation") for v in sorted(views, key=lambda v: v.answered)
            )
        )
        for old, new in in_order(
            list(each(h, views)), lambda item: boots.index(item.get("incarnation"))
        ):
            if (
                min(
                    v.answered
                    for v in views
                    if v.item.get("incarnation") == new.item.get("incarnation")
                )
                < old.asked
            ):
                yield "a host's earlier boot was shown again", f"{host} {h.told(old)}, then {h.told(new)}"


@rule(19)
def terms_rise(h):
    cells, leaders = collections.defaultdict(list), collections.defaultdict(set)
    for call in filter(done, h.calls["show status"]):
        for cell in each(h, (cell for cell in call["answer"]["cells"] if "term" in cell)):
            cells[cell["id"]].append(View(call["asked"], call["answered"], call["via"], cell))
            # An earlier release fills in the leader's name only once every cell has answered.
            may_be_mispaired = call["answered"] - call["asked"] >= 0.1 and h.may_be_old(
                call["via"], call["asked"], call["answered"]
            )
            if "leader" in cell and not may_be_mispaired:
                leaders[cell["id"], cell["term"]].add(cell["leader"])
    for cell, views in cells.items():
        for old, new in in_order(views, lambda item: item["term"]):
            yield "a term went back", f"{cell} {h.told(old)}, then {h.told(new)}"
    for (cell, term), names in leaders.items():
        if len(names) > 1:
            yield "a term had two leaders", f"{cell} in term {term}: {sorted(names)}"


@rule(21, beyond_the_store=True)
def a_restored_job_starts_nothing(h):
    for loss in (loss for loss in h.entries["loss"] if loss["restored"]):
        for job, view in every_view(h, "job"):
            if (
                view.item["created_at"] < loss["began"]
                and view.asked > loss["ended"]
                and h.counted()
            ):
                if view.item["state"] == "running" and not between(
                    h.calls["resume", job], loss["began"], view.answered
                ):
                    yield "a job came back from a backup as running", f"{job} {h.told(view)}"
