"""Nova 26's API, conductor, scheduler, placement and two compute services, on the lab's libvirtds.

Nova's own fixtures stand in for Keystone, Glance, Neutron, the database server and the message bus.
All of Nova is one process, so a crash of nova-compute is the end of its threads and a new service.
"""

import nova.monkey_patch  # it must come first

import functools
import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import fixtures
import libvirt
import nova.privsep
import nova_virt_ferry
import os_vif.objects
from keystoneauth1 import adapter, session, token_endpoint
from nova.tests import fixtures as nova_fixtures
from nova.tests.functional import integrated_helpers

from ferry_nova.api import Api, Unavailable
from ferry_nova.cloud import Nova
from ferry_nova.conf import CONF
from own_storage import OwnStorage

LAB = json.loads(os.environ["LAB"])
A, B = URIS = LAB["uris"]
FERRY = Api(LAB["controllers"], LAB["authority"], LAB["admin"])
IMAGE = "155d900f-4e14-4e4c-a73d-069cbf4541e6"  # one that the fixture for Glance has
OUT = sys.stdout
# These keep Nova's tests away from a real libvirt, or make its calls synchronous.
GUARDS = "PoisonFunctions GenericPoisonFixture SysFsPoisonFixture WarningsFixture CastAsCallFixture"

os_vif.objects.register_all()
sys.modules["nova.virt.ferry"] = nova_virt_ferry
for guard in GUARDS.split():
    setattr(nova_fixtures, guard, lambda *_: fixtures.Fixture())


def lab(*words):
    """Calls that method of lab.py's Cloud, and gives its answer."""
    print("lab", *words, file=OUT, flush=True)
    return json.loads(sys.stdin.readline())


def until(is_so, what, seconds=180):
    give_up_at = time.monotonic() + seconds
    while time.monotonic() < give_up_at:
        try:
            if found := is_so():
                return found
        except Unavailable:
            pass
        time.sleep(0.3)
    raise AssertionError(f"waited in vain for {what}")


def virsh(host, *words):
    return subprocess.check_output(["virsh", "-q", "-c", URIS[host], *words], text=True)


def other_than(host):
    return B if host == A else A


def copy_from_host(remote, folder):
    """Stands in for the scp by which Nova fetches a config drive."""
    host, path = remote.split(":")
    shutil.copy(Path(LAB["pools"][host], Path(path).relative_to(LAB["instances"])), folder)


class Instance:
    def __init__(self, api, uuid):
        self.api, self.id = api, uuid
        self.await_status("ACTIVE")
        self.name = self.shown()["OS-EXT-SRV-ATTR:instance_name"]

    def shown(self):
        return self.api.get_server(self.id)

    def host(self):
        return self.shown()["OS-EXT-SRV-ATTR:host"]

    def task(self):
        return self.shown()["OS-EXT-STS:task_state"]

    def guest(self):
        return FERRY.guest_of(self.name, self.id) or {}

    def copies(self):
        runs_on = lambda host: self.name in virsh(host, "list", "--state-running", "--name").split()
        return list(filter(runs_on, URIS))

    def await_status(self, status):
        until(lambda: self.shown()["status"] == status and not self.task(), status)

    def act(self, action, body=None):
        self.api.post_server_action(self.id, {action: body})

    def migrate(self):
        there = other_than(self.host())
        self.act("os-migrateLive", {"host": there, "block_migration": "auto"})
        return there

    def last_migration(self):
        own = [each for each in self.api.get_migrations() if each["instance_uuid"] == self.id]
        return max(own, key=lambda each: each["id"])


