"""Rules on floods of changes, which a controller stores in batches or refuses as busy."""

import collections
import math

from tests.promises.history import between, busy, done, every_view, rivals
from tests.promises.judging import each, rule

STOPS = ("pause", "cancel", "abort", "stop nothing")


def label_in(call):
    return call["value"]["set"][0]


def first_sightings(h):
    """For each label, when an answer first had it."""
    seen = {}
    for _, view in every_view(h, "vm"):
        for label in view.item.get("labels", []):
            seen[label] = min(view.answered, seen.get(label, math.inf))
    return seen


def forgotten_tags(h, known_by):
    """The views that lack a write, and any later one of its key, after `known_by(write)`."""
    for uid, views in h.views["vm"].items():
        name, by_key = h.name_of[uid], collections.defaultdict(list)
        for call in h.calls["tag", uid]:
            by_key[label_in(call).split("=")[0]].append(call)
        # A deleted guest's record is gone, so it may come back with older labels, as in P95.
        views = [
            view
            for view in (views if by_key else [])
            if not (h.deletion_asked(name, view.answered) and h.called_dead(name, view.answered))
        ]
        for calls in by_key.values():
            known = [(known_by(call), call) for call in calls if call["asked"] > h.start]
            known.sort(key=lambda pair: -pair[1]["asked"])
            for view in views:
                write = next((call for moment, call in known if moment < view.asked), None)
                labels = view.item.get("labels", [])
                if not write or not h.counted() or label_in(write) in labels:
                    continue
                later = between(calls, write["asked"], view.answered)
                later = rivals(calls, write, view.answered) if done(write) else later
                if not any(label_in(call) in labels for call in later):
                    yield f"{name} got {label_in(write)} at {h.at(write['asked'])}, and has {labels} {h.told(view)}"


@rule(250)
def each_write_of_a_flood_is_kept(h):
    for example in forgotten_tags(h, lambda call: call["answered"] if done(call) else math.inf):
        yield "a write that was acknowledged in a flood is not shown", example


@rule(251)
def what_was_shown_is_stored(h):
    seen = first_sightings(h)
    for example in forgotten_tags(h, lambda call: seen.get(label_in(call), math.inf)):
        yield "a write that one answer had shown was later gone", example


@rule(230, beyond_the_store=True)
def a_busy_refusal_changes_nothing(h):
    """P22 judges the other kinds of change, since `busy` counts as a refusal."""
    seen = first_sightings(h)
    for call in each(h, filter(busy, h.calls["tag"])):
        if label_in(call) in seen:
            yield "a change that was refused as busy was carried out", f"{label_in(call)} at {h.at(call['asked'])}"


@rule(230, beyond_the_store=True)
def a_stop_is_always_let_in(h):
    for call in each(h, (call for op in STOPS for call in h.calls[op] if call["status"])):
        if busy(call):
            yield "a request to stop work was refused as busy", f"{call['path']} at {h.at(call['asked'])}"
