"""Lists are whole and in order, whichever replicas serve their pages."""

import collections
import math
from urllib.parse import parse_qs, urlparse

from tests.audit.check.order import told


def _query(call, name):
    return parse_qs(urlparse(call.path).query).get(name, [None])[0]


def _lists(record, kind):
    """(first call, last call, items) for each list that was read to its end."""
    walks = collections.defaultdict(list)
    for index, call in enumerate(record.calls):
        if call.method == "GET" and call.parts == [kind] and call.done:
            if not _query(call, "active"):
                walks[call.walk or -index].append(call)
    for pages in walks.values():
        if "next" not in pages[-1].answer and record.era(pages[0]) == record.era(pages[-1]):
            yield pages[0], pages[-1], [item for page in pages for item in page.answer["items"]]


def pages_are_in_order(record):
    for call in record.calls:
        if call.walk and call.done:
            yield len(call.answer["items"]) <= int(_query(call, "limit")), f"{told(call)} too much"
    for kind in ("vms", "hosts", "jobs", "migrations"):
        for _, last, items in _lists(record, kind):
            ids = [item["id"] for item in items]
            keys = [item["created_at"] for item in items] if kind == "jobs" else ids
            yield len(set(ids)) == len(ids), f"{told(last)} of some {kind} twice"
            yield keys == sorted(keys), f"{told(last)} of {kind} out of order"


def lists_are_whole(record):
    """An item that was listed once is in every later list, until it is deleted or the store is
    lost.
    """
    for kind in ("vms", "hosts", "jobs"):
        known = collections.defaultdict(dict)
        for name, sightings in record.sightings(kind).items():
            deletes = record.writes("DELETE", kind, name)
            until = min((call.sent for call in deletes), default=math.inf)
            for call, _ in sightings:
                known[record.era(call)].setdefault(name, (call.got, until))
        known.pop(None, None)
        for first, last, items in _lists(record, kind):
            spans = known[record.era(first)].items()
            due = {
                name for name, (since, until) in spans if since < first.sent and last.got < until
            }
            missing = sorted(due - {item["id"] for item in items})
            yield not missing, f"{told(last)} of {kind} without {missing[:5]}"


def events_have_one_order(record):
    """Whoever is asked, and whenever, the same event follows a given one."""
    following = {}
    for call in record.calls:
        era = record.era(call)
        if call.done and call.parts == ["events"] and era is not None:
            before = _query(call, "after")
            for event in call.answer["items"]:
                first = following.setdefault((era, before), event)
                yield first == event, f"{told(call)} that {event['id']} follows {before}"
                before = event["id"]


def _only_in_a_log(record, call):
    """Whether the event is in a controller's log. A crash may lose events from the store, but not
    from there.
    """
    killed = any(
        fault.do in ("crash", "power_off") and call.sent < fault.done and fault.time < call.got + 1
        for fault in record.faults
        if call.at in fault.targets[0].split("+")
    )
    return killed and (call.at, call.answer["id"]) in record.logged_requests


def the_audit_trail_is_whole(record):
    trail = {e.get("job") for e in record.last("events").values() if e["kind"] == "audit"}
    for call in record.writes("POST", "jobs"):
        if call.status == 201 and record.era(call) == len(record.amnesia):
            kept = call.answer["id"] in trail or _only_in_a_log(record, call)
            yield kept, f"nobody asked for {call.answer['id']}"


CHECKS = [pages_are_in_order, lists_are_whole, events_have_one_order, the_audit_trail_is_whole]
