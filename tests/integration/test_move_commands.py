"""The operator's commands before and after a move, which take a guest out of service and back."""

import time

from tests.lab import sandbox
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import Fleet, script, wait_for, with_rules

LOG, GATE, AT_GATE = (sandbox.ROOT / name for name in ("commands.log", "gate", "at-gate"))


def fleet_with_slow(slow_one):
    """That command waits for the gate before it does its work, which is to log its name."""
    flags = with_rules()
    for name in ("before", "after"):
        wait = f"touch {AT_GATE}; {wait_for(GATE)}; " * (name == slow_one)
        flags[f"{name}-move-command"] = script(name, f"{wait}echo {name} >>{LOG}")
    LOG.touch()
    fleet = Fleet(guests=0, flags=flags)
    fleet.create("vm", fleet.a)
    return fleet


def order_of(count):
    """Gives a command that would jump the queue a second to do so, and then opens the gate."""
    time.sleep(1)
    GATE.touch()
    until(lambda: len(LOG.read_text().split()) >= count, "the commands to end")
    return LOG.read_text().split()


@sandboxed
def test_the_command_after_an_aborted_move_waits_for_the_one_before_it():
    fleet = fleet_with_slow("before")
    fleet.submit({"kind": "migrate", "vm": "vm"})
    until(AT_GATE.exists, "the command to begin")
    fleet.must(f"job cancel {fleet.job_id}")
    fleet.ends("cancelled")
    assert order_of(2) == ["before", "after"]


@sandboxed
def test_the_next_move_waits_for_the_command_after_the_last():
    fleet = fleet_with_slow("after")
    fleet.must("migrate vm")
    fleet.submit({"kind": "migrate", "vm": "vm"})
    assert order_of(4) == ["before", "after"] * 2


@sandboxed
def test_a_new_policy_stops_a_move_that_waits_for_its_command():
    fleet = fleet_with_slow("before")
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    until(AT_GATE.exists, "the command to begin")
    with_rules(policies=[{"name": "stay", "never_move": True}])
    fleet.reload_and_wait()
    until(lambda: "stay" in fleet.must("vm show vm"), "the leader to take the policy")
    GATE.touch()
    fleet.ends("failed")
    assert not fleet.feed.find("committed")
