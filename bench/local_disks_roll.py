"""A roll of hosts whose Linux VMs run a database on local disks, through a switch's reboot.

    python3 -m bench.local_disks_roll

Each VM has two disks, in pools that are in memory. On a qcow2 overlay, Redis syncs each write to
its log on ext4 before it answers. A raw disk gets numbered blocks. After the roll every host loses
power. Each database is then started from its disk, and every confirmed write is read back.
"""

import argparse
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tests.integration.rigs.agents import until
from tests.integration.rigs.local_vms import check_ledger, local_disk, make_overlay
from tests.integration.rigs.programs import ferry
from tests.integration.rigs.real_vms import LinuxVm
from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import Host
from tests.lab.linux import image, ledger
from tests.lab.linux.client import Client
from tests.lab.plan.scenario import Fleet

RAM_MIB = 256
DATA_MIB = 64
KEYS = 2048
REBOOT_S = 25
_START_DATABASE = """kill $(pidof redis-server); while pidof redis-server; do sleep 0.1; done
    mkdir /db && mount -t ext4 /dev/vdb /db || exit
    redis-server --protected-mode no --save '' --dir /db --appendonly yes --appendfsync always \\
      --daemonize yes
    until printf 'DBSIZE\\r\\nQUIT\\r\\n' | nc 127.0.0.1 6379 | grep ^:; do sleep 0.1; done
    echo started"""


def _describe(vm: LinuxVm, disks: str) -> str:
    """Returns the path of its XML. `disks` is the folder of its disks in the pool."""
    devices = local_disk(f"{disks}/ledger") + local_disk(f"{disks}/db.qcow2", "vdb", "qcow2")
    xml = image.domain(image.build(), vm.name, RAM_MIB, 1, vm.address, vm.loads, devices=devices)
    (path := sandbox.ROOT / f"{vm.name}.xml").write_text(xml)
    return str(path)


def _start_database(vm: LinuxVm) -> None:
    vm.await_boot()
    assert (said := vm.shell(_START_DATABASE)).endswith("started"), said


def _create(host: Host, number: int) -> LinuxVm:
    name, address = f"db{number}", f"10.200.1.{number + 1}/16"
    vm = LinuxVm({"vm": name}, {}, host, address=address, loads=("ledger",))
    ledger.make_disk(host.pool_dir / name / "ledger", 2 * DATA_MIB, DATA_MIB)
    make_overlay(host.pool_dir / name / "db.qcow2", "../base")
    ferry("vm", "create", name, "--host", host.name, "--domain", _describe(vm, name))
    _start_database(vm)
    vm.client = Client(address, KEYS)
    vm.client.fill()
    vm.client.start(per_s=50, write_percent=80)
    return vm


def _roll(fleet: Deployment) -> dict[str, Any]:
    request = {"kind": "rolling", "hosts": ["r0"], "patch_level": "patched", "soak_s": 0}
    job_id = fleet.api.insist("POST", "/v1/jobs", request)["id"]
    job = lambda: fleet.api.get(f"/v1/jobs/{job_id}") or {}
    listed = lambda: fleet.api.get(f"/v1/migrations?job={job_id}")["items"]
    # A leader gives up a move of which it has seen no byte, if its source falls silent.
    until(lambda: sum(move["bytes_done"] > 0 for move in listed()) >= 2, "two disks to flow")
    reboot = fleet.fault("switch_reboot", "r0")
    time.sleep(REBOOT_S)
    reboot.end()

    def patch_and_see() -> bool:
        for host in fleet.hosts.values():
            is_due = (fleet.api.get(f"/v1/hosts/{host.name}") or {}).get("safe_to_reboot")
            if is_due and host.patch_level_file.read_text() != "patched\n":
                outage = fleet.fault("power_off", host.name)
                host.patch_level_file.write_text("patched\n")
                outage.end()
        return "ended_at" in job()

    system.wait_until(patch_and_see, "the roll", 1800, 0.5)
    assert (ended := job())["state"] == "completed", ended
    moves = listed()
    return {
        "moves": len(moves),
        "aborts": [(m["reason"], m["bytes_done"]) for m in moves if m["state"] != "completed"],
        "pauses": sum(move["pauses"] for move in moves),
        "stall_s": ended["stall_s"],
    }


def _read_back(vm: LinuxVm, client: Client) -> None:
    """From its disk alone, in a VM that plain libvirt starts."""
    again = LinuxVm({"vm": f"{vm.name}-again"}, {}, vm.host, address=vm.address)
    assert not (said := vm.host.libvirt.virsh("create", _describe(again, vm.name))), said
    _start_database(again)
    client.connect_to(vm.address)
    client.read_back()
    assert not client.errors, client.errors[:10]
    again.virsh("destroy")


def _run(mbit: int) -> dict[str, Any]:
    """Two racks of two hosts. Each host of the first has two VMs."""
    shape = Fleet(racks=2, hosts_per_rack=2, host_memory_mib=1024, host_link_mbit=mbit, pools=True)
    fleet = Deployment(shape, real_vms=True)
    fleet.start()
    os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
    system.run("mke2fs", "-q", "-t", "ext4", str(sandbox.ROOT / "base"), "256M")
    homes = [fleet.hosts[f"r0h{number % 2}"] for number in range(4)]
    for host in homes:
        shutil.copy(sandbox.ROOT / "base", host.pool_dir)
    with ThreadPoolExecutor() as pool:
        vms = list(pool.map(_create, homes, range(4)))
    clients = [vm.client for vm in vms if vm.client]
    began = time.time()
    figures = _roll(fleet) | {"total_s": time.time() - began}
    for vm, client in zip(vms, clients):
        vm.host = fleet.hosts[fleet.api.get(f"/v1/vms/{vm.name}")["host"]]
        vm.runs_on()
        client.stop()
    for outage in [fleet.fault("power_off", name) for name in fleet.hosts]:
        outage.end()
    blocks = 0
    for vm, client in zip(vms, clients):
        holders = [
            host for host in fleet.hosts.values() if list(host.pool_dir.glob(f"{vm.name}/*"))
        ]
        assert holders == [vm.host], [host.name for host in holders]
        blocks += check_ledger(vm.host.pool_dir / vm.name / "ledger", DATA_MIB, vm.console())
        _read_back(vm, client)
    return figures | {
        "confirmed_blocks": blocks,
        "requests": sum(len(client.requests) for client in clients),
        "longest_request_s": max(client.longest_wait(began, time.time()) for client in clients),
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench.local_disks_roll", description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--mbit", type=int, default=1000, help="each host's link")
    options = parser.parse_args()
    image.build()
    for _ in range(options.rounds):
        print(json.dumps(sandbox.run(_run, options.mbit)), flush=True)


if __name__ == "__main__":
    main()
