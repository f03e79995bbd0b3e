"""What Nova's operator and Ferry's do, and the faults that come between. lab.py starts this."""

from rig import FERRY, LAB, OUT, URIS, A, B, Rig, lab, other_than, until, virsh  # first: see there

import functools
import os
import subprocess
import sys
import traceback
from pathlib import Path

import greenlet
from nova import context
from nova.tests.functional.api.client import OpenStackApiException

STEPS = "jobs", "offer", "approve", "finish"


class Scenes(Rig):
    def move(self):
        """Ferry carries it, so the VM is then in a QEMU that Ferry has started."""
        guest = self.check_records(self.vm.migrate())
        self.assertFalse(guest.get("foreign_qemu"))
        self.assertEqual("completed", self.vm.last_migration()["status"])
        return guest

    def suspend_and_resume(self):
        self.vm.act("suspend")
        self.vm.await_status("SUSPENDED")
        self.vm.act("resume")
        self.check_records()
        self.assertIn("restored", virsh(self.vm.host(), "domstate", "--reason", self.vm.name))

    def snapshot(self, is_live):
        self.flags(disable_libvirt_livesnapshot=not is_live, group="workarounds")
        answer = self.api.api_post(f"/servers/{self.vm.id}/action", {"createImage": {"name": "s"}})
        self.check_records()
        self.assertEqual("active", self.glance.images[answer.body["image_id"]]["status"])

    def hard_reboot(self):
        host = self.vm.host()
        boot = virsh(host, "domid", self.vm.name)
        self.vm.act("reboot", {"type": "HARD"})
        self.vm.await_status("ACTIVE")
        self.assertNotEqual(boot, virsh(host, "domid", self.vm.name))
        until(lambda: self.vm.guest().get("foreign_qemu"), "its enrolment")
        self.check_records(host)

    def operations(self):
        """Each works before and after a move, and the instance stays the same guest."""
        uid = self.vm.guest()["uid"]
        for _ in range(2):
            self.snapshot(is_live=True)
            self.suspend_and_resume()
            self.snapshot(is_live=False)
            self.hard_reboot()
            self.assertEqual(uid, self.move()["uid"])
        self.api.delete_server(self.vm.id)
        self.await_deletion(self.vm)

    def resize_and_rescue(self):
        for mib, ending in (96, "confirmResize"), (128, "revertResize"):
            here = self.move()["host"]
            self.vm.act("resize", {"flavorRef": self.new_flavor(mib)})
            self.vm.await_status("VERIFY_RESIZE")
            self.vm.act(ending)
            self.vm.await_status("ACTIVE")
            is_over = lambda: self.vm.last_migration()["status"] in ("confirmed", "reverted")
            until(is_over, "Nova's last step")
            host = here if ending == "revertResize" else other_than(here)
            is_back = lambda guest: (guest.get("host"), guest.get("memory_mib")) == (host, 96)
            until(lambda: is_back(self.vm.guest()), "its enrolment")
            self.check_records(host)
        self.move()
        self.vm.act("rescue", {})
        self.vm.await_status("RESCUE")
        self.vm.act("unrescue")
        self.vm.await_status("ACTIVE")
        until(lambda: self.vm.guest().get("foreign_qemu"), "its enrolment")
        self.move()

    def paused(self):
        """Ferry can't move a paused VM out of libvirt's own QEMU, so then libvirt does."""
        for is_left_to_libvirt in True, False:
            self.vm.act("pause")
            self.vm.await_status("PAUSED")
            until(lambda: self.vm.guest().get("suspended"), "Ferry to notice")
            if is_left_to_libvirt:
                until(lambda: self.vm.guest().get("unmovable"), "Ferry to say so")
            there = self.vm.migrate()
            until(lambda: self.vm.host() == there == self.vm.guest()["host"], "both records")
            self.vm.await_status("PAUSED")
            until(lambda: virsh(there, "domstate", self.vm.name).strip() == "paused", "libvirt")
            self.vm.act("unpause")
            guest = self.check_records(there)
            self.assertEqual(is_left_to_libvirt, guest.get("foreign_qemu", False))
            if is_left_to_libvirt:
                self.move()

    def hold_a_move(self, point):
        lab("hold_at", point)
        there = self.vm.migrate()
        until(lambda: lab("is_holding"), f"its move to reach {point}")
        return there

    def during_a_move(self):
        """Nova refuses the rest by itself. Its periodic look must not stop a VM that Ferry holds."""
        self.hold_a_move("prepare")
        self.api.delete_migration(self.vm.id, self.vm.last_migration()["id"])
        self.check_records(A)
        self.assertEqual("cancelled", self.vm.last_migration()["status"])
        lab("let_go")

        self.hold_a_move("handover")
        actions = {"reboot": {"type": "HARD"}, "suspend": None, "createImage": {"name": "s"}}
        for action in (actions | {"resize": {"flavorRef": self.new_flavor(96)}}).items():
            refusal = self.assertRaises(OpenStackApiException, self.vm.act, *action)
            self.assertEqual(409, refusal.response.status_code)
        for compute in self.computes.values():
            compute.manager._sync_power_states(context.get_admin_context())
        lab("let_go")
        self.check_records(B)

    def deletion_during_a_move(self):
        """After the commit it is refused, with the VM and its port unharmed. Before, it wins."""
        there, source = self.hold_a_move("handover"), self.computes[A].driver
        self.api.delete_server(self.vm.id)
        until(lambda: source._carriers[self.vm.id].wants_abort, "the deletion to reach the driver")
        lab("let_go")
        self.vm.await_status("ERROR")
        self.assertEqual((there, [there]), (self.vm.host(), until(self.vm.copies, "it to run")))
        self.assertTrue(Path(LAB["instances"], self.vm.id, "disk").exists())
        self.assertEqual(1, len(self.neutron.list_ports(True, device_id=self.vm.id)["ports"]))
        self.api.delete_server(self.vm.id)
        self.await_deletion(self.vm)

        self.vm = self.boot(A)
        self.check_records(A)
        self.hold_a_move("prepare")
        self.api.delete_server(self.vm.id)
        self.await_deletion(self.vm)

    def roll_through_a_cut(self):
        for host in A, B:
            self.check_records(host, self.boot(host))
        lab("cut_at_next_handover")
        request = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "max_hosts_down": 1}
        job, patched = FERRY.call("POST", "jobs", request)["id"], set()
        is_disabled = lambda host: self.api.get_services(host=host)[0]["status"] == "disabled"

        def has_ended():
            for host in {each["id"] for each in FERRY.items("hosts", state="patching")} - patched:
                if FERRY.find(f"hosts/{host}")["safe_to_reboot"] and is_disabled(host):
                    self.assertEqual("", virsh(host, "list", "--name").strip())
                    FERRY.call("POST", f"hosts/{host}/patched")
                    patched.add(host)
            return (state := FERRY.find(f"jobs/{job}")["state"]) != "running" and state

        self.assertEqual(("completed", set(URIS)), (until(has_ended, "the roll"), patched))
        self.assertTrue(lab("has_cut"))
        until(lambda: not self.is_carrying() and not any(map(is_disabled, URIS)), "Nova's part")
        for vm in self.instances:
            self.check_records(vm=vm)

    def on_its_disk(self, command):
        """Reads or writes through the VM's own QEMU."""
        words = "qemu-monitor-command", self.vm.name, "--hmp"
        device = "/machine/peripheral/virtio-disk0/virtio-backend"
        self.assertEqual(
            "", virsh(self.vm.host(), *words, f'qemu-io -d {device} "{command}"').strip()
        )

    def local_disks(self):
        """Each write is there after each move, and only the instance's host has a disk at its path."""
        self.vm = self.boot(A, config_drive=True)
        disks = {host: Path(pool, self.vm.id, "disk") for host, pool in LAB["pools"].items()}
        written = []

        def write():
            written.append(len(written) + 1)
            self.on_its_disk(f"write -q -P {written[-1]} {written[-1]}M 64k")
            self.on_its_disk("flush")

        def check(host):
            self.check_records(host)
            until(lambda: not disks[other_than(host)].exists(), "the other copy to go")
            reads = [f"-cread -q -P {n} {n}M 64k" for n in written]
            self.storage.as_host(host, subprocess.check_call)(
                ["qemu-io", "-rU", *reads, Path(LAB["instances"], self.vm.id, "disk")]
            )

        self.check_records(A)
        write()
        reached = self.at_step("offer", disks[B].touch)  # so Ferry aborts, and Nova rolls back
        self.vm.migrate()
        until(lambda: reached, "the offer")
        check(A)
        self.assertEqual("failed", self.vm.last_migration()["status"])
        for there in B, A:
            write()
            self.move()
            check(there)
        self.hard_reboot()
        check(A)
        self.api.delete_server(self.vm.id)
        self.await_deletion(self.vm)

    def local_roll_through_a_cut(self):
        """libvirt carries the instance with a swap disk, whose base differs on each host."""
        plain, self.flavor = self.flavor, self.new_flavor(64, swap=16)
        with_swap, self.flavor = self.boot(A), plain
        self.check_records(A, with_swap)
        self.roll_through_a_cut()
        self.assertTrue(with_swap.guest()["foreign_qemu"])
        self.assertFalse(self.vm.guest().get("foreign_qemu"))

    def leaving(self):
        """Nova's own migration takes a released VM out of the QEMU that Ferry has started."""
        self.move()
        self.assertEqual(0, lab("release_all"))
        there = self.vm.migrate()
        until(lambda: self.vm.host() == there, "libvirt's migration")
        self.assertEqual([there], self.vm.copies())
        self.assertNotIn("ferry-emulator", virsh(there, "dumpxml", self.vm.name))
        self.assertTrue(self.vm.guest()["released"])

    def leader_crashes(self):
        for step in STEPS:
            reached = self.at_step(step, lambda: lab("crash_leader"))
            self.vm.migrate()
            until(lambda: reached, step)
            self.check_records()
        self.move()

    def compute_crashes(self):
        def crash():
            raise greenlet.GreenletExit()

        for step in STEPS:
            here, reached = self.vm.host(), self.at_step(step, crash)
            there = self.vm.migrate()
            until(lambda: reached, step)
            self.restart_compute(here)
            self.check_records(there)

    def destination_crashes(self):
        for step in STEPS:
            there = other_than(self.vm.host())
            reached = self.at_step(step, functools.partial(self.restart_compute, there))
            self.vm.migrate()
            until(lambda: reached, step)
            self.check_records(there)


# Nova's threads would keep the process, and its lab ends with it, so nothing is cleaned up.
class OneScene(Scenes):
    def runTest(self):
        getattr(self, sys.argv[1])()
        os._exit(0)

    def tell(self, error):
        print(*self.warnings(), "".join(traceback.format_exception(*error)), sep="\n", file=OUT)
        OUT.flush()
        os._exit(1)


scene = OneScene("runTest")
scene.addOnException(scene.tell)
scene.run()
os._exit(1)
