"""A host may be found closed at the end of chaos only if a fault explains it."""

from types import SimpleNamespace

from tests.lab.check.chaos import undone_uncordons


def judge(elected=0, cell="cell0", disk="kept", crashed="h0"):
    records = {
        "calls": [{"path": "/v1/hosts/h0/uncordon", "asked": asked} for asked in (10, 61)],
        "faults": [{"disk": disk}],
        "found_closed": [{"host": "h0", "time": 60}],
    }
    history = SimpleNamespace(
        read=records.get,
        faults=[SimpleNamespace(machines={crashed})],
        elections=[{"cell": "cell0", "time_ns": 0}, {"cell": cell, "time_ns": elected * 1e9}],
        plan=SimpleNamespace(topology=SimpleNamespace(hosts={"h0": SimpleNamespace(cell="cell0")})),
    )
    return list(undone_uncordons(history))


def test_an_old_disk_or_a_new_leader_may_undo_an_uncordon():
    assert judge(disk="old") == judge(elected=11) == []


def test_nothing_else_may():
    for facts in ({}, {"elected": 9}, {"elected": 11, "cell": "cell1"}, {"disk": "empty"}):
        assert "h0 was left closed" in judge(**facts)[0]
    assert judge(disk="old", crashed="h1")
