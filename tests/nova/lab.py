"""Runs scenes.py, which is Nova, beside two hosts of the lab, and makes the faults that it asks for.

The arguments name scenes. With none, all are run. `./dev nova` fetches Nova and runs this.
"""

import json
import os
import secrets
import shutil
import subprocess
import sys
import threading
from pathlib import Path

from fleet import Fleet, in_background, sandbox, until
from in_its_kernel import IN_ITS_KERNEL
from libvirt_rig import run
from small_vms import Rack, new_disk

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT, MAIN

HERE = Path(__file__).parent
NOVA = system.REPOSITORY / "build/nova/root"
CUT_S = 5


class Cloud(Rack):
    def start(self):
        """Each host gets a token that is good for it alone."""
        self.tokens = {host.name: sandbox.ROOT / f"{host.name}.token" for host in self.all}
        with credentials.TOKENS.open("a") as tokens:
            for name, path in self.tokens.items():
                path.write_text(secret := secrets.token_hex(16))
                tokens.write(f"host {name} {secret}\n")
        Fleet.start(self)

    def crash_leader(self):
        self.controllers[until(self.leader, "a leader", 60)].crash()()

    def cut_at_next_handover(self):
        self.has_cut = False

        def cut(hold):
            self.holds.on_hold = lambda later: later.release()
            threading.Timer(CUT_S, self.filters.cut([self.all[1].name], MAIN)).start()
            self.has_cut = True
            hold.release()

        self.holds.on_hold = lambda hold: in_background(cut, hold)

    def check_that_it_has_cut(self):
        assert self.has_cut, "no handover came"


def check():
    (instances := STORAGE / "instances").mkdir(parents=True)
    system.mount("tmpfs", instances, "size=20g")  # Nova wants to see free space
    cloud = Cloud(devices="interface:ethernet", hold=["handover"])
    cloud.install_hooks()
    (settings := sandbox.ROOT / "nova/etc/nova").mkdir(parents=True)
    shutil.copy(NOVA / "usr/share/nova-common/api-paste.ini", settings)
    addresses = [each.place.address for each in cloud.controllers.values()]
    lab = {
        "uris": {host.name: host.libvirt.uri for host in cloud.all},
        "tokens": {name: str(path) for name, path in cloud.tokens.items()},
        "controllers": [f"https://{address}:{API_PORT}" for address in addresses],
        "authority": str(credentials.AUTHORITY),
        "admin": str(credentials.ADMIN_TOKEN),
        "instances": str(instances),
        "state": str(sandbox.ROOT / "nova"),
        "image": str(new_disk("image", IN_ITS_KERNEL)),
    }
    environment = {
        "LAB": json.dumps(lab),
        "PYTHONPATH": f"{NOVA}/usr/lib/python3/dist-packages:{system.REPOSITORY}/drivers/nova",
        "PATH": f"{NOVA}/usr/bin:{os.environ['PATH']}",
        "LD_LIBRARY_PATH": f"{NOVA}/usr/lib/x86_64-linux-gnu",
    }
    command = [sys.executable, "-W", "ignore", HERE / "scenes.py", *sys.argv[1:]]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    with subprocess.Popen(command, env=os.environ | environment, **pipes) as nova:
        for line in nova.stdout:
            if not line.startswith("fault "):
                print(line, end="", file=sys.stderr)
                continue
            getattr(cloud, line.split()[1])()
            print("done", file=nova.stdin)
    return f"scenes.py ended with {nova.returncode}" if nova.returncode else None


run(check)
