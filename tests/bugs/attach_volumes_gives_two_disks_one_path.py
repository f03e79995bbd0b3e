"""The example `attach-volumes` gives two disks the same path, if the hosts name the pool's volumes in another order.

Breaks Q71 and Q70. The source has /dev/sdb and /dev/sdc, and the destination /dev/sdc and /dev/sdd, as an iSCSI pool with the target
/dev would. With `space`, a volume's name has a space, and the command fails for ever. With `hiccup`, one call fails after the move,
and the command exits with 0 and leaves the pool attached. `control` has none of these. virsh is real, with libvirt's test driver.
Cause: it replaces one path after another in the same text, splits vol-list at spaces, and takes a failed pool-info for "inactive".
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from fleet import main

from tests.lab import sandbox


def check():
    root, variant = sandbox.ROOT, (sys.argv[1:] or ["order"])[-1]
    names = ["one", "disk two" if variant == "space" else "two"]
    wanted = ["sdc", "sdd"] if variant == "order" else ["sdx", "sdy"]
    for host, devices in {"a": ["sdb", "sdc"], "b": wanted}.items():
        volumes = "".join(
            f"<volume><name>{name}</name><capacity>1</capacity><target><path>/dev/{device}</path></target></volume>"
            for name, device in zip(names, devices)
        )
        pool = (
            f"<pool type='dir'><name>web</name><target><path>/dev</path></target>{volumes}</pool>"
        )
        (root / f"{host}.xml").write_text(f"<node>{pool}</node>")
    (domain := root / "domain").write_text('<source dev="/dev/sdb"/><source dev="/dev/sdc"/>')
    hiccup = f'case "$*" in *pool-info*) ! mkdir {root}/broke || exit 1; esac'
    (root / "virsh").write_text(
        f'#!/bin/sh\n{hiccup * (variant == "hiccup")}\necho "$*" >>{root}/calls\nexec {shutil.which("virsh")} "$@"\n'
    )
    (root / "virsh").chmod(0o755)

    def example(step, state):
        settings = {"FERRY_HOST": "a", "FERRY_DESTINATION": "b", "FERRY_STATE": state}
        settings |= {"FERRY_DOMAIN": domain, "HOSTS_LIBVIRT": f"test://{root}/HOST.xml"}
        settings |= {"PATH": f"{root}:{os.environ['PATH']}"}
        command = [Path("deploy/commands/attach-volumes").resolve(), step, "web"]
        return subprocess.run(command, env=settings, capture_output=True, text=True, timeout=50)

    if variant != "hiccup":
        if (done := example("before", "preparing")).returncode != 0:
            return "it failed: " + " ".join(done.stderr.split())
        if re.findall(r"/dev/(\w+)", domain.read_text()) != wanted:
            return "it exited with 0, and left " + domain.read_text().strip()
    if example("after", "completed").returncode == 0:
        if "pool-destroy" not in (root / "calls").read_text():
            return "it exited with 0, and never stopped the pool on the source"


main(check)
