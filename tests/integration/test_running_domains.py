"""Domains that plain libvirt started are enrolled as they run, and moved out of their own QEMU."""

import contextlib
import os
import signal
import struct

import pytest

from tests.integration.rigs.agents import until
from tests.integration.rigs.cli_fleet import answer
from tests.integration.rigs.programs import ferry
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, LinuxVm, meddling, with_linux
from tests.integration.test_large_vms import nodes
from tests.integration.test_linux_fleet import web
from tests.integration.test_real_vm_hosts import as_the_package_would, install
from tests.integration.test_vm_devices import TPM, tpm_state
from tests.lab import sandbox
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.linux import image
from tests.lab.linux.client import Client
from tests.lab.linux.domain import domain_xml
from tests.lab.linux.tenants import console_of
from tests.lab.plan.placement import Guest
from tests.lab.plan.scenario import Fleet, Group

MIB = 192
WEB = Guest("web", "r0h0", Group(kind="linux", memory_mib=MIB, vcpus=2), seed=1)
RUNNING_DOMAIN = '<running-domain owners-stay="false"/>'


def boot_plain(bed, loads=("churn",), **hardware):
    """Has plain libvirt define and boot a busy VM."""
    name, address = bed.new_name(), bed.tenants.new_address()
    xml = image.domain(bed.image, name, MIB, 2, address, loads, **hardware)
    (path := STORAGE / "plain.xml").write_text(xml.replace("type='raw'", "type='raw' cache='none'"))
    assert not (
        said := bed.a.libvirt.virsh("define", path) + bed.a.libvirt.virsh("start", name)
    ), said
    plain = LinuxVm({"vm": name}, {}, bed.a, address=address, loads=loads)
    plain.await_boot()
    plain.serve()
    return plain


def enrol(bed, plain, mib=MIB, **shape):
    """Returns the guest, or the reason why its host refused."""
    facts = {"address": plain.address, "loads": plain.loads, "client": plain.client}
    return bed.create(plain.name, RUNNING_DOMAIN, mib, 2, **shape, **facts)


def await_movable(vm):
    def is_movable():
        now = vm.condition()
        return "machine" in now and not now.get("unmovable") and now["trouble"] == "NONE"

    assert isinstance(vm, LinuxVm), vm
    until(is_movable, f"{vm.name} to be movable")
    return vm


def own_qemu(vm):
    return int((vm.host.run_dir / f"libvirt/qemu/{vm.name}.pid").read_text())


def monitor(vm, command, **keys):
    return vm.virsh("qemu-monitor-command", "--hmp", command, **keys)


def freeze(pid):
    def is_stopped(thread):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return "State:\tT" in open(f"{thread.path}/status").read()

    os.kill(pid, signal.SIGSTOP)
    until(lambda: all(map(is_stopped, list(os.scandir(f"/proc/{pid}/task")))), "it to stop")


def crash_process(bed, vm, with_agent=False):
    """Kills its ferry-qemu, and returns once it has another."""
    old = vm.pid(bed.a)
    crash = with_agent and bed.fault("crash", bed.a.name)
    os.kill(old, signal.SIGKILL)
    if crash:
        bed.heal(crash)
    until(lambda: [pid for _, _, pid in bed.a.guests() if pid != old], "a new ferry-qemu")


@with_linux
def test_it_arrives_byte_for_byte_through_a_cut():
    flags = {"r0h1": meddling("never_run")}
    bed = LinuxAgents(hold=["half"], link_mbit=1000, flags=flags, hosts_per_rack=2)
    vm = await_movable(enrol(bed, boot_plain(bed)))
    qemu, address = own_qemu(vm), int(monitor(vm, "gpa2hva 0").split()[-1], 16)
    move = bed.move(vm)
    bed.reach("half")
    cut = bed.fault("cut", move.path)
    move.wait("paused")
    stopped = os.pread(os.open(f"/proc/{qemu}/mem", os.O_RDONLY), MIB << 20, address)
    assert "libferry" not in open(f"/proc/{qemu}/maps").read()
    bed.release()
    bed.heal(cut)
    assert move.outcome(bed.b)["result"] == "COMPLETED"
    same = stopped == open(f"/proc/{vm.pid(bed.b)}/fd/4", "rb").read()
    assert same and len(stopped) == MIB << 20


