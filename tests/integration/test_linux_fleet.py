"""Real VMs under a whole Ferry, as an operator meets them through `ferry`."""

import os
from xml.etree import ElementTree

import jsonschema
import pytest

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.linux import image
from tests.lab.linux.client import Client, connect
from tests.lab.linux.domain import disk_xml, domain_xml
from tests.lab.linux.tenants import console_of
from tests.lab.plan.placement import Guest
from tests.lab.plan.scenario import Fleet, Group
from tests.integration.rigs.agents import until
from tests.integration.rigs.cli_fleet import answer
from tests.integration.rigs.programs import ferry
from tests.integration.rigs.real_vms import meddling
from tests.integration.rigs.small_fleet import OPERATIONS
from tests.integration.test_large_vms import nodes

pytestmark = pytest.mark.parallel
WEB = Guest("web", "r0h0", Group(kind="linux", memory_mib=192), seed=1)


def with_a_real_vm(check, hold_points=(), without_bridge=(), prepare=lambda fleet: None, numa=""):
    """Calls `check(fleet, press)`, where `press(port)` presses one of the VM's buttons."""

    def start_and_check():
        shape = Fleet(racks=1, hosts_per_rack=3, host_memory_mib=512, host_link_mbit=1000)
        fleet = Deployment(shape, hold_points, real_vms=True)
        for name in without_bridge:
            fleet.hosts[name].flags["vm-bridges"] = None
        prepare(fleet)
        fleet.start()
        os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
        xml = fleet.tenants.domain_of(WEB)
        if numa:
            xml = xml.replace("<vcpu>1</vcpu>", f"<vcpu>2</vcpu>{numa}")
        (path := sandbox.ROOT / "web.xml").write_text(xml)
        ferry("vm", "create", "web", "--host", "r0h0", "--domain", path)
        until(lambda: image.READY in console_of("web"), "Linux to boot")
        check(fleet, lambda port: connect(fleet.tenants.address_of(WEB), port).close())

    if reason := image.missing_rights():
        pytest.skip(reason)
    image.build()
    sandbox.run(start_and_check)


def web():
    return answer("vm", "show", "web")


def submit(fleet, **request):
    job = fleet.api.insist("POST", "/v1/jobs", request)
    return lambda: fleet.api.get(f"/v1/jobs/{job['id']}")


def ending_of(job):
    return until(lambda: (now := job())["state"] in ("completed", "failed") and now, "the job")


def test_a_vm_goes_only_where_it_can_run_and_its_reboot_and_shutdown_are_shown():
    def check(fleet, press):
        assert "the bridge 'tenants'" in web()["machine"]["needs"]
        promised = OPERATIONS["GET", "/v1/vms/{id}"]["responses"]["200"]["content"]
        jsonschema.validate(fleet.api.get("/v1/vms/web"), promised["application/json"]["schema"])
        job = submit(fleet, kind="migrate", vm="web", destination="r0h1")
        why = lambda: str(job().get("waiting"))
        until(lambda: "does not offer the bridge 'tenants'" in why(), "the reason")
        fleet.api.insist("POST", f"/v1/jobs/{job()['id']}/cancel", {})
        assert not fleet.feed.find("offered")
        ending_of(submit(fleet, kind="evacuate", hosts=["r0h0"]))
        assert (web()["state"], web()["host"]) == ("running", "r0h2")

        press(image.REBOOT_PORT)
        until(lambda: console_of("web").count(image.READY) == 2, "its second boot")
        until(lambda: web()["reboots"] == 1, "the reboot to be reported")

        press(image.POWER_OFF_PORT)
        until(lambda: not fleet.hosts["r0h2"].guests(), "its memory to be freed")
        until(lambda: "says" in web().get("reason", ""), "the leader to hear")
        assert web()["state"] == "shut_down"
        ferry("vm", "delete", "web", "--yes")

    with_a_real_vm(check, without_bridge=["r0h1"])


