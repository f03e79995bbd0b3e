"""Nova 26's API, conductor, scheduler, placement and two compute services, on the lab's libvirtds.

Nova's own fixtures stand in for Keystone, Glance, Neutron, the database server and the message bus.
All of Nova is one process, so a crash of nova-compute is the end of its threads and a new service.
lab.py starts this.
"""

import nova.monkey_patch  # it must come first

import json
import os
import subprocess
import sys
import time
import unittest
from pathlib import Path

import fixtures
import greenlet
import nova.privsep
import nova_virt_ferry
import os_vif.objects
from nova.tests import fixtures as nova_fixtures
from nova.tests.functional import integrated_helpers
from nova.tests.functional.api.client import OpenStackApiException

from ferry_nova.api import Api, Unavailable
from ferry_nova.cloud import Nova
from ferry_nova.conf import CONF

LAB = json.loads(os.environ["LAB"])
A, B = URIS = LAB["uris"]
FERRY = Api(LAB["controllers"], LAB["authority"], LAB["admin"])
IMAGE = "155d900f-4e14-4e4c-a73d-069cbf4541e6"  # one that the fixture for Glance has
STEPS = "jobs", "offer", "approve", "finish"
OUT = sys.stdout

os_vif.objects.register_all()
sys.modules["nova.virt.ferry"] = nova_virt_ferry
# These keep Nova's tests away from a real libvirt, or make its calls synchronous.
for (
    guard
) in "PoisonFunctions GenericPoisonFixture SysFsPoisonFixture WarningsFixture CastAsCallFixture".split():
    setattr(nova_fixtures, guard, lambda *_: fixtures.Fixture())


def fault(name):
    print("fault", name, file=OUT, flush=True)
    assert sys.stdin.readline() == "done\n"


def until(is_so, what, seconds=180):
    give_up_at = time.monotonic() + seconds
    while time.monotonic() < give_up_at:
        try:
            if found := is_so():
                return found
        except Unavailable:
            pass
        time.sleep(0.2)
    raise AssertionError(f"waited in vain for {what}")


