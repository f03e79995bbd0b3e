"""The example of commands that prepare a real VM's destination, on a whole deployment."""

import os
import subprocess

import pytest

from tests.integration.rigs.agents import Agents, until
from tests.integration.rigs.fleet import Fleet
from tests.integration.rigs.real_vms import STORAGE, bootable, with_linux
from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.linux import libvirt
from tests.lab.linux.domain import domain_xml

pytestmark = pytest.mark.parallel

EXAMPLE = system.REPOSITORY / "deploy/commands/attach-volumes"


@with_linux
def test_a_vm_goes_where_its_volume_can_be_attached_and_its_console_follows():
    fleet = Fleet(start=False, hosts_per_rack=4)
    source, lacking, copying, sharing = fleet.hosts.values()
    disk_on = lambda host: STORAGE / host.name / "system"
    for host in source, copying, sharing:
        disk_on(host).parent.mkdir(parents=True)
    bootable(disk_on(copying))
    os.link(bootable(disk_on(source)), disk_on(sharing))
    libvirt.set_up(fleet.hosts, fleet.records, [STORAGE])
    for host in source, copying, sharing:
        host.libvirt.load_driver("storage")
        folder = disk_on(host).parent
        assert host.libvirt.virsh("pool-define-as", "web", "dir", "--target", folder) == ""
    assert source.libvirt.virsh("pool-start", "web") == ""
    example = f"env HOSTS_LIBVIRT='{source.libvirt.uri.replace(source.name, 'HOST')}' {EXAMPLE}"
    for step in "before", "after":
        fleet.controllers["c0"].flags[f"{step}-move-command"] = f"{example} {step}"
    fleet.start()
    console = f"<graphics type='vnc' autoport='yes' listen='{source.place.address}'/>"
    xml = domain_xml("web", 32, 1, disk=disk_on(source), devices=console)
    for host in fleet.hosts:
        until(lambda: fleet.host(host).get("hypervisor", "").startswith("QEMU"), "its libvirt")
    fleet.api.insist("POST", "/v1/vms", {"id": "web", "host": source.name, "domain": xml})
    until(lambda: fleet.vm("web")["state"] == "running", "the VM to run")
    is_attached = lambda host: "web" in (host.libvirt.virsh("pool-list") or "")

    for host, reason in (lacking, "the command before the move"), (copying, "both hosts share"):
        job = fleet.submit({"kind": "migrate", "vm": "web", "destination": host.name})
        is_refusal = lambda move: move["destination"] == host.name and reason in move["reason"]
        until(lambda: any(map(is_refusal, fleet.moves("&state=aborted"))), "a refusal")
        fleet.ferry(f"job cancel {job}")
        fleet.await_job(lambda seen: "ended_at" in seen)
        until(lambda: not is_attached(host), "the volume to be detached again")

    fleet.must(f"evacuate {source.name}")
    assert fleet.vm("web")["host"] == sharing.name
    until(lambda: "web" in sharing.libvirt.domains("--persistent"), "its definition")
    for which in (), ("--inactive",):
        arrived = sharing.libvirt.virsh("dumpxml", "web", *which)
        assert str(disk_on(sharing)) in arrived and f"'{sharing.place.address}'" in arrived
    until(lambda: not is_attached(source), "the source to let the volume go")
    assert is_attached(sharing)


@with_linux
def test_a_vm_that_its_owner_stops_and_starts_keeps_its_uid_and_labels():
    fleet = Fleet(start=False, hosts_per_rack=2)
    first, second = fleet.hosts.values()
    libvirt.set_up(fleet.hosts, fleet.records, [STORAGE])
    fleet.start()
    for host in fleet.hosts:
        until(lambda: fleet.host(host).get("hypervisor", "").startswith("QEMU"), "its libvirt")
    web = {"id": "web", "host": first.name, "domain": domain_xml("web", 32, 1), "priority": 3}
    uid = fleet.api.insist("POST", "/v1/vms", web)["uid"]
    runs = lambda: until(lambda: fleet.vm("web")["state"] == "running", "the VM to run")
    runs()
    fleet.must("vm label web tier=front")

    assert first.libvirt.virsh("setmaxmem", "web", "64M", "--config") == ""
    assert first.libvirt.virsh("destroy", "web") == ""
    Agents.made.guest_of = lambda record: (record.vm, record.generation > 1)  # it boots twice
    settings = {
        "PATH": f"{os.path.dirname(system.program('ferry'))}:{os.environ['PATH']}",
        "FERRY_CONFIG": str(credentials.CLI_CONFIG),
        "HOSTS_LIBVIRT": first.libvirt.uri,
    }
    command = [EXAMPLE.with_name("start-vm"), "web", first.name]
    subprocess.run(command, env=os.environ | settings, check=True)
    runs()
    fleet.must(f"evacuate {first.name}")
    vm = fleet.vm("web")
    assert (vm["uid"], vm["labels"], vm["priority"]) == (uid, ["tier=front"], 3)
    assert (vm["host"], vm["memory_mib"], vm["generation"]) == (second.name, 64, 3)
