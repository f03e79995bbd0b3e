"""Runs one scene of scenes.py beside two hosts of the lab, and makes the faults that it asks for."""

import json
import os
import shutil
import subprocess
import sys
import threading
from pathlib import Path

from fleet import in_background, sandbox, until
from in_its_kernel import IN_ITS_KERNEL
from libvirt_rig import run
from small_vms import RackWithTokens, new_disk

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.fleet.host import LOCAL_DIR
from tests.lab.plan.topology import API_PORT, MAIN

HERE = Path(__file__).parent
NOVA = system.REPOSITORY / "build/nova/root"
CUT_S = 5


class Cloud(RackWithTokens):
    def crash_leader(self):
        self.controllers[until(self.leader, "a leader", 60)].crash()()

    def cut_at_next_handover(self):
        self.is_cut = False

        def cut(hold):
            self.holds.on_hold = lambda later: later.release()
            threading.Timer(CUT_S, self.filters.cut([self.all[1].name], MAIN)).start()
            self.is_cut = True
            hold.release()

        self.on_hold_at("handover", lambda hold: in_background(cut, hold))

    def has_cut(self):
        return self.is_cut

    def on_hold_at(self, point, action):
        self.holds.on_hold = lambda hold: action(hold) if hold.point == point else hold.release()

    def hold_at(self, point):
        self.held = []
        self.on_hold_at(point, self.held.append)

    def is_holding(self):
        return bool(self.held)

    def let_go(self):
        self.holds.on_hold = lambda later: later.release()
        for hold in self.held:
            hold.release()

    def release_all(self):
        return self.ferry("release all").returncode


def check():
    (instances := STORAGE / "instances").mkdir(parents=True)
    system.mount("tmpfs", instances, "size=20g")  # Nova wants to see free space
    is_local = sys.argv[1].startswith("local_")
    cloud = Cloud(devices="interface:ethernet", hold=["prepare", "handover"], pools=is_local)
    cloud.install_hooks()
    (settings := sandbox.ROOT / "nova/etc/nova").mkdir(parents=True)
    shutil.copy(NOVA / "usr/share/nova-common/api-paste.ini", settings)
    addresses = [each.place.address for each in cloud.controllers.values()]
    lab = {
        "uris": {host.name: host.libvirt.uri for host in cloud.all},
        "addresses": {host.name: host.place.address for host in cloud.all},
        "hosts": {host.place.address: host.name for host in cloud.all},
        "tokens": {name: str(cloud.file(secret)) for name, secret in cloud.tokens.items()},
        "holds": {host.name: str(host.reboot_holds / "nova") for host in cloud.all},
        "controllers": [f"https://{address}:{API_PORT}" for address in addresses],
        "authority": str(credentials.AUTHORITY),
        "admin": str(credentials.ADMIN_TOKEN),
        "instances": str(LOCAL_DIR if is_local else instances),
        "pools": {host.name: str(host.pool_dir) for host in cloud.all if is_local},
        "state": str(sandbox.ROOT / "nova"),
        "image": str(new_disk("image", IN_ITS_KERNEL)),
    }
    environment = {
        "LAB": json.dumps(lab),
        "PYTHONPATH": f"{NOVA}/usr/lib/python3/dist-packages:{system.REPOSITORY}/drivers/nova",
        "PATH": f"{NOVA}/usr/bin:{os.environ['PATH']}",
        "LD_LIBRARY_PATH": f"{NOVA}/usr/lib/x86_64-linux-gnu",
    }
    command = [sys.executable, "-W", "ignore", HERE / "scenes.py", sys.argv[1]]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    with subprocess.Popen(command, env=os.environ | environment, **pipes) as nova:
        for line in nova.stdout:
            if not line.startswith("lab "):
                print(line, end="", file=sys.stderr)
                continue
            _, method, *arguments = line.split()
            print(json.dumps(getattr(cloud, method)(*arguments)), file=nova.stdin)
    if nova.returncode:
        for command in "status", "vms", "migrations":
            print(cloud.ferry(command).text, file=sys.stderr)
        print(*(each.get("reason") for each in cloud.get("migrations")["items"]), file=sys.stderr)
        return f"the scene ended with {nova.returncode}"


run(check)