@with_linux
def test_no_crash_of_ferrys_harms_it_and_it_arrives_as_an_ordinary_vm():
    bed = LinuxAgents(hold=["half"], link_mbit=1000, hosts_per_rack=2)
    vm = await_movable(enrol(bed, boot_plain(bed, ["disk", "churn"], disk=bed.make_disk())))
    for with_agent in (False, True):
        crash_process(bed, vm, with_agent)
        await_movable(vm).runs_on()
        assert not bed.a.ask()["outcomes"]

    assert vm.virsh("suspend") == ""
    until(lambda: vm.condition()["suspended"], "Ferry to hear of the suspension")
    crash_process(bed, vm)
    assert "it must run" in bed.refusal_of(vm)
    assert vm.virsh("resume") == ""

    move = bed.move(await_movable(vm))
    bed.reach("half")
    for with_agent in (False, True):
        crash_process(bed, vm, with_agent)
    bed.release()
    move.completes()
    bed.virsh_shows(vm)
    assert not vm.condition()["foreign_ram"]
    bed.move(vm, to=bed.a).completes()


@with_linux
def test_it_comes_back_from_a_refusal_whatever_has_crashed_in_its_handover():
    bed = LinuxAgents(hold=["handover"], flags={"r0h1": meddling("bad_state")})
    vm = await_movable(enrol(bed, boot_plain(bed, ["disk"], disk=bed.make_disk())))
    move = bed.move(vm)
    bed.reach("handover")
    bed.a.libvirt.kill()
    bed.a.libvirt.start()
    crash_process(bed, vm, with_agent=True)
    bed.release()
    move.aborts()
    bed.virsh_shows(vm)
    files = lambda: [path.name for path in bed.a.libvirt.definitions.glob(f"{vm.name}.*")]
    until(lambda: files() == [f"{vm.name}.xml"], "its definition to be back")
    assert vm.virsh("desc", "--live", "--new-desc", "back") == ""
    bed.move(await_movable(vm), to=bed.c).completes()


