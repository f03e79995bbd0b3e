"""Rules on what really happened to guests and their memory."""

import itertools
import math

from tests.promises.history import at_rest, done
from tests.promises.judging import each, rule


@rule(1, beyond_the_store=True)
def one_host_runs_each_guest(h):
    for name in list(h.lives):
        for a, b in each(h, itertools.pairwise(h.line(name))):
            if (
                a["last_access"] > b["runs"][0][0]
                or a["last_steps"] != b["first_steps"]
                or b["generation"] != a["generation"] + 1
            ):
                yield "a process did not begin where the one before had stopped", f"{name} on {a['host']} and {b['host']} at {h.at(b['runs'][0][0])}"


@rule(2, beyond_the_store=True)
def a_source_never_resumes(h):
    for name in list(h.lives):
        for a, b in each(h, itertools.pairwise(h.line(name))):
            if a["runs"][-1][0] > b["runs"][0][0] or a["runs"][-1][1] is None:
                yield "a source ran on after the handover", f"{name} on {a['host']} at {h.at(a['runs'][-1][0])}"


@rule(3, beyond_the_store=True)
def memory_is_right(h):
    for life in each(h, h.entries["life"]):
        if life["bad_pages"]:
            yield "a guest read a bad page", f"{life['vm']} on {life['host']}"
    for process in each(h, (p for p in h.rest["processes"] if p["steps"])):
        if not process["replay"]["ok"] and not h.harm(process["vm"]):
            yield "a guest differs from its replay", f"{process['vm']} on {process['host']}: {process['replay']}"


@rule(5, beyond_the_store=True)
def guests_run_after_a_heal(h):
    for calm in h.entries["calm"]:
        end = calm["began"] + 10
        for name in each(h, calm["guests"]):
            hung = any(
                f["kind"] == "firmware_hangs"
                and f["vm"] == name
                and f["began"] < end
                and f["ended"] > calm["began"]
                for f in h.entries["fault"]
            )
            if name in calm["idle"] and not (
                hung or h.harm(name, end) or h.deletion_asked(name, end)
            ):
                yield "a guest made no step in 10 s with no fault" + " (a host of it was declared dead)" * h.called_dead(
                    name, end
                ), f"{name} from {h.at(calm['began'])}"


@rule(6, beyond_the_store=True)
def a_loss_is_reported(h):
    for name, steps, shown in each(h, (guest for guest in at_rest(h) if h.harm(guest[0]))):
        if not steps and any(vm["state"] not in ("lost", "failed") for vm in shown):
            yield "a dead guest is not shown as lost", f"{name} is {shown[0]['state']} at the end"


@rule(7, beyond_the_store=True)
def a_loss_is_exact(h):
    for call in each(
        h,
        (c for c in h.calls["show migration"] if done(c) and c["answer"].get("missing_ranges")),
    ):
        move = call["answer"]
        if len(move["missing_ranges"]) < 2048 and sum(move["missing_ranges"][1::2]) != move.get(
            "pages_missing"
        ):
            yield "the missing ranges don't add up to the missing pages", move["id"]


def died_unharmed(h):
    for name, steps, shown in at_rest(h):
        lost = [
            v
            for uid, views in h.views["vm"].items()
            if h.name_of[uid] == name
            for v in views
            if v.item["state"] == "lost"
        ]
        lost = [
            view
            for view in lost
            if all(life["last_access"] < view.answered for life in h.lives[name])
        ]  # not one that was retracted
        # A guest that was deleted once it was shown as lost is judged by that moment.
        if (
            not steps
            and (not h.deletion_asked(name) or (lost and not h.called_dead(name)))
            and not h.booted_twice(name)
        ):
            by = min((v.answered for v in lost), default=math.inf)
            if not h.harm(name, by) and not h.deletion_asked(name, by):
                yield name, f"{name} last ran on {h.line(name)[-1]['host']} at {h.at(h.line(name)[-1]['last_access'])}, and is {shown and shown[0]['state'] or 'deleted'}"


@rule(10, beyond_the_store=True)
def only_a_kill_costs_a_guest(h):
    h.cases += sum(not h.harm(name) and not h.deletion_asked(name) for name, *_ in at_rest(h))
    for _, example in died_unharmed(h):
        yield "a guest is dead though nothing that it needed was killed", example


@rule(11, beyond_the_store=True)
def an_agents_restart_is_safe(h):
    h.cases += sum(h.outlived(name, "restart") for name, *_ in at_rest(h))
    for name, example in died_unharmed(h):
        if h.outlived(name, "restart"):
            yield "a planned restart of an agent lost a guest", example


@rule(92, beyond_the_store=True)
def an_image_outlives_its_process_and_its_agent(h):
    h.cases += sum(h.outlived(name, "crash") for name, *_ in at_rest(h))
    for name, example in died_unharmed(h):
        if h.outlived(name, "crash"):
            yield "a split guest died with its old process and its source's agent", example


@rule(79, beyond_the_store=True)
def a_real_vm_keeps_its_data(h):
    for reading in each(h, (r for r in h.entries["reading"] if "error" not in r["verdict"])):
        if not reading["verdict"]["ok"]:
            yield "a real VM gave back wrong data, or its kernel logged a bug", f"{reading['vm']} at {h.at(reading['time'])}: {reading['verdict']}"
