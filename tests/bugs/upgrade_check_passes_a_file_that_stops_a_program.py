"""The package's preinst and ferry-check-config accept /etc/ferry, and a program of this release then refuses it.

  labels (default)  agent.toml has been given `labels = "pool=general, disk=ssd"` since the agent started
  store             store.toml names its member by a host's name

Breaks P154 and Q41. postinst then restarts the agent, which exits, so its split guests wait.
Cause: check_config/main.cc runs only the parsers of three files. Labels are checked in agent/machine.cc:193.
With `control` the file is sound. Only preinst is run, on a folder in the sandbox.
"""

import os
import shutil
import subprocess
import sys

from fleet import main, within

from tests.lab import sandbox, system
from tests.lab.fleet import credentials


CONTROL = "control" in sys.argv
FORM = next((word for word in sys.argv[1:] if word != "control"), "labels")


def check():
    system.run("ip", "link", "set", "lo", "up")
    root, keys = sandbox.ROOT / "root", credentials.FOLDER
    system.run(
        system.program("ferry"), "init", keys, "--controller=c1=127.0.0.1", "--store=s1=127.0.0.1"
    )
    credentials.certify_hosts(["h1"])
    either = lambda sound, slip: sound if CONTROL else slip
    name, command, lines = {
        "labels": ("agent.toml", ["ferry-agent"], [
            f'tls-dir = "{keys}/hosts/h1"', 'listen = "127.0.0.1:7500"', "memory-mib = 64",
            f'run-dir = "{root}/run/ferry"', f'data-dir = "{root}/data"',
            either('labels = "pool=general,disk=ssd"', 'labels = "pool=general, disk=ssd"')]),
        "store": ("store.toml", ["ferry-store", "run"], [
            f'tls-dir = "{keys}/store/s1"', f'data-dir = "{root}/data"',
            either('members = ["s1=127.0.0.1"]', 'members = ["s1=localhost"]')]),
    }[FORM]  # fmt: skip
    (folder := root / "etc/ferry").mkdir(parents=True)
    (folder / name).write_text("\n".join(lines) + "\n")

    def refusal_by(program):
        environment = os.environ | {"FERRY_STORE_MEMORY": str(sandbox.ROOT)}
        words = [program, *command[1:], "--config", folder / name]
        process = subprocess.Popen(words, stderr=subprocess.PIPE, text=True, env=environment)
        if within(3, lambda: process.poll() is not None):
            return f"exits with {process.returncode}: {' '.join(process.stderr.read().split())}"
        process.terminate()

    shutil.copy("deploy/package/preinst", sandbox.ROOT)
    (sandbox.ROOT / "ferry-check-config").symlink_to(system.program("ferry-check-config"))
    preinst = subprocess.run(
        [sandbox.ROOT / "preinst", "upgrade", "0.3.0"], env=os.environ | {"DPKG_ROOT": str(root)}
    )
    assert preinst.returncode == 0 or not CONTROL
    if preinst.returncode == 0 and (said := refusal_by(system.program(command[0]))):
        return f"the package lets the upgrade go on, and {command[0]} then {said}"


main(check)
