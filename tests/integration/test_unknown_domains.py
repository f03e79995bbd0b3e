"""A host with any VM on it is not empty, whether or not Ferry knows that VM."""

import os
import signal
import subprocess

import pytest

from tests.integration.rigs.agents import until
from tests.integration.rigs.fleet import Fleet
from tests.integration.rigs.programs import ROOT
from tests.integration.rigs.real_vms import STORAGE, with_linux
from tests.lab import sandbox, system
from tests.lab.linux import libvirt
from tests.lab.linux.domain import domain_xml

pytestmark = pytest.mark.parallel


def fleet_with_libvirt(**flags_of_a):
    fleet = Fleet(start=False)
    STORAGE.mkdir(exist_ok=True)
    libvirt.set_up({host.name: host for host in (fleet.a, fleet.b)}, fleet.records, [STORAGE])
    fleet.a.flags |= flags_of_a
    fleet.start()
    return fleet


def start_domain(host, name):
    (STORAGE / "domain.xml").write_text(domain_xml(name, 64, 1))
    host.libvirt.virsh("create", STORAGE / "domain.xml")
    assert host.libvirt.domains()[name] == "running"


def forecast(fleet):
    (STORAGE / "inventory.json").write_text(fleet.must("inventory --host-link-mbit 1000"))
    return fleet.ferry(f"plan {STORAGE}/inventory.json")


@with_linux
def test_a_host_is_safe_only_while_its_libvirt_says_that_nothing_runs():
    fleet = fleet_with_libvirt(**{"vm-folders": None})
    host = fleet.a
    ask = lambda: fleet.ferry(f"host safe-to-reboot {host.name}")
    fleet.must(f"evacuate {host.name}")
    until(lambda: ask().returncode == 0, "the empty host to be safe")

    start_domain(host, "legacy")
    assert not host.ask()["safe_to_reboot"] and ask().returncode == 5
    until(lambda: "legacy" in ask().stdout, "the answer to name the domain")
    assert fleet.host(host.name)["unknown_domains"] == [{"name": "legacy", "memory_mib": 64}]
    assert fleet.host(host.name)["used_mib"] == 64
    assert "legacy" in fleet.ferry("roll all").stderr

    host.libvirt.virsh("destroy", "legacy")
    until(lambda: ask().returncode == 0, "the host to be safe again")
    host.libvirt.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, host.libvirt.process.pid, os.WSTOPPED)
    assert ask().returncode != 0
    assert "libvirt does not answer" in ask().stdout
    host.libvirt.kill()
    assert ask().returncode == 5
    host.libvirt.start()
    until(lambda: ask().returncode == 0, "the host to be safe under a new libvirtd")


@with_linux
def test_by_default_a_host_without_libvirt_counts_a_qemu_in_any_network():
    fleet = Fleet(start=False)
    host = fleet.a
    host.flags["count-vms"] = None  # the sandbox hides other tests' processes
    system.mount("tmpfs", "/sys/module")  # and this hides the machine's users of KVM
    fleet.start()
    ask = lambda: fleet.ferry(f"host safe-to-reboot {host.name}")
    fleet.must(f"evacuate {host.name}")
    until(lambda: ask().returncode == 0, "the empty host to be safe")

    words = "-accel tcg -m 32 -nodefaults -display none -S -qmp stdio".split()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    qemu = subprocess.Popen([system.tool("qemu-system-x86_64"), *words], **pipes)
    assert b"QMP" in qemu.stdout.readline()
    assert not host.ask()["safe_to_reboot"] and ask().returncode == 5
    until(lambda: f"qemu-system-x86_64[{qemu.pid}]" in ask().stdout, "the answer to name it")
    qemu.kill()
    until(lambda: ask().returncode == 0, "the host to be safe again")


