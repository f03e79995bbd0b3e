"""An image outlives every process, is charged to its host until it is free, and is never lost to
a full folder or a cloned host."""

import json
import os
import shutil
import signal
import time

import pytest

from tests.integration.rigs.agents import PAGES_IN_MIB, Agents, Move, Vm, both_modes, midway
from tests.integration.rigs.agents import counter, sandboxed, until
from tests.integration.rigs.fleet import Fleet
from tests.lab import sandbox, system


def give_own_tmpfs(host):
    """Returns a function that gives how many MiB the host's images take."""
    host.flags["huge-dir"] = folder = sandbox.ROOT / f"huge-{host.name}"
    system.mount("tmpfs", folder, "huge=always,size=8g")
    return lambda: shutil.disk_usage(folder).used >> 20


def kill_guests(host):
    host.kill_guest()
    until(lambda: not host.guests(), "the guests to die")


@both_modes
@pytest.mark.parametrize("first", ["guest", "agent"])
@pytest.mark.parametrize("image", ["dense", "sparse", "without_huge_dir"])
@sandboxed
def test_the_sources_guest_and_agent_both_die_while_it_is_split(mode, first, image):
    flags = {"huge-dir": None} if image == "without_huge_dir" else {}
    bed, move = midway(mode, mib=64, flags=flags, huge_pages=image != "sparse")
    if first == "guest":
        kill_guests(bed.a)
        bed.feed.wait("image_outlives_guest")
    crash = bed.fault("crash", bed.a.name)
    kill_guests(bed.a)
    bed.heal(crash)
    bed.a.restart()  # as an upgrade does
    until(bed.a.ask, "the next agent")
    bed.release()
    move.completes()
    until(lambda: not bed.a.images(), "the image to be freed")


@sandboxed
def test_the_sources_guest_dies_before_it_has_answered_a_new_agent():
    bed = Agents(hold=["half"], link_mbit=0)
    move = bed.move(bed.boot(32))
    bed.reach("half")
    system.freeze(move.vm.pid(bed.a))
    bed.heal(bed.fault("crash", bed.a.name))
    kill_guests(bed.a)
    bed.release()
    move.completes()


@sandboxed
def test_an_image_that_was_handed_over_needs_nothing_from_the_run_folder():
    bed = Agents(hold=["handover"], link_mbit=0)
    move = bed.move(bed.boot(8), mode="HYBRID")
    bed.reach("handover")
    crash = bed.fault("crash", bed.a.name)
    kill_guests(bed.a)
    shutil.rmtree(bed.a.run_dir)
    bed.release()
    bed.heal(crash)
    move.completes()


@sandboxed
def test_the_next_agent_frees_the_images_that_nobody_needs():
    bed = Agents(link_mbit=0, start=False)
    used_mib = give_own_tmpfs(bed.a)
    bed.start_agents()
    bed.boot(8)
    bed.boot(8, huge_pages=False)
    offered = Move(bed, bed.boot(8), bed.b).begin(wait=True)
    offered.wait("prepared")
    assert used_mib() >= 16
    crash = bed.fault("crash", bed.a.name)
    kill_guests(bed.a)
    bed.heal(crash)
    assert [outcome["result"] for outcome in bed.a.ask()["outcomes"]] == ["DIED"] * 3
    until(lambda: used_mib() == 0 and not bed.a.images(), "the memory to be freed")


@pytest.mark.parametrize("next_guest", ["moved", "created"])
@sandboxed
def test_an_aborted_moves_room_is_not_used_until_its_memory_is_free(next_guest):
    bed = Agents(memory_mib=100, link_mbit=0, start=False)
    used_mib = give_own_tmpfs(bed.b)
    bed.start_agents()
    first = Move(bed, bed.boot(64), bed.b).begin(wait=True)
    first.wait("prepared")
    cut = bed.fault("cut", first.path)  # so the refusal goes unheard, and the image stays mapped
    kill_guests(bed.b)
    until(lambda: not bed.b.ask()["guests"], "the room to be given up")
    if next_guest == "moved":
        second = bed.move(bed.boot(64, on=bed.c), mode="HYBRID")
    else:
        vm = Vm(first.vm.spec | {"vm": "second"}, first.vm.workload, bed.b)
        bed.b.ask({"create": [{"spec": vm.spec, "workload": json.dumps(vm.workload)}]})
    for _ in range(100):
        assert used_mib() <= 100
        time.sleep(0.01)
    bed.heal(cut)
    first.aborts()
    second.completes() if next_guest == "moved" else vm.verify()


@sandboxed
def test_a_stopped_guest_does_not_wait_for_anothers_reservation():
    bed = Agents(hold=["handover"], link_mbit=0, start=False)
    used_mib = give_own_tmpfs(bed.b)
    bed.b.flags["cpu-budget"] = 0.2  # which makes 4 GiB take as long as a guest of real size
    bed.start_agents()
    small = bed.move(bed.boot(8))
    bed.reach("handover")
    system.freeze(pid := small.vm.pid(bed.b))  # so that the other is first in line
    spec = small.vm.spec | {"vm": "large", "pages": 4096 * PAGES_IN_MIB}
    large = Move(bed, Vm(spec, {}, bed.c), bed.b)
    large.order(bed.b)
    until(lambda: used_mib() > 16, "the reservation to begin")
    crash = bed.fault("crash", bed.b.name)
    before = used_mib()
    bed.release()
    bed.heal(crash)
    until(lambda: used_mib() > before, "the reservation to go on")
    os.kill(pid, signal.SIGCONT)
    small.wait("started")
    assert used_mib() < 4096
    large.tell(bed.b, "ABORT")
    small.completes()
    until(lambda: used_mib() < 16, "the aborted move's memory to be freed")


