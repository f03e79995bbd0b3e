"""A model guest's local disk moves with it, and no write that it was told is saved is lost."""

import json
from typing import Any

import pytest

from tests.integration.rigs import faulty_pool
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
from tests.integration.rigs.faulty_pool import FaultyPool
from tests.integration.rigs.fleet import Fleet
from tests.lab.fleet import disks
from tests.lab.fleet.host import Host


def boot(bed: Agents, disk_mib: int = 8, **workload: Any) -> Vm:
    spec = {"vm": "db", "pages": 16 * PAGES_IN_MIB, "vcpus": 1, "huge_pages": True}
    spec["disks"] = {"pool": "local", "blocks": [disk_mib * PAGES_IN_MIB]}
    calm = {"seed": 1, "accesses_per_s": 500, "disk_writes_per_s": 50}
    vm = Vm(spec, BUSY | calm | workload, bed.a)
    for host in (bed.a, bed.b):
        until(lambda: not any(p["trouble"] for p in host.ask()["pools"]), "the pool to be read")
    bed.a.ask({"create": [{"spec": spec, "workload": json.dumps(vm.workload)}]})
    until(lambda: vm.state(bed.a) != "BOOTING", "the guest to boot")
    assert vm.state(bed.a) == "RUNNING", bed.a.ask()["outcomes"]
    return vm


def with_faulty_pool(hold: list[str]) -> tuple[Agents, FaultyPool]:
    bed = Agents(hold=hold, pools=True, start=False)
    pool = FaultyPool(bed.b)
    bed.start_agents()
    return bed, pool


def marks_become(bed: Agents, *wanted: str, uid: str = "db") -> None:
    states = lambda: tuple(copy.state for copy in disks.copies_of(uid, bed.hosts.values()))
    until(lambda: states() == wanted, f"the marks {wanted}")


def reach_block(move: Move, block: int) -> None:
    def is_there() -> bool:
        position = (move.report(move.destination) or {}).get("disks", {"round": 0, "from": 0})
        return int(position["round"]) > 0 or int(position["from"]) >= block

    until(is_there, f"block {block} to be synced")


def fill_pool(host: Host) -> None:
    disks.resize_pool(host, 256)
    with pytest.raises(OSError, match="No space"), open(host.pool_dir / "filler", "wb", 0) as file:
        while True:
            file.write(bytes(2**20))


@both_modes
@sandboxed
def test_a_disk_arrives_through_a_reset_and_a_crash_of_each_agent(mode: str) -> None:
    bed = Agents(hold=["finish"], pools=True)
    move = bed.move(boot(bed, 64), mode=mode, bandwidth_mbit=80)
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
    vm = boot(bed)
    until(lambda: vm.record(bed.a).disk_writes_saved > 0, "a flush")
    move = bed.move(vm, mode="HYBRID")
    bed.reach(point)
    owner = getattr(move, has_it)
    until(lambda: vm.record(owner).disk_writes_saved > 0, "a flush on the guest's last host")
    outages = [bed.fault("power_off", host.name) for host in (bed.a, bed.b)]
    verdict = disks.check_saved_writes("db", "db", vm.workload, bed.hosts.values())
    assert verdict["ok"] and verdict["host"] == owner.name, verdict

    bed.heal(outages[0])
    until(lambda: bed.a.ask()["disks_in_doubt"], "the source to find its doubt")
    assert not bed.a.ask({"service": "DRAINING"})["safe_to_reboot"]
    state = "CURRENT" if has_it == "source" else "SET_ASIDE"
    bed.a.ask({"settle_disks": [{"vm": "db", "generation": 1, "state": state}]})
    until(lambda: bed.a.ask()["safe_to_reboot"], "the source to be safe")


@faulty_pool.needed
@sandboxed
def test_what_a_destination_has_not_synced_is_not_needed() -> None:
    bed, _ = with_faulty_pool([])
    vm = boot(bed, disk_writes_per_s=0)  # so that no flush of its own hides a missing one
    bed.move(vm).completes()
    verdict = disks.check_saved_writes("db", "db", vm.workload, bed.hosts.values())
    assert verdict["ok"] and verdict["host"] == bed.b.name, verdict


@faulty_pool.needed
@sandboxed
def test_a_guest_goes_back_if_its_destinations_pool_fails_after_the_commit() -> None:
    bed, pool = with_faulty_pool(["handover"])
    move = bed.move(boot(bed))
    bed.reach("handover")
    pool.spoil("fail")
    bed.release()
    move.aborts("Input/output error")
    pool.spoil("")
    marks_become(bed, "CURRENT", "SET_ASIDE")


@faulty_pool.needed
@sandboxed
def test_a_hung_pool_holds_up_the_move_and_not_the_guest() -> None:
    bed, pool = with_faulty_pool([])
    vm = boot(bed)
    pool.spoil("hang", "write")
    move = bed.move(vm)
    until(lambda: "pool of disks" in (move.report(bed.b) or {}).get("obstacle", ""), "a reason")
    vm.runs_on(bed.a)
    pool.spoil("")
    move.completes()


@sandboxed
def test_a_guest_leaves_a_full_pool_and_starts_in_one() -> None:
    bed = Agents(hold=["handover"], pools=True)
    vm = boot(bed, disk_writes_per_s=0)
    fill_pool(bed.a)
    move = bed.move(vm)
    bed.reach("handover")
    fill_pool(bed.b)
    bed.release()
    move.completes()
    marks_become(bed, "SET_ASIDE", "CURRENT")


@sandboxed
def test_a_destination_whose_pool_is_the_sources_refuses_the_guest() -> None:
    bed = Agents(pools=True)
    vm = boot(bed)
    bed.b.flags["pools"] = bed.a.flags["pools"]
    bed.heal(bed.fault("crash", bed.b.name))
    until(lambda: "another host" in bed.b.ask()["pools"][0]["trouble"], "the pool to be read")
    bed.move(vm).aborts("belongs to another host")
    assert [copy.state for copy in disks.copies_of("db", [bed.a])] == ["CURRENT"]


@sandboxed
def test_a_source_in_doubt_says_why_until_its_lost_guest_is_deleted() -> None:
    bed = Fleet(hold=["handover"], pools=True)
    bed.create("db", bed.a, disk_mib=8)
    uid = bed.vm("db")["uid"]
    bed.submit({"kind": "migrate", "vm": "db", "destination": bed.b.name})
    bed.reach("handover")
    bed.heal(bed.fault("power_off", bed.a.name))
    until(lambda: bed.vm("db")["state"] == "lost", "the loss")
    bed.submit({"kind": "evacuate", "hosts": [bed.a.name]})
    bed.ends("failed")
    until(lambda: "disks of db" in bed.host(bed.a.name).get("reason", ""), "the host's reason")
    assert not bed.a.ask()["safe_to_reboot"]

    bed.api.delete_vm("db")
    marks_become(bed, "SET_ASIDE", "SET_ASIDE", uid=uid)
    until(lambda: bed.a.ask()["safe_to_reboot"], "the source to be safe")
