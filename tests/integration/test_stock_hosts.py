"""What the package does for a host as Debian ships it. tests/stock tries the whole on such hosts."""

import configparser
import json
import os
import re
import shutil
import socket
import subprocess

import pytest

from tests.lab import sandbox, system
from tests.lab.errors import LabError
from tests.lab.linux import image, newer_qemu
from tests.lab.linux.domain import domain_xml
from tests.integration.rigs.agents import until
from tests.integration.rigs.programs import ROOT
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, bootable, meddling, with_linux
from tests.integration.test_large_vms import nodes, regions
from tests.integration.test_real_vm_hosts import as_the_package_would, install as install_programs
from tests.integration.test_running_domains import RUNNING_DOMAIN, await_movable, boot_plain, enrol
from tests.integration.test_vm_devices import TPM
from tests.stock import install

RULES = ROOT / "deploy/libvirt/apparmor-rules"
HOOK = ROOT / "deploy/libvirt/qemu-hook"


@pytest.mark.parametrize(
    "included, file",
    [
        ("local/abstractions/libvirt-qemu", "local/abstractions/libvirt-qemu"),
        ("abstractions/libvirt-qemu.d", "abstractions/libvirt-qemu.d/ferry"),
    ],
    ids=["12", "13"],
)
def test_a_host_gets_the_group_for_polkit_and_the_rules_once(tmp_path, included, file):
    profiles = tmp_path / "etc/apparmor.d"
    (profiles / "abstractions").mkdir(parents=True)
    (profiles / "abstractions/libvirt-qemu").write_text(f"include if exists <{included}>\n")
    (profiles / file).parent.mkdir(parents=True)
    (profiles / file).write_text("/the/operators r,")
    for name in ("systemd-sysusers", "systemd-tmpfiles", "systemctl"):  # there may be no systemd
        (tmp_path / name).write_text(f'#!/bin/sh\necho "$@" >>{tmp_path}/{name}.said\n')
        (tmp_path / name).chmod(0o755)
    for _ in range(2):
        command = [ROOT / "deploy/libvirt/prepare-libvirt", tmp_path]
        subprocess.run(command, env={"PATH": f"{tmp_path}:/usr/bin:/bin"}, check=True)
    assert "--inline m ferry-agent libvirt" in (tmp_path / "systemd-sysusers.said").read_text()
    assert (tmp_path / "etc/libvirt/hooks/qemu.d/ferry").read_text() == HOOK.read_text()
    assert (tmp_path / "systemctl.said").read_text().count("reload libvirtd") == 1
    assert (profiles / file).read_text().splitlines() == [
        "/the/operators r,",
        'include if exists "/usr/share/ferry/apparmor-rules"',
    ]


def test_apparmor_gives_each_domain_only_its_own_image():
    profile = f'@{{PROC}}=/proc\n@{{pid}}=[0-9]*\nprofile libvirt-1234 {{\ninclude "{RULES}"\n}}\n'
    flags = ["--skip-kernel-load", "--skip-cache", "--debug"]
    compiled = system.run("apparmor_parser", *flags, script=profile)
    assert re.findall(r"Name:\s*\((.*image.*)\)", compiled) == ["/**/ferry-image.libvirt-1234"]
    assert "(/usr/bin/ferry-emulator)" in compiled


def test_the_agents_unit_suits_nfs_and_keeps_ram_out_of_the_systems_slice():
    unit = configparser.ConfigParser(strict=False)
    unit.read(ROOT / "deploy/systemd/ferry-agent.service")
    assert unit["Service"]["Slice"] == "machine.slice"
    unit.read(ROOT / "deploy/systemd/libvirt.conf")
    assert unit["Service"]["Group"] == "libvirt-qemu"
    assert unit["Service"]["ExecStartPre"] == "-+/usr/lib/ferry/prepare-libvirt"


def test_the_guides_have_the_commands_that_the_rig_runs():
    assert "libvirt.conf" in install.steps()["libvirt"]


@with_linux
def test_the_doctor_gives_the_agents_findings_and_not_those_of_its_own_rights():
    bed = LinuxAgents()
    bed.await_libvirt(bed.a)
    config = sandbox.ROOT / "agent.toml"
    without_rights = ["setpriv", "--bounding-set=-kill,-sys_ptrace", "--inh-caps=-all"]

    def doctor(run_dir):
        config.write_text(f'vm-folders = ["{STORAGE}"]\nrun-dir = "{run_dir}"')
        command = [*without_rights, system.program("ferry"), "doctor", "--agent-config", config]
        return subprocess.run(command, capture_output=True, text=True).stdout

    assert re.search("real VMs +QEMU .* under", doctor(bed.a.run_dir))
    assert re.search("FAILED +real VMs .*CAP_KILL.*no agent answers", doctor("/nonexistent"))


