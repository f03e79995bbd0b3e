"""A late order can prepare a second control block after the first has died. The Spin model showed
that it must be sent SourceGone, or it keeps its memory reserved and reconnects for ever."""

import base64
import queue

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet.testbed import Testbed
from tests.lab.plan.scenario import Fleet

VM = {"vm": "vm", "pages": 1024, "vcpus": 1}


def prepare_again(source_keeps_its_image):
    bed = Testbed(Fleet(racks=1, hosts_per_rack=2, host_memory_mib=64), hold_points=["handover"])
    holds = queue.Queue()
    bed.holds.on_hold = holds.put
    bed.start_agents()
    source, destination = bed.hosts.values()
    source.ask({"create": [{"spec": VM, "workload": "{}"}]})
    system.wait_until(lambda: source.ask()["guests"][0].get("state") == "RUNNING", "the boot")

    spec = {"id": "m", "vm": VM, "generation": 1, "source_address": source.lane_address}
    spec |= {"source": source.name, "destination": destination.name}
    order = {"migrate": [{"spec": spec, "ticket": base64.b64encode(b"t" * 16).decode()}]}
    source.ask(order)
    destination.ask(order)
    committed = holds.get(timeout=30)

    destination.power_off(disk="empty")()
    system.wait_until(destination.ask, "the destination's new agent")
    if source_keeps_its_image:
        source.ask({"verdicts": [{"migration": "m", "kind": "DESTINATION_DEAD"}]})
        bed.feed.wait("ended", role="source", result="lost")
    committed.release()
    destination.ask(order)

    bed.feed.wait("ended", timeout_s=10, role="destination", result="aborted")
    assert not bed.feed.find("started")
    assert source.ask()["guests"][0]["state"] != "RUNNING"


@pytest.mark.parametrize("source_keeps_its_image", [False, True])
def test_a_second_block_is_sent_away_and_frees_nobody(source_keeps_its_image):
    sandbox.run(prepare_again, source_keeps_its_image)