@pytest.mark.parametrize("point, mode", [("half", "hybrid"), ("postcopy", "postcopy")])
def test_a_vm_that_shuts_down_in_mid_move_is_no_loss(point, mode):
    def check(fleet, press):
        held = []
        fleet.holds.on_hold = held.append
        job = submit(fleet, kind="evacuate", hosts=["r0h0"], mode=mode)
        until(lambda: held, "the move to get there")
        press(image.POWER_OFF_PORT)
        until(lambda: fleet.feed.find("guest_shut_down"), "an agent to notice")
        held[0].release()
        ended = ending_of(job)
        assert (ended["state"], ended["vms"]["lost"]) == ("completed", 0)
        until(lambda: not any(host.guests() for host in fleet.hosts.values()), "it to be ended")
        until(lambda: "says" in web().get("reason", ""), "the leader to hear")
        assert web()["state"] == "shut_down"
        assert not fleet.api.get("/v1/events?state=lost")["items"]

    with_a_real_vm(check, hold_points=[point])


def test_a_vm_that_reboots_on_a_canary_halts_the_roll():
    def check(fleet, press):
        job = submit(fleet, kind="rolling", hosts=["all"], soak_s=600)
        (canary,) = until(lambda: fleet.api.items("/v1/hosts", "&state=patching"), "the canary")
        until(lambda: fleet.api.get(f"/v1/hosts/{canary['id']}")["safe_to_reboot"], "its turn")
        fleet.fault("power_off", canary["id"]).end()
        until(lambda: job()["canary"]["state"] == "soaking", "the VM to reach it")
        assert job()["canary"]["hosts"] == [canary["id"]] == [web()["host"]]
        press(image.REBOOT_PORT)
        until(lambda: job()["halted"], "the roll to halt")
        assert "web rebooted" in job()["reason"]

    with_a_real_vm(check)


def test_a_running_domain_comes_under_ferry_at_its_next_start_or_by_a_live_migration():
    def check(fleet, _):
        virsh = {name: host.libvirt.virsh for name, host in fleet.hosts.items()}
        state = lambda name: answer("vm", "show", name)["state"]
        clients = {}
        for name, host in (("restarted", "r0h1"), ("migrated", "r0h2")):
            guest = Guest(name, "r0h1", WEB.group, seed=1)
            (path := sandbox.ROOT / "old.xml").write_text(fleet.tenants.domain_of(guest))
            assert virsh["r0h1"]("define", path) == virsh["r0h1"]("start", name) == ""
            until(lambda: image.READY in console_of(name), "the domain to boot")
            clients[name] = Client(fleet.tenants.address_of(guest), 256)
            clients[name].fill()
            where = "--libvirt", fleet.hosts["r0h1"].libvirt.uri
            assert "can't move it" in ferry("vm", "enrol", name, "--host", host, *where).stdout
            until(lambda: state(name) == "stopped", "Ferry to say that it does not run it")
            assert "not under Ferry until" in answer("vm", "show", name)["reason"]
            clients[name].read_back()
        assert not fleet.hosts["r0h2"].libvirt.domains()

        assert virsh["r0h1"]("destroy", "restarted") == virsh["r0h1"]("start", "restarted") == ""
        # Not --live, since QEMU's pre-copy is unsafe under TCG (journal/real-vms.md).
        path.write_text(system.run(system.program("ferry-qemu"), "dump-domain", *where, "migrated"))
        there = fleet.hosts["r0h2"]
        options = "--persistent --undefinesource --unsafe --xml".split()
        target = there.libvirt.uri, f"tcp://{there.place.address}"
        assert virsh["r0h1"]("migrate", *options, path, "migrated", *target) == ""
        for name in clients:
            until(lambda: state(name) == "running", f"{name} to come under Ferry")
        assert ending_of(submit(fleet, kind="evacuate", hosts=["r0h1"]))["state"] == "completed"
        ferry("host", "uncordon", "r0h1")
        job = submit(fleet, kind="migrate", vm="migrated", destination="r0h1")
        assert ending_of(job)["state"] == "completed"
        clients["migrated"].read_back()
        assert not clients["migrated"].errors
        until(lambda: console_of("restarted").count(image.READY) == 2, "its second boot")

    with_a_real_vm(check)