def test_the_doctor_outwaits_a_slow_first_probe_of_libvirt(tmp_path):
    """This agent probes for 300 of the doctor's looks, which stand for a minute."""
    (config := tmp_path / "agent.toml").write_text(f'vm-folders = ["/"]\nrun-dir = "{tmp_path}"')
    doctor = [system.program("ferry"), "doctor", "--agent-config", config]
    with socket.socket(socket.AF_UNIX) as agent:
        agent.bind(str(tmp_path / "agent.sock"))
        agent.listen()
        agent.settimeout(60)
        asking = subprocess.Popen(["faketime", "-f", "+0 x200", *doctor], stdout=subprocess.PIPE)
        for found in [{"probing": True, "unavailable": "not yet"}] * 300 + [{"qemu_version": "10"}]:
            with agent.accept()[0] as link:
                link.recv(100)
                link.sendall(json.dumps({"hypervisor": found}).encode() + b"\n")
    assert re.search(b"real VMs +QEMU 10 under", asking.communicate()[0])


@pytest.mark.parallel
def test_a_qemu_that_is_not_root_reaches_its_tpm():
    if reason := image.missing_rights() or (os.geteuid() != 0 and "only root can change user"):
        pytest.skip(reason)

    def check():
        programs, bed = install_programs(), LinuxAgents(qemu_user=65534, hosts_per_rack=2)
        for host in bed.hosts.values():
            (hooks := host.libvirt.folder / "etc/libvirt/hooks/qemu.d").mkdir(parents=True)
            shutil.copy(HOOK, hooks)
            host.libvirt.kill()
            host.libvirt.start()
        as_the_package_would(bed, programs)
        assert not isinstance(vm := bed.create_tiny(devices=TPM), str), vm
        bed.move(vm).completes()

    image.build()
    sandbox.run(check, own_users=False)


@with_linux
def test_an_agent_restarts_beside_an_enrolled_vm_that_has_huge_pages():
    """Only its spec says so, since a test can't have a real pool."""
    bed = LinuxAgents(hosts_per_rack=2)
    (path := STORAGE / "plain.xml").write_text(domain_xml("plain", 32, 1))
    assert bed.a.libvirt.virsh("define", path) == bed.a.libvirt.virsh("start", "plain") == ""
    vm = bed.create("plain", RUNNING_DOMAIN, 32, 1, regions=regions(32, page_kib=2048))
    is_served = lambda: vm.state(bed.a) == "RUNNING" and vm.condition().get("foreign_ram")
    until(is_served, "the enrolment")
    bed.heal(bed.fault("crash", bed.a.name))
    until(is_served, "the new agent to take it over")


@pytest.fixture
def qemu_10():
    if not image.missing_rights():
        try:
            newer_qemu.fetch()
        except LabError as error:
            pytest.skip(f"the mirror gave no QEMU 10: {error}")


def agents_with_qemu_10(**keys):
    newer_qemu.mount()
    bed = LinuxAgents(**keys)
    assert int(bed.hypervisor(bed.a)["qemu_version"].split(".")[0]) >= 10
    return bed


@pytest.mark.usefixtures("qemu_10")
@with_linux
def test_qemu_10_takes_its_disks_over_and_saves_as_qemu_11_demands():
    """QEMU 10 warns of a save to a file's descriptor, which QEMU 11 refuses."""
    bed = agents_with_qemu_10()
    vm = bed.create_tiny(disk=bootable(STORAGE / "disk"))
    until(lambda: "OK" in vm.console(), "the boot sector to run")
    bed.move(vm).completes()
    assert "migration to a file" not in bed.a.libvirt.log_of(vm.name)


@pytest.mark.usefixtures("qemu_10")
@with_linux
def test_a_running_domain_of_qemu_10_comes_back_from_a_refusal_and_then_leaves():
    bed = agents_with_qemu_10(flags={"r0h2": meddling("bad_state")})
    card = "<video><model type='vga'/><address type='pci' slot='9'/></video>"
    hardware = {"disk": bed.make_disk(), "devices": card, "more": nodes(129, 63)}
    plain = boot_plain(bed, ["disk", "video"], **hardware)
    vm = enrol(bed, plain, mib=194, regions=regions(129, 63))
    bed.move(await_movable(vm), to=bed.c).aborts()
    bed.move(await_movable(vm)).completes()