@with_linux
def test_the_old_copy_is_held_with_ferry_dead_and_a_forced_resume_is_found():
    bed = LinuxAgents(hold=["half"], link_mbit=1000, hosts_per_rack=2)
    vm = await_movable(enrol(bed, boot_plain(bed)))  # with no disk, whose lock would hold it
    qemu, move = own_qemu(vm), bed.move(vm)
    bed.reach("half")
    holder, crash = vm.pid(bed.a), bed.fault("crash", bed.a.name)
    os.kill(holder, signal.SIGKILL)
    until(lambda: not bed.a.guests(), "ferry-qemu to end")
    os.kill(qemu, signal.SIGCONT)
    assert "pmsuspended" in vm.virsh("suspend")
    assert "dump in process" in monitor(vm, "cont")

    for fd in os.scandir(f"/proc/{qemu}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if int(fd.name) > 2 and os.readlink(fd).startswith("pipe:"):
                pipe = fd.path
    open(pipe, "rb").read()
    assert monitor(vm, "cont") == ""
    bed.heal(crash)
    until(lambda: vm.condition(bed.a).get("trouble") == "NOT_STOPPED", "the agent to find that")
    bed.release()
    assert (outcome := move.outcome(bed.b))["result"] == "LOST", outcome


@with_linux
def test_it_is_lost_and_gets_no_zeros_if_its_old_qemu_and_its_keeper_die_while_it_is_split():
    bed = LinuxAgents(hold=["half"], link_mbit=1000, hosts_per_rack=2)
    move = bed.move(vm := await_movable(enrol(bed, boot_plain(bed))))
    bed.reach("half")
    status = open(f"/proc/{own_qemu(vm)}/status").read()
    assert (keeper := int(status.partition("TracerPid:")[2].split()[0]))
    os.kill(own_qemu(vm), signal.SIGKILL)
    os.kill(keeper, signal.SIGKILL)
    until(lambda: not vm.state(bed.a), "its agent to notice")
    bed.release()
    assert (outcome := move.outcome(bed.b))["result"] == "LOST", outcome


@with_linux
def test_a_reboot_from_before_its_enrolment_holds_its_move_back():
    bed = LinuxAgents(hosts_per_rack=2)
    assert (plain := boot_plain(bed, ())).virsh("reboot", "--mode", "acpi") == ""
    assert isinstance(vm := enrol(bed, plain), LinuxVm), vm
    until(lambda: "virsh reboot" in vm.condition().get("unmovable", ""), "its first look")
    assert "virsh reboot" in bed.refusal_of(vm)
    vm.client.stop()
    monitor(vm, "o /h 0x604 0x2000")  # powers it off, in the guest's name
    until(lambda: vm.condition()["reboots"], "libvirt to reset it")
    until(lambda: "virsh reboot" not in vm.condition()["unmovable"], "its wait to end")


@with_linux
def test_so_does_a_second_reboot_of_which_libvirt_makes_no_note():
    bed = LinuxAgents(hosts_per_rack=2)
    virsh, note = bed.a.libvirt.virsh, bed.a.run_dir / "libvirt/qemu/deaf.xml"
    (path := STORAGE / "deaf.xml").write_text(domain_xml("deaf", 32, 1))
    assert virsh("define", path) == virsh("start", "deaf") == ""
    port = lambda command: virsh("qemu-monitor-command", "deaf", "--hmp", command)
    # This turns its power button on, in the guest's name, once its firmware has mapped that port.
    until(lambda: "0x0100" in port("o /h 0x602 0x100") + port("i /h 0x602"), "its power button")
    assert virsh("reboot", "deaf", "--mode", "acpi") == ""
    os.utime(note, (0, 0))  # it has ignored that one for long
    assert virsh("reboot", "deaf", "--mode", "acpi") == ""
    vm = bed.create("deaf", RUNNING_DOMAIN, 32, 1)
    until(lambda: "virsh reboot" in vm.condition().get("unmovable", ""), "its first look")


@with_linux
def test_a_tpm_is_refused_unless_its_state_outlasts_any_handover():
    bed = LinuxAgents(hold=["handover"], flags={"r0h1": meddling("bad_state")}, hosts_per_rack=2)
    (path := STORAGE / "erasable.xml").write_text(domain_xml("erasable", 32, 1, devices=TPM))
    assert bed.b.libvirt.virsh("define", path) == bed.b.libvirt.virsh("start", "erasable") == ""
    assert "persistent_state" in bed.create("erasable", RUNNING_DOMAIN, 32, 1, on=bed.b)

    lasting = TPM.replace("/>", " persistent_state='yes'/>")
    move = bed.move(vm := await_movable(enrol(bed, boot_plain(bed, devices=lasting))))
    bed.reach("handover")
    bed.a.libvirt.kill()
    bed.a.libvirt.start()
    os.kill(own_qemu(vm), signal.SIGKILL)
    bed.release()
    move.outcome(bed.a)
    until(lambda: bed.a.libvirt.domains().get(vm.name) in (None, "shut off"), "libvirt to notice")
    assert tpm_state(bed.a)


@with_linux
def test_it_runs_on_after_a_dump_that_began_just_before_the_lock():
    bed = LinuxAgents(hosts_per_rack=2)
    move = bed.prepare(vm := await_movable(enrol(bed, boot_plain(bed, ()))))
    qemu, process = own_qemu(vm), vm.pid(bed.a)
    # The handover reads this file just before it shows the domain asleep.
    gate = bed.a.data_dir / f"definitions/{vm.name}.{vm.virsh('domuuid')}.xml"
    gate.parent.mkdir(exist_ok=True)
    os.mkfifo(gate)
    move.repeat_order()
    with open(gate, "w"):
        gate.unlink()
        freeze(qemu)
    until(lambda: vm.virsh("domstate") == "pmsuspended", "libvirt to show it asleep")
    freeze(process)
    os.kill(qemu, signal.SIGCONT)
    assert vm.virsh("dump", STORAGE / "core") == ""
    os.kill(process, signal.SIGCONT)
    move.aborts()
    bed.virsh_shows(vm)


@pytest.mark.parallel
def test_the_packages_rights_are_enough_and_its_disk_must_outlast_the_old_libvirt():
    if reason := image.missing_rights() or (os.geteuid() != 0 and "only root can change user"):
        pytest.skip(reason)

    def check():
        nobody, programs = 65534, install()
        bed = LinuxAgents(qemu_user=nobody, hosts_per_rack=2)
        as_the_package_would(bed, programs)
        plain = boot_plain(bed, ["disk"], disk=(disk := bed.make_disk()))
        definition = plain.virsh("dumpxml", "--inactive")
        assert "setfacl" in enrol(bed, plain)
        assert plain.virsh("dumpxml", "--inactive") == definition
        bed.a.ask({"acknowledged_outcomes": [each["id"] for each in bed.a.ask()["outcomes"]]})

        entries = (1, 6, -1), (2, 6, nobody), (4, 4, -1), (16, 6, -1), (32, 4, -1)
        acl = struct.pack("I", 2) + b"".join(struct.pack("HHi", *each) for each in entries)
        os.setxattr(disk, "system.posix_acl_access", acl)  # as `setfacl -m u:nobody:rw`
        plain.shell("true")  # after which libvirt has nothing more to note
        os.utime(bed.a.run_dir / f"libvirt/qemu/{plain.name}.xml", (0, 0))  # it has run for long
        bed.move(vm := await_movable(enrol(bed, plain))).completes()
        bed.virsh_shows(vm)
        assert disk.stat().st_uid == 0
        bed.move(vm, to=bed.a).completes()

    image.build()
    sandbox.run(check, own_users=False)


@with_linux
def test_one_command_enrols_a_fleet_and_the_next_empties_a_host():
    shape = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=512, host_link_mbit=1000)
    (fleet := Deployment(shape, (), real_vms=True)).start()
    os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
    here, there = (host.libvirt for host in fleet.hosts.values())
    (stray := sandbox.ROOT / "stray.img").write_bytes(bytes(1 << 20))
    for libvirt, name, xml in (
        (
            here,
            "web",
            fleet.tenants.domain_of(WEB).replace("<devices>", nodes(129, 63) + "<devices>"),
        ),
        (there, "tiny", domain_xml("tiny", 32, 1)),
        (there, "stray", domain_xml("stray", 32, 1, disk=stray)),
    ):
        (path := sandbox.ROOT / "plain.xml").write_text(xml)
        assert libvirt.virsh("define", path) == libvirt.virsh("start", name) == ""
    until(lambda: image.READY in console_of("web"), "Linux to boot")
    (client := Client(fleet.tenants.address_of(WEB), 2048)).fill()
    client.start()

    def chosen(hosts, **more):
        request = {"hosts": hosts, "dry_run": True} | more
        page = fleet.api.insist("POST", "/v1/enrolments", request)
        return [item.get("domain") for item in page["items"]]

    until(lambda: chosen("all") == ["web", "stray", "tiny"], "each host's census")
    assert chosen("r0h0") == ["web"] and chosen("r0", domains="t*") == ["tiny"]
    for name in fleet.hosts:
        until(lambda: "QEMU" in answer("host", "show", name)["hypervisor"], "its hypervisor")
    assert "vm-folders" in ferry("enrol", "all", "--labels", "app=old", code=1).stdout
    assert answer("vm", "show", "stray")["state"] == "failed"
    assert web()["state"] == "running" and web()["foreign_qemu"] and web()["labels"] == ["app=old"]

    there.virsh("destroy", "tiny")
    until(lambda: answer("vm", "show", "tiny")["state"] == "shut_down", "its end to be told")
    until(lambda: "unmovable" not in web(), "it to be movable")
    ferry("evacuate", "r0h0")
    client.stop()
    client.read_back()
    assert not client.errors and not web()["foreign_qemu"]
    arrived = {"web": "running", "stray": "running", "tiny": "shut off"}
    until(lambda: (here.domains(), there.domains()) == ({}, arrived), "libvirt to show the move")