def test_an_enrolled_domain_keeps_its_drives_boot_order_and_identity():
    def drive(name, *more, **keys):
        (path := GUEST_RECORD_DIR / name).write_bytes(bytes(1 << 20))  # a folder that VMs may use
        return disk_xml(path, name, *more, **keys)

    def hardware(host):
        """What QEMU itself says that it has, and libvirt's word on the identity."""
        virsh = host.libvirt.virsh
        tree = virsh("qemu-monitor-command", "old", "--hmp", "info qtree").splitlines()
        facts = ("dev:", "serial =", "logical_block_size =")
        get = lambda device: f"qom-get /machine/peripheral/{device} bootindex"
        order = [virsh("qemu-monitor-command", "old", "--hmp", get(f"ide0-{n}-0")) for n in (0, 1)]
        xml = ElementTree.fromstring(virsh("dumpxml", "old"))
        identity = xml.findtext("uuid"), xml.findtext("sysinfo/system/entry")
        return [line.strip() for line in tree if line.strip().startswith(facts)], order, identity

    def check(fleet, _):
        first, second = fleet.hosts["r0h1"], fleet.hosts["r0h2"]
        drives = drive("hda", inside="<boot order='2'/><serial>D-7</serial>")
        cdrom = drive("hdc", inside="<readonly/><boot order='1'/>")
        drives += cdrom.replace("<disk ", "<disk device='cdrom' ")
        drives += drive(
            "vda", inside="<blockio logical_block_size='4096' physical_block_size='4096'/>"
        )
        serial = (
            "<sysinfo type='smbios'><system><entry name='serial'>S-42</entry></system></sysinfo>"
        )
        boot = "<smbios mode='sysinfo'/>"
        xml = domain_xml("old", 32, 1, boot, machine="pc", devices=drives, more=serial)
        (path := sandbox.ROOT / "old.xml").write_text(xml)
        assert first.libvirt.virsh("define", path) == first.libvirt.virsh("start", "old") == ""
        before = hardware(first)
        assert all(word in str(before[0]) for word in ("ide-hd", "ide-cd", "D-7", "4096"))
        assert before[1] == ["2", "1"] and before[2][1] == "S-42"

        ferry("vm", "enrol", "old", "--host", first.name, "--libvirt", first.libvirt.uri)
        until(lambda: answer("vm", "show", "old")["state"] == "stopped", "the enrolment")
        assert hardware(first) == before
        assert first.libvirt.virsh("destroy", "old") == first.libvirt.virsh("start", "old") == ""
        until(lambda: answer("vm", "show", "old")["state"] == "running", "it to come under Ferry")
        assert hardware(first) == before
        job = submit(fleet, kind="migrate", vm="old", destination=second.name)
        assert ending_of(job)["state"] == "completed"
        assert hardware(second) == before

    with_a_real_vm(check)


def test_on_an_old_kernel_a_move_that_names_no_mode_is_pure_postcopy_and_says_why():
    """No emulator's dirty log serves a VM with two NUMA nodes."""

    def prepare(fleet):
        fleet.controllers["c0"].flags["default-mode"] = None
        fleet.hosts["r0h0"].flags |= meddling("old_kernel")

    def check(fleet, _):
        for destination, mode in (("r0h1", "postcopy"), ("r0h2", "hybrid")):
            job = ending_of(submit(fleet, kind="migrate", vm="web", destination=destination))
            (move,) = fleet.api.items("/v1/migrations", f"&job={job['id']}")
            assert (move["state"], move["mode"]) == ("completed", mode)
            story = " ".join(ferry("migration", "explain", move["id"]).stdout.split())
            assert ("can't see every write" in story and "6.7" in story) == (mode == "postcopy")

    with_a_real_vm(check, prepare=prepare, numa=nodes(96, 96))