@sandboxed
def test_a_host_whose_run_folder_is_full_follows_a_new_leader_and_is_evacuated():
    fleet = Fleet()
    power_on = fleet.a.power_off()
    system.mount("tmpfs", fleet.a.run_dir, "size=1m")
    power_on()
    boot = lambda: fleet.api.get(f"/v1/hosts/{fleet.a.name}")["incarnation"]
    until(lambda: boot() == (fleet.a.ask() or {}).get("incarnation"), "the host to be back")
    fleet.create("vm", fleet.a)
    with pytest.raises(OSError), open(fleet.a.run_dir / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    term = lambda: int((fleet.a.ask() or {}).get("highest_term", 0))
    old_term = term()
    fleet.a.restart()
    fleet.controllers["c0"].restart()
    system.wait_until(lambda: term() > old_term, "the host to follow the new leader", 30)
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    fleet.ends()
    until(lambda: fleet.a.ask()["safe_to_reboot"], "the host to be safe to reboot")
    fleet.verify("vm")


@pytest.mark.parametrize("cloned", ["source", "destination"])
@sandboxed
def test_a_clone_that_outlasts_its_hosts_agent_and_a_leader_costs_no_guest(cloned):
    fleet = Fleet()
    host, clone = fleet.a if cloned == "source" else fleet.b, list(fleet.hosts.values())[2]
    controller = fleet.controllers["c0"]
    fleet.create("resident", host, mib=16)
    fleet.create("vm", fleet.a, mib=16, workload={"pattern": "idle"})
    move = fleet.split("vm", fleet.b, mbit=10)
    power_on = clone.power_off()
    clone.flags["tls-dir"] = host.flags["tls-dir"]
    restart = host.crash()
    power_on()

    def clone_is_refused():
        refusals = lambda: controller.log_path.read_text().count("another boot of this host")
        before = refusals()
        system.wait_until(lambda: refusals() >= before + 2, "the clone to be refused", 30)

    clone_is_refused()
    controller.restart()
    clone_is_refused()
    restart()
    until(lambda: move()["state"] == "completed", "the move to complete")
    fleet.verify("vm")
    fleet.verify("resident")
    assert fleet.api.get("/v1/events?kind=vm&state=lost")["items"] == []


@pytest.mark.parametrize("cloned", ["source", "destination"])
@sandboxed
def test_a_clone_that_takes_its_hosts_address_costs_no_guest(cloned):
    fleet = Fleet()
    host, clone = fleet.a if cloned == "source" else fleet.b, fleet.c
    controller = fleet.controllers["c0"]
    fleet.create("resident", host, mib=16)
    fleet.create("vm", fleet.a, mib=16, workload={"pattern": "idle"})
    move = fleet.split("vm", fleet.b, mbit=10)

    def forget_neighbours():
        for machine in fleet.machines.values():
            with machine.on_its_network():
                system.run("ip", "neighbour", "flush", "all")

    power_on = clone.power_off()
    clone.flags |= {key: host.flags[key] for key in ("tls-dir", "listen")}
    plug_in = fleet.filters.unplug([host.name])  # as if the clone had won every ARP exchange
    with clone.on_its_network():
        system.run("ip", "address", "add", f"{host.place.address}/32", "dev", "eth0")
    power_on()
    forget_neighbours()
    if cloned == "source":
        until(lambda: clone.ask() and counter(clone, "refused_connections"), "the destination")

    def clone_is_refused():
        refusals = lambda: controller.log_path.read_text().count("has guests on another machine")
        before = refusals()
        system.wait_until(lambda: refusals() >= before + 2, "the clone to be refused", 30)

    assert not fleet.b.ask()["outcomes"] and fleet.b.guests()
    clone_is_refused()
    controller.restart()
    clone_is_refused()
    clone.power_off()
    plug_in()
    forget_neighbours()
    until(lambda: move()["state"] == "completed", "the move to complete")
    fleet.verify("vm")
    fleet.verify("resident")
    assert fleet.api.get("/v1/events?kind=vm&state=lost")["items"] == []


@sandboxed
def test_a_host_that_reboots_at_another_address_is_admitted_once_it_is_declared_dead():
    fleet = Fleet(power_probe=False)  # or that may admit the new boot first
    fleet.create("vm", fleet.a)
    fleet.a.power_off()
    power_on = fleet.b.power_off()
    fleet.b.flags["tls-dir"] = fleet.a.flags["tls-dir"]
    power_on()
    host = lambda: fleet.api.get(f"/v1/hosts/{fleet.a.name}")
    until(lambda: not host()["reachable"], "the old boot to be missed")
    fleet.says(f"host declare-dead {fleet.a.name} --yes")
    until(lambda: host()["reachable"], "the new boot to be heard")
    assert fleet.vm("vm")["state"] == "lost"
