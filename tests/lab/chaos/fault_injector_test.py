"""A migration that the lab holds for a fault does not wait for the lab's other faults."""

import queue
import random
import threading
from types import SimpleNamespace
from unittest.mock import Mock

from tests.lab.background import BackgroundWork
from tests.lab.chaos.fault_injector import FaultInjector
from tests.lab.plan.scenario import Fault

_PATIENCE_S = 30


def test_a_slow_fault_holds_no_migration_and_the_aimed_one_still_lands():
    injected, may_land = queue.Queue(), threading.Event()
    deployment, background = Mock(), BackgroundWork()
    deployment.injector.inject = lambda fault, *_: (injected.put(fault.do), may_land.wait())
    injector = FaultInjector(deployment, background, seed=1)

    def is_released_from_a_hold():
        released = threading.Event()
        move = {"vm": "vm0", "source": "r0h0", "destination": "r1h0"}
        deployment.holds.on_hold(SimpleNamespace(point="paused", release=released.set, **move))
        return released.wait(_PATIENCE_S)

    deployment.topology.hosts = {"r0h0": Mock()}
    for do in ("cut", "reset"):
        injector._awaiting_phase["paused"].append((Fault(do=do, target="source"), random.Random()))
    background.once(is_released_from_a_hold)
    assert injected.get(timeout=_PATIENCE_S) == "cut"
    assert is_released_from_a_hold() and injected.empty()
    may_land.set()
    background.stop()
    assert is_released_from_a_hold() and injected.get_nowait() == "reset"
