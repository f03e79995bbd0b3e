"""Times the first move of a running Linux VM, by Ferry with its defaults and by `virsh migrate`.

    python3 -m bench.first_move [--runs N] [--ways WAY...] [FAULT...]

Both ways get the same domain, client and link, under QEMU 10. A fault begins two seconds after
pages begin to flow. The client checks every answer.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

from tests.integration.rigs.programs import ferry
from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import Host
from tests.lab.linux import image, newer_qemu
from tests.lab.linux.client import Client
from tests.lab.linux.tenants import console_of
from tests.lab.plan.placement import Guest
from tests.lab.plan.scenario import Fleet, Group

FAULTS = ("none", "cut", "death")
WAYS = ("ferry", "virsh")
_WEB = Guest("web", "r0h0", Group(kind="linux", memory_mib=384, vcpus=1), seed=1)
_KEYS = 64 * 256  # 64 MiB
_CUT_S = 20
_PATIENCE_S = 120
_WATCHED_AFTER_A_DEATH_S = 15


def bytes_sent(host: Host) -> int:
    with host.on_its_network(), open("/proc/thread-self/net/dev") as devices:
        return int(next(line for line in devices if "eth0" in line).split()[9])


def _boot(fleet: Deployment, host: Host) -> Client:
    (path := sandbox.ROOT / "web.xml").write_text(fleet.tenants.domain_of(_WEB))
    assert host.libvirt.virsh("define", path) == host.libvirt.virsh("start", "web") == ""
    system.wait_until(lambda: image.READY in console_of("web"), "Linux", _PATIENCE_S)
    client = Client(fleet.tenants.address_of(_WEB), _KEYS)
    client.fill()
    client.start()
    return client


def _enrol() -> None:
    works = lambda *words: ferry(*words, "--dry-run", code=None)
    system.wait_until(lambda: "web" in works("enrol", "all").stdout, "a census", _PATIENCE_S)
    ferry("enrol", "all")
    system.wait_until(lambda: not works("evacuate", "r0h0").returncode, "a plan", _PATIENCE_S)


def _move(way: str, source: Host, destination: Host) -> bool:
    if way == "ferry":
        return ferry("evacuate", source.name, code=None).returncode == 0
    target = destination.libvirt.uri, f"tcp://{destination.place.address}"
    return source.libvirt.virsh("migrate", "--live", "web", *target) == ""


def measure(way: str, fault: str) -> str:
    newer_qemu.mount()
    shape = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=1024, host_link_mbit=200)
    fleet = Deployment(shape, (), real_vms=True)
    for controller in fleet.controllers.values():
        controller.flags["default-mode"] = None  # in place of the lab's
        controller.whole_handover = True
    fleet.start()
    os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
    source, destination = fleet.hosts.values()
    client = _boot(fleet, source)
    if way == "ferry":
        _enrol()

    before, began = bytes_sent(source), time.time()
    moved = ThreadPoolExecutor().submit(_move, way, source, destination)
    system.wait_until(lambda: bytes_sent(source) > before + (2 << 20), "pages", _PATIENCE_S)
    time.sleep(2)
    if fault == "death":
        fleet.fault("power_off", destination.name)
        time.sleep(_WATCHED_AFTER_A_DEATH_S)
        outcome = f"on its source it is {source.libvirt.virsh('domstate', 'web')}"
    else:
        if fault == "cut":
            cut = fleet.fault("cut", (source.name, destination.name))
            time.sleep(_CUT_S)
            cut.end()
        outcome = f"{'moved' if moved.result() else 'FAILED'} in {time.time() - began:.1f} s"
        outcome += f", {(bytes_sent(source) - before) >> 20} MiB sent"
        time.sleep(2)
    client.stop(timeout_s=10)
    if not client.errors:
        client.read_back()
    wrong = client.errors + image.kernel_bugs(console_of("web"))
    wait_s = client.longest_wait(began, time.time())
    moves = fleet.api.insist("GET", "/v1/migrations", None)["items"]
    how = "".join(f"; {each['mode']}{', whole' * each.get('whole', False)}" for each in moves)
    return f"{outcome}; longest wait {wait_s:.2f} s{how}{''.join(f'; {w}' for w in wrong[:1])}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.first_move", description=__doc__)
    parser.add_argument("faults", nargs="*", default=FAULTS, help=f"of {', '.join(FAULTS)}")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    if unknown := set(options.faults) - set(FAULTS):
        parser.error(f"there is no fault {min(unknown)}")
    image.build()
    newer_qemu.fetch()
    for fault in options.faults:
        for way in list(options.ways) * options.runs:
            print(f"{fault}, {way}: {sandbox.run(measure, way, fault)}", flush=True)


if __name__ == "__main__":
    main()