@with_linux
def test_a_job_is_judged_by_the_domains_that_run_when_it_is_submitted():
    fleet = fleet_with_libvirt(**{"vm-folders": None})
    request = {"kind": "evacuate", "hosts": [fleet.a.name], "dry_run": True}
    fits = lambda: fleet.api.insist("POST", "/v1/jobs", request)["fits"]
    until(fits, "libvirt's first answer")
    for _ in range(4):
        start_domain(fleet.a, "legacy")
        assert not fits()
        # `virsh destroy` would hold the agent's listing up, and so hide how old the last one is.
        fleet.a.libvirt.virsh("qemu-monitor-command", "legacy", "--hmp", "quit")
        until(lambda: not fleet.a.libvirt.domains(), "libvirt to drop the domain")
        assert fits()


@with_linux
def test_an_enrolled_domain_is_quiet_but_no_plan_counts_on_moving_it():
    fleet = fleet_with_libvirt()
    for host in (fleet.a, fleet.b):
        until(lambda: "QEMU" in fleet.host(host.name).get("hypervisor", ""), "its hypervisor")
    start_domain(fleet.a, "web")
    for host in (fleet.b, fleet.a):
        fleet.must(f"vm enrol web --host {host.name} --libvirt '{fleet.a.libvirt.uri}'")
        until(lambda: fleet.vm("web")["enrolled"], "the enrolment")
        is_unknown = lambda: "unknown_domains" in fleet.host(fleet.a.name)
        until(lambda: is_unknown() == (host is fleet.b), "the domain to count once on its host")
        assert "guest_disobeys" not in fleet.concerns()
        assert "Can't move" in fleet.ferry("vm show web").stdout
        for answer in (fleet.ferry("roll all --dry-run"), forecast(fleet)):
            assert answer.returncode == 1 and "web" in answer.stdout, answer
        fleet.must("vm delete web --yes")


@with_linux
def test_a_plan_sends_a_real_vm_only_where_the_dry_run_would():
    fleet = fleet_with_libvirt()
    for host in (fleet.a, fleet.b):
        until(lambda: "QEMU" in fleet.host(host.name).get("hypervisor", ""), "its hypervisor")
    (STORAGE / "web.xml").write_text(domain_xml("web", 64, 1))
    fleet.must(f"vm create web --host {fleet.a.name} --domain {STORAGE}/web.xml")
    codes = lambda: (fleet.ferry("roll all --dry-run").returncode, forecast(fleet).returncode)
    until(lambda: codes() == (0, 0), "the VM to be movable")
    fleet.must(f"host cordon {fleet.b.name}")
    assert codes() == (1, 1)


@pytest.mark.parametrize(
    "virsh, steps",
    [
        ("echo legacy", ""),
        ("exit 1", ""),
        ("! test -s steps || echo legacy", "upgrade\n"),
        ("echo", "upgrade\nreboot\n"),
    ],
    ids=["domain", "no-answer", "domain-starts-in-the-upgrade", "empty"],
)
def test_the_example_patch_command_looks_for_domains(virsh, steps):
    programs = {
        "ssh": 'for last; do :; done; exec sh -c "$last"',
        "systemd-run": "echo upgrade >>steps",
        "systemctl": "test $1 != reboot || echo reboot >>steps; echo running",
        "linux-version": "echo reboot",
        "uname": "grep reboot steps || echo old",
        "cat": "grep -c reboot steps || true",
        "virsh": virsh,
    }

    def check():
        host = sandbox.ROOT / "host"
        host.mkdir()
        os.makedirs("/run/libvirt/qemu")  # the sandbox has a /run of its own
        (host / "steps").touch()
        for name, script in programs.items():
            (host / name).write_text(f"#!/bin/sh\n{script}\n")
            (host / name).chmod(0o755)
        command = ["sh", ROOT / "deploy/commands/patch-host", "h1"]
        done = subprocess.run(command, cwd=host, env={"PATH": f"{host}:/usr/bin:/bin"}, timeout=120)
        assert (host / "steps").read_text() == steps
        assert (done.returncode == 0) == ("reboot" in steps)

    sandbox.run(check)
