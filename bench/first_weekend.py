"""Rolls a patch through hosts whose Linux VMs were running before Ferry came, through a switch's reboot.

    python3 -m bench.first_weekend [--runs N] [--reboot-s SECONDS]

The VMs have mixed shapes, and one can't move. Every setting is Ferry's default, but for a policy
that skips that VM's host. Each VM has a client that checks every answer. The hosts run QEMU 10.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

from bench.first_move import bytes_sent
from tests.integration.rigs.programs import ferry
from tests.integration.rigs.real_vms import STORAGE
from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.linux import image, newer_qemu
from tests.lab.linux.client import Client
from tests.lab.linux.tenants import console_of
from tests.lab.plan.placement import Guest
from tests.lab.plan.scenario import Fleet, Group

_MIB = 256
_KEYS = 32 * 256  # 32 MiB
_PATIENCE_S = 600
_UNMOVABLE = "snapshotted"
_NODE = "<cell id='{0}' cpus='{0}' memory='128' unit='MiB'/>"


@dataclass
class Shape:
    name: str
    host: str
    vcpus: int = 1
    cache: str = "none"
    hardware: dict[str, str] = field(default_factory=dict)
    is_transient: bool = False
    then: str = ""  # a command of virsh's


_SHAPES = (
    Shape("plain", "r0h0"),
    Shape("Finance DB (prod)", "r0h0", hardware={"machine": "pc"}),
    Shape("cached", "r0h1", cache="writeback"),
    Shape("backed-up", "r0h1", then="checkpoint-create-as"),
    Shape(
        "two-nodes",
        "r1h0",
        vcpus=2,
        hardware={"more": f"<cpu><numa>{_NODE.format(0)}{_NODE.format(1)}</numa></cpu>"},
    ),
    Shape("transient", "r1h0", is_transient=True),
    Shape(_UNMOVABLE, "r1h1", then="snapshot-create-as"),
)


def _start_fleet() -> Deployment:
    shape = Fleet(racks=2, hosts_per_rack=2, host_memory_mib=2048, host_link_mbit=200)
    fleet = Deployment(shape, (), real_vms=True)
    policy = {"name": "all", "selector": "name", "if_unmovable": "skip_host"}
    (rules := sandbox.ROOT / "rules.json").write_text(json.dumps({"policies": [policy]}))
    patch = f"patch() {{ echo v2 >{sandbox.ROOT}/$1/patch-level; echo 'ferry: no reboot is pending'; }}; patch"
    for controller in fleet.controllers.values():
        controller.flags["default-mode"] = None  # in place of the lab's
        controller.whole_handover = True
        controller.flags |= {"rules-file": rules, "patch-command": patch}
    STORAGE.mkdir(exist_ok=True)
    for host in fleet.hosts.values():
        host.flags["vm-folders"] += f",{STORAGE}"
    fleet.start()
    os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
    return fleet


def _boot(fleet: Deployment, shape: Shape, address: str) -> Client:
    disk = STORAGE / f"{shape.name}.qcow2"
    system.run("qemu-img", "create", "-f", "qcow2", disk, "16M")
    devices = f"""<disk type='file'><driver name='qemu' type='qcow2' cache='{shape.cache}'/>
      <source file='{disk}'/><target dev='vda'/></disk>"""
    sizes = shape.name, _MIB, shape.vcpus, address
    xml = image.domain(image.build(), *sizes, devices=devices, **shape.hardware)
    (path := disk.with_suffix(".xml")).write_text(xml)
    virsh = fleet.hosts[shape.host].libvirt.virsh
    if shape.is_transient:
        said = virsh("create", path)
    else:
        said = virsh("define", path) or virsh("start", shape.name)
    assert not said, said
    system.wait_until(lambda: image.READY in console_of(shape.name), "Linux", _PATIENCE_S)
    assert not shape.then or "error" not in virsh(shape.then, shape.name)
    client = Client(address, _KEYS)
    client.fill()
    client.start(per_s=50)
    return client


def _named_by_the_report() -> list[str]:
    hosts = json.loads(ferry("--output", "json", "readiness", code=None).stdout)
    findings = [one for host in hosts for one in host["readiness"].get("findings", [])]
    return [one["vm"] for one in findings if one.get("vm") and one["blocks"]]


def _enrol() -> None:
    def checked() -> int:
        return ferry("enrol", "all", "--dry-run", code=None).stdout.count("would be enrolled")

    system.wait_until(lambda: checked() == len(_SHAPES), "the inspections", _PATIENCE_S, 1)
    system.wait_until(lambda: _named_by_the_report() == [_UNMOVABLE], "the report", 60, 1)
    ferry("enrol", "all")
    system.wait_until(lambda: _named_by_the_report() == [_UNMOVABLE], "its repeat", 60, 1)


def _reboot_a_switch_in_mid_move(fleet: Deployment, seconds: float) -> None:
    before = {host: bytes_sent(host) for host in fleet.hosts.values()}

    def senders() -> list[Any]:
        return [host for host, sent in before.items() if bytes_sent(host) > sent + (16 << 20)]

    source = system.wait_until(senders, "pages", _PATIENCE_S)[0]
    outage = fleet.fault("switch_reboot", source.name)
    time.sleep(seconds)
    outage.end()


def measure(reboot_s: float) -> dict[str, Any]:
    newer_qemu.mount()
    fleet = _start_fleet()
    guests = [Guest(shape.name, shape.host, Group(kind="linux"), seed=1) for shape in _SHAPES]
    addresses = [fleet.tenants.address_of(guest) for guest in guests]
    with ThreadPoolExecutor(len(_SHAPES)) as pool:
        clients = list(pool.map(_boot, [fleet] * len(_SHAPES), _SHAPES, addresses))
    _enrol()

    began = time.time()
    job = ferry("roll", "all", "--patch-level", "v2", "--soak-s", 5, "--detach").stdout.strip()
    _reboot_a_switch_in_mid_move(fleet, reboot_s)

    def ended() -> Any:
        view = fleet.api.get(f"/v1/jobs/{job}") or {}
        return (view.get("ended_at") or view.get("halted")) and view

    roll = system.wait_until(ended, "the roll's end", _PATIENCE_S, 0.5)
    finished = time.time()
    wrong = []
    for shape, client in zip(_SHAPES, clients):
        client.stop()
        client.read_back()
        wrong += client.errors + image.kernel_bugs(console_of(shape.name))
    moves = fleet.api.items("/v1/migrations")
    completed = [move for move in moves if move["state"] == "completed"]
    return {
        "roll": f"{roll['state']}: {roll.get('reason', '')}",
        "seconds": round(finished - began),
        "patched": [h["id"] for h in fleet.api.items("/v1/hosts") if h.get("patch_level") == "v2"],
        "moves": len(completed),
        "whole": sum(move.get("whole", False) for move in completed),
        "paused": sum(move["pauses"] > 0 for move in completed),
        "aborted": [move.get("reason") for move in moves if move["state"] == "aborted"],
        "longest_wait_s": {
            shape.name: round(client.longest_wait(began, finished), 2)
            for shape, client in zip(_SHAPES, clients)
        },
        "wrong": wrong,
        "machine_load": round(os.getloadavg()[0]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.first_weekend", description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--reboot-s", type=float, default=25)
    options = parser.parse_args()
    image.build()
    newer_qemu.fetch()
    for _ in range(options.runs):
        figures = sandbox.run(measure, options.reboot_s)
        print(json.dumps(figures), flush=True)
        assert figures["roll"].startswith("completed") and not figures["wrong"]
        assert len(figures["patched"]) == 3


if __name__ == "__main__":
    main()
