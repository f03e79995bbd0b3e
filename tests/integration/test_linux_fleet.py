"""Real VMs under a whole Ferry, as an operator meets them through `ferry`."""

import json
import os
import time

import jsonschema
import pytest

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.linux import image
from tests.lab.linux.client import connect
from tests.lab.linux.tenants import console_of
from tests.lab.plan.placement import Guest
from tests.lab.plan.scenario import Fleet, Group
from tests.integration.rigs.agents import until
from tests.integration.rigs.cli_fleet import answer, in_background
from tests.integration.rigs.programs import ferry
from tests.integration.rigs.small_fleet import OPERATIONS

pytestmark = pytest.mark.parallel
WEB = Guest("web", "r0h0", Group(kind="linux", memory_mib=192), seed=1)


def with_a_real_vm(check, hold_points=(), without_bridge=()):
    """Calls `check(fleet, press)`, where `press(port)` presses one of the VM's buttons."""

    def start_and_check():
        shape = Fleet(racks=1, hosts_per_rack=3, host_memory_mib=512, host_link_mbit=1000)
        fleet = Deployment(shape, hold_points, real_vms=True)
        for name in without_bridge:
            fleet.hosts[name].flags["vm-bridges"] = None
        fleet.start()
        os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
        machine = fleet.tenants.machine_of(WEB)
        (path := sandbox.ROOT / "web.json").write_text(json.dumps(machine))
        ferry("vm", "create", "web", "--memory", "192M", "--host", "r0h0", "--machine", path)
        until(lambda: image.READY in ferry("vm", "console", "web").stdout, "Linux to boot")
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


def test_a_vm_goes_only_where_it_can_run_and_its_console_follows_it():
    def check(fleet, press):
        assert web()["machine"]["type"].startswith("pc-q35-")
        for path in ("/v1/vms/{id}", "/v1/vms/{id}/console"):
            promised = OPERATIONS["GET", path]["responses"]["200"]["content"]["application/json"]
            jsonschema.validate(fleet.api.get(path.format(id="web")), promised["schema"])
        follower = in_background("vm", "console", "web", "--follow")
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
        time.sleep(2)
        follower.terminate()
        assert follower.stdout.read() == console_of("web").replace("\r", "")

        press(image.POWER_OFF_PORT)
        until(lambda: not fleet.hosts["r0h2"].guests(), "its memory to be freed")
        until(lambda: "says" in web().get("reason", ""), "the leader to hear")
        assert web()["state"] == "shut_down"
        ferry("vm", "delete", "web")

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


def test_a_stock_qemus_vm_is_adopted_and_evacuated():
    def check(fleet, _):
        host = fleet.hosts["r0h1"]
        for each in fleet.hosts.values():
            each.flags["vm-folders"] = f"{image.build()},{sandbox.ROOT}"
            each.restart()
        allows = lambda each: str(sandbox.ROOT) in (each.ask() or {}).get("hypervisor", {}).get(
            "folders", []
        )
        until(
            lambda: all(map(allows, fleet.hosts.values())), "the hosts to allow the disk's folder"
        )
        folder, socket, console = image.build(), sandbox.ROOT / "qmp", sandbox.ROOT / "console"
        system.run("qemu-img", "create", "-f", "qcow2", disk := sandbox.ROOT / "disk", "32M")
        command = f"""qemu-system-x86_64 -nodefaults -display none -m 192 -serial file:{console}
            -drive file={disk},format=qcow2,if=virtio
            -kernel {folder}/vmlinuz -initrd {folder}/initrd -qmp unix:{socket},server=on,wait=off"""
        original = host.spawn([*command.split(), "-append", "console=ttyS0 loads=disk"], console)
        until(lambda: image.READY in console.read_text(), "the stock QEMU's VM to boot")

        adopt = ("vm", "adopt", "old", "--host", "r0h1", "--qmp")
        assert "can't adopt it" in ferry(*adopt, console, code=1).stderr
        assert ferry(*adopt, socket).stdout == "old: running on r0h1\n"
        assert original.wait(60) == 0
        assert ending_of(submit(fleet, kind="evacuate", hosts=["r0h1"]))["state"] == "completed"
        before = console_of("old").count("ferry-lab: disk")
        until(lambda: console_of("old").count("ferry-lab: disk") > before, "its load to run on")
        assert not image.kernel_bugs(console_of("old"))

    with_a_real_vm(check)