class Scenes(integrated_helpers._IntegratedTestBase):
    ADMIN_API, microversion = True, "latest"

    def _setup_compute_service(self):
        self.flags(compute_driver="ferry.FerryDriver", instances_path=LAB["instances"])
        self.flags(vif_plugging_timeout=0, vif_plugging_is_fatal=False, shutdown_timeout=1)
        self.flags(reserved_host_memory_mb=0, disk_allocation_ratio=1000.0)
        self.flags(virt_type="qemu", cpu_mode="none", group="libvirt")
        self.flags(live_migration_wait_for_vif_plug=False, group="compute")
        self.flags(controllers=LAB["controllers"], ca_file=LAB["authority"], group="ferry")
        nova.privsep.sys_admin_pctxt.client_mode = False
        for name in "os_vif.plug", "os_vif.unplug":
            self.useFixture(fixtures.MockPatch(name))
        for name, value in (
            ("list_all_devices", []),
            ("_list_devices", []),
            ("has_cpu_controller", False),
        ):
            path = f"nova.virt.libvirt.host.Host.{name}"
            self.useFixture(fixtures.MockPatch(path, create=True, return_value=value))
        ask = lambda _, uuid, destination: self.ask_to_migrate(uuid, destination)
        self.useFixture(fixtures.MockPatchObject(Nova, "ask_to_migrate", ask))
        for name in URIS:
            self.configure(name)
            self._start_compute(name).driver._is_storage_shared_with = lambda *_: True

    def configure(self, host):
        self.flags(connection_uri=URIS[host], group="libvirt")
        self.flags(token_file=LAB["tokens"][host], group="ferry")

    def ask_to_migrate(self, uuid, destination):
        """The driver's request, but with no Keystone."""
        body = {"os-migrateLive": {"host": destination, "block_migration": "auto"}}
        try:
            self.old_api.api_post(f"/servers/{uuid}/action", body)
        except OpenStackApiException as error:
            return str(error)
        return ""

    def setUp(self):
        CONF.set_default("state_path", LAB["state"])
        super().setUp()
        self.old_api = self.api_fixture.api
        self.old_api.microversion, self.old_api.roles = "2.30", ["admin"]
        facts = {
            "disk_format": "raw",
            "container_format": "bare",
            "size": 1 << 20,
            "properties": {},
        }
        self.glance.images[IMAGE] |= facts
        self.glance._imagedata[IMAGE] = Path(LAB["image"]).read_bytes()
        self.flavor = self._create_flavor(memory_mb=64, vcpu=1, disk=1, ephemeral=0, swap=0)
        networks = [{"uuid": self.neutron.network_1["id"]}]
        request = self._build_server(image_uuid=IMAGE, flavor_id=self.flavor, networks=networks)
        self.id = self.api.post_server({"server": request | {"host": A}})["id"]
        until(lambda: self.server()["status"] == "ACTIVE", "its boot")
        self.name = self.server()["OS-EXT-SRV-ATTR:instance_name"]
        self.check_records(A)

    def tearDown(self):
        self.api.delete_server(self.id)
        until(lambda: FERRY.guest_of(self.name, self.id) is None, "Ferry to forget it")
        self.assertEqual(self.copies(), [])
        super().tearDown()

    def server(self):
        return self.api.get_server(self.id)

    def host(self):
        return self.server()["OS-EXT-SRV-ATTR:host"]

    def copies(self):
        def runs_on(uri):
            command = ["virsh", "-q", "-c", uri, "list", "--state-running", "--name"]
            return self.name in subprocess.check_output(command, text=True).split()

        return [host for host, uri in URIS.items() if runs_on(uri)]

    def check_records(self, host=None):
        """Exactly one copy runs, and Nova, placement and Ferry all name its host."""

        def is_at_rest():
            self.assertLessEqual(len(self.copies()), 1)
            guest = FERRY.guest_of(self.name, self.id) or {}
            is_fit = guest.get("state") == "running" and not guest.get("unmovable")
            is_carried = any(each.driver._carriers for each in self.computes.values())
            return (
                not self.server()["OS-EXT-STS:task_state"] and not is_carried and is_fit and guest
            )

        guest = until(is_at_rest, "it to be at rest under Ferry")
        host = host or self.host()
        self.assertEqual((self.server()["status"], self.host()), ("ACTIVE", host))
        self.assertEqual((guest["host"], until(self.copies, "libvirt to show it")), (host, [host]))
        self.assertIn("approved_by=nova", guest["labels"])
        for name in URIS:
            usages = self._get_provider_usages(self._get_provider_uuid_by_host(name))
            self.assertEqual(usages["MEMORY_MB"], 64 if name == host else 0, name)
        return guest

    def act(self, body):
        self.api.post_server_action(self.id, body)

    def migrate(self):
        there = B if self.host() == A else A
        self.act({"os-migrateLive": {"host": there, "block_migration": False}})
        return there

    def at_step(self, step, action):
        """Has the source's driver do that once, just after that request or before Nova's last part."""
        compute, reached = self.computes[self.host()], []

        def reach(name):
            if name == step and not reached:
                reached.append(step)
                action()

        def call(method, path, *more, plain=compute.driver._ferry.call):
            answer = plain(method, path, *more)
            reach(path.split("/")[-1] if method == "POST" else "")
            return answer

        def finish(*more, plain=compute.manager._post_live_migration):
            reach("finish")
            return plain(*more)

        compute.driver._ferry.call, compute.manager._post_live_migration = call, finish
        return reached

    def operations(self):
        """Each works before and after a move, and the instance stays the same guest."""
        before = self.check_records()
        self.act({"suspend": None})
        until(lambda: self.server()["status"] == "SUSPENDED", "its suspension")
        self.act({"resume": None})
        self.check_records(A)
        for body in {"createImage": {"name": "s"}}, {"reboot": {"type": "HARD"}}:
            there = self.migrate()
            self.assertFalse(self.check_records(there).get("foreign_qemu"))
            self.act(body)
            self.check_records(there)
        self.assertEqual(self.check_records(self.migrate())["uid"], before["uid"])

    def abort(self):
        def ask_for_abort():
            self.computes[A].driver._carriers[self.id].wants_abort = True

        reached = self.at_step("jobs", ask_for_abort)
        self.migrate()
        until(lambda: reached, "its job")
        self.check_records(A)
        self.assertEqual(self.api.get_migrations()[0]["status"], "cancelled")

    def roll_through_a_cut(self):
        fault("cut_at_next_handover")
        request = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "max_hosts_down": 1}
        job = FERRY.call("POST", "jobs", request)["id"]

        def has_ended():
            for host in FERRY.items("hosts", state="patching"):
                if FERRY.find(f"hosts/{host['id']}")["safe_to_reboot"]:
                    FERRY.call("POST", f"hosts/{host['id']}/patched")
            return (state := FERRY.find(f"jobs/{job}")["state"]) != "running" and state

        self.assertEqual(until(has_ended, "the roll"), "completed")
        fault("check_that_it_has_cut")
        self.check_records()

    def leader_crashes(self):
        for step in STEPS:
            reached = self.at_step(step, lambda: fault("crash_leader"))
            self.migrate()
            until(lambda: reached, step)
            self.check_records()

    def compute_crashes(self):
        def crash():
            raise greenlet.GreenletExit()

        for step in STEPS:
            here, reached = self.host(), self.at_step(step, crash)
            there = self.migrate()
            until(lambda: reached, step)
            self.computes[here].driver.cleanup_host(here)
            self.configure(here)
            self.computes[here] = self.restart_compute_service(self.computes[here], False)
            self.computes[here].driver._is_storage_shared_with = lambda *_: True
            self.check_records(there)


ALL = "operations", "abort", "roll_through_a_cut", "leader_crashes", "compute_crashes"
failures = 0
for scene in sys.argv[1:] or ALL:
    began, result = time.monotonic(), unittest.TestResult()
    Scenes(scene).run(result)
    stories = [story for _, story in result.errors + result.failures]
    failures += len(stories)
    print(f"{scene}: {time.monotonic() - began:.0f} s", *stories, sep="\n", file=OUT, flush=True)
os._exit(min(failures, 1))  # Nova's threads would keep the process
