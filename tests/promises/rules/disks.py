"""Rules on local disks: what their copies hold, and what their marks say."""

import collections

from tests.promises.history import ran
from tests.promises.judging import each, rule
from tests.promises.rules.hosts import safe_views


def marks_by_copy(h):
    marks = collections.defaultdict(list)
    for mark in h.entries["mark"]:
        marks[mark["copy"]].append(mark)
    return marks


def held_in(mark, start, end):
    return mark["until"] > start and mark["since"] < end


def marks_in_use(h):
    """(a process, a mark that its copy had while it ran the guest)"""
    marks = marks_by_copy(h)
    for life in filter(ran, h.entries["life"]):
        for mark in marks[life.get("copy")]:
            if held_in(mark, life["runs"][0][0], life["last_access"]):
                yield life, mark


def last_marks(h):
    """(the last process to run a guest, a mark that its copy had since, before any deletion was asked for)"""
    marks = marks_by_copy(h)
    for name in list(h.lives):
        for life in h.line(name)[-1:]:
            for mark in marks[life.get("copy")]:
                if mark["until"] > life["runs"][0][0] and not h.deletion_asked(name, mark["since"]):
                    yield life, mark


@rule(240, beyond_the_store=True)
def saved_writes_are_kept(h):
    for copy in each(h, h.entries["copy"]):
        name, verdict = copy["vm"], copy["verdict"]
        is_needed = not h.deletion_asked(name) and copy["pid"] in [
            life["pid"] for life in h.line(name)[-1:]
        ]
        if not verdict["ok"] and (is_needed or not verdict.get("is_gone")):
            yield "a disk lacks a write that its guest had saved", f"{name} on {copy['host']}, of {copy['saved']}: {verdict}"
    for process in each(h, (p for p in h.rest["processes"] if "bad_blocks" in p["replay"])):
        if process["replay"]["bad_blocks"]:
            yield "a disk differs from its replay", f"{process['vm']} on {process['host']}: {process['replay']}"


@rule(240, beyond_the_store=True)
def a_guest_runs_only_on_the_true_copy(h):
    for life, mark in each(h, marks_in_use(h)):
        if mark["state"] not in ("CURRENT", "LEAVING"):
            yield f"a guest ran on a copy that was marked {mark['state']}", f"{life['vm']} on {life['host']} at {h.at(mark['since'])}"
    marks = marks_by_copy(h)
    for source, destination in h.handovers():
        for mark in each(h, marks[source.get("copy")]):
            if mark["state"] == "CURRENT" and mark["until"] > destination["runs"][0][0]:
                yield "a stale copy was marked as the true one", f"{source['vm']} on {source['host']} at {h.at(mark['until'])}"


@rule(242, beyond_the_store=True)
def the_true_copy_is_not_set_aside(h):
    for life, mark in each(h, last_marks(h)):
        if mark["state"] == "SET_ASIDE":
            yield "a guest's only true copy was set aside", f"{life['vm']} on {life['host']} at {h.at(mark['since'])}"


@rule(243, beyond_the_store=True)
def a_host_with_a_copy_in_doubt_is_not_safe(h):
    for mark in each(h, (mark for mark in h.entries["mark"] if mark["state"] == "LEAVING")):
        for view in safe_views(h, mark["host"]):
            if mark["since"] < view.asked and view.answered < mark["until"]:
                yield "a host with a copy in doubt was called safe", f"{mark['host']} with {mark['copy']} {h.told(view)}"


def true_files(entry):
    """The copies that Ferry will not delete, and that have every confirmed write."""
    kept = [copy for copy in entry["copies"] if copy["mark"] not in ("SET_ASIDE", "ARRIVING")]
    return [copy for copy in kept if not copy["wrong_blocks"]]


@rule(245, beyond_the_store=True)
def a_real_vms_confirmed_writes_are_kept(h):
    """Even if it was lost or deleted."""
    for entry in each(h, h.entries["files"]):
        if not true_files(entry):
            yield "no file has all of a real VM's confirmed writes", f"{entry['vm']}, of {entry['confirmed']}: {entry['copies']}"


@rule(245, beyond_the_store=True)
def only_a_true_file_is_at_its_path(h):
    for entry in each(h, h.entries["files"]):
        exposed = [copy for copy in entry["copies"] if copy["has_path"]]
        if len(exposed) > 1 or any(copy not in true_files(entry) for copy in exposed):
            yield "a real VM could be started from a stale file", f"{entry['vm']}: {exposed}"


@rule(246, beyond_the_store=True)
def no_base_is_changed_or_deleted(h):
    given = {base["host"]: base["digest"] for base in h.entries["base"]}
    for last in each(h, (b for b in h.entries["last_base"] if b["digest"] or b["host"] in given)):
        if last["digest"] not in given.values():
            yield "a base was changed or deleted", last["host"]
