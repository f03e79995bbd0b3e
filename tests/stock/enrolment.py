"""Plain libvirt starts a VM with two NUMA nodes, huge pages and a TPM. Ferry enrols it as it runs,
evacuates it through a cut, and moves it back through another."""

import json
import re
import shlex
from pathlib import Path

from tests.stock.guest import MIB, Guest, until
from tests.stock.rig import HOSTS

_POOL = 96  # huge pages on each node of each host
_PAGES_OF_A_NODE = MIB // 2 // 2
_NODES = "".join(f"<cell id='{n}' cpus='{n}' memory='{MIB // 2}' unit='MiB'/>" for n in (0, 1))
_BINDINGS = "".join(f"<memnode cellid='{n}' mode='strict' nodeset='{n}'/>" for n in (0, 1))
_HUGE_PAGES = "<memoryBacking><hugepages/></memoryBacking>"
_TPM = "<tpm model='tpm-crb'><backend type='emulator' version='2.0' persistent_state='yes'/></tpm>"
_POOLS = "/sys/devices/system/node/node[01]/hugepages/hugepages-2048kB"


def _guest(rig):
    return Guest(rig, "db", "10.88.0.2/16", loads=("disk", "churn", "tpm"))


def _is_bound(rig):
    """Debian 12's own AppArmor profile keeps plain libvirt from starting bound huge pages."""
    return rig.suite != "bookworm"


def _by_node(rig, host, command):
    """The two numbers that it prints. If the guest is not bound, only their mean is sure."""
    numbers = list(map(int, rig.shell(host, command).split()))
    return numbers if _is_bound(rig) else [sum(numbers) / 2] * 2


def _pools(rig, host, count):
    return _by_node(rig, host, f"cat {_POOLS}/{count}_hugepages")


def start(rig):
    """Nothing here needs Ferry."""
    guest = _guest(rig)
    guest.make_disk()
    for host in HOSTS:
        rig.shell(host, f"echo {_POOL} | tee {_POOLS}/nr_hugepages")
    shape = _HUGE_PAGES + (f"<numatune>{_BINDINGS}</numatune>" if _is_bound(rig) else "")
    xml = guest.domain(vcpus=2, shape=shape, cpu=f"<numa>{_NODES}</numa>", devices=_TPM)
    rig.shell("h1", f"cat >db.xml <<'END'\n{xml}\nEND\nvirsh define db.xml; virsh start db")
    guest.await_boot()
    assert _pools(rig, "h1", "free") == [_POOL - _PAGES_OF_A_NODE] * 2
    load = {"path": "/bin/sh", "arg": ["-c", Path(__file__).with_name("tpm_load.sh").read_text()]}
    request = shlex.quote(json.dumps({"execute": "guest-exec", "arguments": load}))
    ping = """virsh qemu-agent-command db '{"execute": "guest-ping"}'"""
    until(lambda: "return" in rig.shell("h1", ping, check=False), "the guest's agent")
    rig.shell("h1", f"virsh qemu-agent-command --block db {request}")
    until(lambda: "ferry-lab: tpm " in guest.console(), "the TPM's load")


def _check_shape(rig, source, destination):
    """Its huge pages, its binding and its TPM's state have all changed hosts."""
    assert _pools(rig, destination, "nr") == [_POOL - _PAGES_OF_A_NODE] * 2
    huge_kib = "awk '/ShmemHugePages/ { print $4 }' /sys/devices/system/node/node[01]/meminfo"
    assert min(found := _by_node(rig, destination, huge_kib)) >= MIB // 2 << 10, found
    until(lambda: _pools(rig, source, "free") == [_POOL] * 2, "the source's pool to be whole")
    states = lambda host: rig.shell(host, "find /var/lib/libvirt/swtpm -name '*.permall'").split()
    until(lambda: not states(source), "the source to erase its TPM's state")
    assert len(states(destination)) == 1
    assert not rig.shell(source, "virsh list --all --name").strip()


def bring_under_ferry(rig, guest):
    """The first try is refused for its disk, and says what to run."""
    listed = lambda: guest.name in rig.ferry("enrol", "h1", "--dry-run", check=False)
    until(listed, "the host's census")
    refusal = rig.ferry("enrol", "h1", check=False)
    assert (cure := re.search("run `(nfs4_setfacl .*)` on it", refusal)), refusal
    rig.shell("h1", f"{cure[1]} {guest.disk}")
    print(rig.ferry("enrol", "h1"), flush=True)
    shown = lambda: rig.ask("vm", "show", guest.name)
    assert shown()["foreign_qemu"], shown()
    # It is shown as movable until Ferry's first look, which starts this keeper.
    until(lambda: "keep-monitor" in rig.shell("h1", "ps -u ferry-agent -o args"), "that look")
    guest.check()
    assert "virsh reboot" not in shown().get("unmovable", ""), "libvirt's note was not read"
    until(lambda: "unmovable" not in shown(), "the guest to be movable")


def enrol(rig):
    """Debian 13 needs the step `qualify` for the move back."""
    guest = _guest(rig)
    guest.serve()
    bring_under_ferry(rig, guest)
    for source, destination, mode in ("h1", "h2", rig.mode_by_log), ("h2", "h1", "hybrid"):
        guest.evacuate_through_a_cut(source, destination, mode)
        guest.check()
        guest.check_host(destination)
        _check_shape(rig, source, destination)
    guest.delete()