class Rig(integrated_helpers._IntegratedTestBase):
    """Begins with one instance on A, which is under Ferry."""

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
        answers = {"list_all_devices": [], "_list_devices": [], "has_cpu_controller": False}
        for name, value in answers.items():
            path = f"nova.virt.libvirt.host.Host.{name}"
            self.useFixture(fixtures.MockPatch(path, create=True, return_value=value))
        account = functools.cached_property(lambda _: self.account_of_driver())
        account.__set_name__(Nova, "_api")
        self.useFixture(fixtures.MockPatchObject(Nova, "_api", account))
        self.storage = OwnStorage(LAB["instances"], LAB["pools"])
        for host in URIS:
            self.configure(host)
            self.adapt(self.storage.as_host(host, self._start_compute)(host).driver, host)

    def account_of_driver(self):
        """With the headers that Keystone's middleware would make of its token."""
        headers = {"X-Auth-User": "admin", "X-Auth-Project-Id": self.api.project_id}
        plugin = token_endpoint.Token(self.api.base_url, "a token")
        return adapter.Adapter(
            session.Session(plugin, additional_headers=headers | {"X-Roles": "admin"}),
            service_type="compute",
        )

    def configure(self, host):
        self.flags(connection_uri=URIS[host], group="libvirt")
        self.flags(token_file=LAB["tokens"][host], group="ferry")
        self.flags(holds=LAB["holds"][host], group="ferry")

    def adapt(self, driver, host):
        """For libvirt's own migrations. It can't tell that the lab's tmpfs is shared."""

        def prepare(*arguments, plain=driver.pre_live_migration):
            data = plain(*arguments)
            data.target_connect_addr = LAB["addresses"][host]  # one nova.conf can't name both
            return data

        driver.pre_live_migration = prepare
        driver._live_migration_uri = lambda to: URIS[LAB["hosts"][to]]
        driver._live_migration_flags |= libvirt.VIR_MIGRATE_UNSAFE
        driver._remotefs.copy_file = copy_from_host
        self.storage.give_to(driver, host)

    def restart_compute(self, host):
        self.computes[host].driver.cleanup_host(host)
        self.configure(host)
        self.computes[host] = self.restart_compute_service(self.computes[host], False)
        self.adapt(self.computes[host].driver, host)

    def setUp(self):
        CONF.set_default("state_path", LAB["state"])
        super().setUp()
        facts = {"disk_format": "raw", "container_format": "bare", "size": 1 << 20}
        self.glance.images[IMAGE] |= facts | {"properties": {}}
        self.glance._imagedata[IMAGE] = Path(LAB["image"]).read_bytes()
        self.flavor = self.new_flavor(64)
        self.instances = []
        self.vm = self.boot(A, [{"uuid": self.neutron.network_1["id"]}])
        self.check_records(A)

    def new_flavor(self, mib, swap=0):
        return self._create_flavor(memory_mb=mib, vcpu=1, disk=1, ephemeral=0, swap=swap)

    def boot(self, host, networks="none", **more):
        request = self._build_server(image_uuid=IMAGE, flavor_id=self.flavor, networks=networks)
        uuid = self.api.post_server({"server": request | {"host": host} | more})["id"]
        self.instances.append(Instance(self.api, uuid))
        return self.instances[-1]

    def is_carrying(self):
        return any(each.driver._carriers for each in self.computes.values())

    def check_records(self, host=None, vm=None):
        """Exactly one copy runs, and Nova, placement and Ferry all name its host."""
        vm = vm or self.vm

        def is_at_rest():
            guest = vm.guest()
            is_fit = guest.get("state") == "running" and not guest.get("unmovable")
            return is_fit and not vm.task() and not self.is_carrying() and vm.guest()

        guest = until(is_at_rest, "it to be at rest under Ferry")
        host = host or vm.host()
        self.assertEqual(("ACTIVE", host), (vm.shown()["status"], vm.host()))
        self.assertEqual((host, [host]), (guest["host"], until(vm.copies, "libvirt to show it")))
        self.assertIn("approved_by=nova", guest["labels"])
        self.check_allocations()
        return guest

    def check_allocations(self):
        for host in URIS:
            usages = self._get_provider_usages(self._get_provider_uuid_by_host(host))
            here = [vm.shown()["flavor"]["ram"] for vm in self.instances if vm.host() == host]
            self.assertEqual(sum(here), usages["MEMORY_MB"], host)

    def await_deletion(self, vm):
        """Nothing is left of it in Nova, placement, libvirt or Ferry."""
        until(lambda: vm.id not in [each["id"] for each in self.api.get_servers()], "its deletion")
        self.instances.remove(vm)
        until(lambda: not vm.guest(), "Ferry to forget it")
        self.assertEqual([], [h for h in URIS if vm.name in virsh(h, "list", "--all", "--name")])
        self.check_allocations()

    def at_step(self, step, action):
        """Has the source's driver do that once, just after that request or before Nova's last part."""
        compute, reached = self.computes[self.vm.host()], []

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

    def warnings(self):
        lines = self.stdlog.logger.output.splitlines()
        is_news = lambda line: not re.search(" (DEBUG|INFO) |Using RPCClient", line)
        return [line[:300] for line in lines if is_news(line)][-80:]
