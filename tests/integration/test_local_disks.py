"""A model guest's local disk moves with it, and no write that it was told is saved is lost."""

import json

import pytest

from tests.integration.rigs.agents import (
    BUSY,
    PAGES_IN_MIB,
    Agents,
    Move,
    Vm,
    both_modes,
    sandboxed,
    until,
)
from tests.lab.fleet import disks


def boot(bed: Agents, disk_mib: int = 64) -> Vm:
    spec = {"vm": "db", "pages": 16 * PAGES_IN_MIB, "vcpus": 1, "huge_pages": True}
    spec["disks"] = {"pool": "local", "blocks": [disk_mib * PAGES_IN_MIB]}
    vm = Vm(spec, BUSY | {"seed": 1, "accesses_per_s": 500, "disk_writes_per_s": 200}, bed.a)
    until(lambda: not any(p["trouble"] for p in bed.a.ask()["pools"]), "the pool to be read")
    bed.a.ask({"create": [{"spec": spec, "workload": json.dumps(vm.workload)}]})
    until(lambda: vm.state(bed.a) != "BOOTING", "the guest to boot")
    assert vm.state(bed.a) == "RUNNING", bed.a.ask()["outcomes"]
    return vm


def marks_become(bed: Agents, *wanted: str) -> None:
    states = lambda: tuple(copy.state for copy in disks.copies_of("db", bed.hosts.values()))
    until(lambda: states() == wanted, f"the marks {wanted}")


def reach_block(move: Move, block: int) -> None:
    def is_there() -> bool:
        position = (move.report(move.destination) or {}).get("disks", {"round": 0, "from": 0})
        return int(position["round"]) > 0 or int(position["from"]) >= block

    until(is_there, f"block {block} to be synced")


@both_modes
@sandboxed
def test_a_disk_arrives_through_a_reset_and_a_crash_of_each_agent(mode: str) -> None:
    bed = Agents(hold=["finish"], pools=True)
    move = bed.move(boot(bed), mode=mode, bandwidth_mbit=80)
    reach_block(move, 8 * PAGES_IN_MIB)
    bed.b.reset_connections(bed.a)
    for host, mib in ((bed.b, 20), (bed.a, 32)):
        reach_block(move, mib * PAGES_IN_MIB)
        bed.heal(bed.fault("crash", host.name))
    move.repeat_order()
    bed.release()
    move.completes()
    assert bed.b.verify("db", 2, move.vm.workload)["disk_writes"] > 0
    marks_become(bed, "SET_ASIDE", "CURRENT")


@pytest.mark.parametrize("point, has_it", [("handover", "source"), ("finish", "destination")])
@sandboxed
def test_both_hosts_lose_power_and_the_marks_find_every_saved_write(
    point: str, has_it: str
) -> None:
    bed = Agents(hold=[point], pools=True)
    vm = boot(bed, 8)
    move = bed.move(vm, mode="HYBRID")
    bed.reach(point)
    owner = getattr(move, has_it)
    until(lambda: vm.record(owner).disk_writes_saved > 0 or has_it == "source", "a flush")
    outages = [bed.fault("power_off", host.name) for host in (bed.a, bed.b)]
    verdict = disks.check_saved_writes("db", "db", vm.workload, bed.hosts.values())
    assert verdict["ok"] and verdict["host"] == owner.name, verdict

    bed.heal(outages[0])
    until(lambda: bed.a.ask()["disks_in_doubt"], "the source to find its doubt")
    assert not bed.a.ask({"service": "DRAINING"})["safe_to_reboot"]
    state = "CURRENT" if has_it == "source" else "SET_ASIDE"
    bed.a.ask({"settle_disks": [{"vm": "db", "generation": 1, "state": state}]})
    until(lambda: bed.a.ask()["safe_to_reboot"], "the source to be safe")


@sandboxed
def test_a_destination_whose_pool_is_the_sources_refuses_the_guest() -> None:
    bed = Agents(pools=True)
    vm = boot(bed, 8)
    bed.b.flags["pools"] = bed.a.flags["pools"]
    bed.heal(bed.fault("crash", bed.b.name))
    bed.move(vm).aborts("belongs to another host")
    assert [copy.state for copy in disks.copies_of("db", [bed.a])] == ["CURRENT"]
