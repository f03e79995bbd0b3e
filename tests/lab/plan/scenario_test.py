"""A scenario that can't run is refused, with the reason, before anything starts."""

import collections
import json

import pytest

from tests.lab import system
from tests.lab.__main__ import DEMO
from tests.lab.check import report
from tests.lab.errors import LabError
from tests.lab.plan import Plan

SHIPPED = [DEMO, *sorted(system.REPOSITORY.glob("scenarios/*.json"))]


def document(**changes):
    return {
        "fleet": {"racks": 2, "hosts_per_rack": 2, "host_memory_mib": 1024},
        "guests": [{"count": 2, "memory_mib": 256, "on": ["r0"]}],
        "job": {"kind": "evacuate", "hosts": ["r0"]},
    } | changes


def with_fault(**keys):
    return document(faults=[{"when": {"at_s": 1}, "do": "cut", "target": "r0", "for_s": 1} | keys])


def with_cross_traffic(**keys):
    entry = {"from": "r0h0", "to": "r1h0"} | keys
    return document(fleet=document()["fleet"] | {"cross_traffic": [entry]})


@pytest.mark.parametrize("path", SHIPPED, ids=lambda path: path.stem)
def test_shipped_scenarios_are_accepted(path):
    report.require_known_paths(Plan(json.loads(path.read_text())).scenario.expect)


@pytest.mark.parametrize(
    "wrong, reason",
    [
        (document(colour="red"), "unknown key 'colour'"),
        (document(guests=[{"workload": {"skwe": 1}}]), r"guests\[0\].workload: unknown key"),
        (document(guests=[{"count": True}]), "must be a whole number"),
        (document(guests=[{"on": ["r7"]}]), "no host or rack 'r7'"),
        (document(guests=[{"count": 3, "on": ["r0"]}]), "don't fit on r0"),
        (document(guests=[{"count": 3}]), "don't fit on the hosts that the job leaves"),
        (document(job={"kind": "evacuate"}), "'hosts' is missing"),
        (document(expect={"at_most": {"stall_s.p98": 1}}), "no figure 'stall_s.p98'"),
        (with_fault(when={"at_s": 1, "in_flight": 2}), "exactly one trigger"),
        (with_fault(target="c1"), "no target 'c1'"),
        (with_fault(do="flap"), "flap needs 'down_s'"),
        (with_fault(do="black_hole"), "black_hole needs 'mtu'"),
        (with_fault(network="fallback"), "no fallback network"),
        (with_fault(do="pause", network="both"), "pause takes no 'network'"),
        (with_cross_traffic(to="r1"), "must be two hosts"),
        (with_cross_traffic(off_s=1), "'off_s' needs 'on_s'"),
        (with_fault(disk="old"), "cut takes no 'disk'"),
    ],
)
def test_a_wrong_scenario_is_refused(wrong, reason):
    with pytest.raises(LabError, match=reason):
        report.require_known_paths(Plan(wrong).scenario.expect)


@pytest.mark.parametrize(
    "group, counts",
    [
        ({}, {"r0h0": 2, "r0h1": 1, "r1h0": 1, "r1h1": 1}),
        ({"spread": "skewed"}, {"r0h0": 4, "r0h1": 1}),
        ({"spread": "skewed", "count": 2, "anti_affinity": "db"}, {"r0h0": 1, "r0h1": 1}),
    ],
)
def test_placement(group, counts):
    guests = Plan(document(guests=[{"count": 5, "memory_mib": 256} | group])).guests
    assert collections.Counter(guest.host for guest in guests.values()) == counts


def test_guests_seeds_follow_the_scenarios():
    first, again, other = (Plan(document(seed=seed)).guests for seed in (1, 1, 2))
    assert first == again and first["vm0"].seed not in (first["vm1"].seed, other["vm0"].seed)
