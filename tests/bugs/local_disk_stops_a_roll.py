"""A VM with a local disk is enrolled, and every destination refuses it. Its moves are tried without end, although its policy
says `skip_host`. Its host keeps the roll's only place, so no other is patched. Three such VMs must not fail a sound canary either.

With `unknown` the VM is never enrolled, and the roll refuses to start. With `libvirt` its disk is shared but cached, so its
enrolment is refused, and its policy asks for the command that has libvirt migrate it. With `shutdown` the policy asks for the
command that gives notice and shuts it down, and it must be started again once its host is patched.
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Optional

from fleet import sandbox, shell_script, until, within
from libvirt_rig import run
from stock_domains import StockRack

from tests.lab import system
from tests.lab.fleet import credentials

COMMANDS = system.REPOSITORY / "deploy/commands"
SCENE = sys.argv[1] if sys.argv[1:] else "refused"


def check() -> Optional[str]:
    action = "command" if SCENE in ("libvirt", "shutdown") else "skip_host"
    (rules := sandbox.ROOT / "rules.json").write_text(
        json.dumps({"policies": [{"name": "all", "selector": "name", "if_unmovable": action}]})
    )
    patch = f"echo v2 >{sandbox.ROOT}/$1/patch-level; echo 'ferry: no reboot is pending'"
    way_out = sandbox.ROOT / "way-out"
    flags = {"patch-command": shell_script("patch", patch), "rules-file": rules}
    command = shell_script("unmovable", f". {way_out}")
    rack = StockRack(hosts_per_rack=3, flags=flags | {"unmovable-command": command})
    stuck, last = rack.all[1:]
    uri = stuck.libvirt.uri.replace(stuck.name, "HOST")
    assert uri.replace("HOST", last.name) == last.libvirt.uri
    told = sandbox.ROOT / "told"
    (tell := sandbox.ROOT / "tell").write_text(f'#!/bin/sh\necho "$1" >{told}\n')
    tell.chmod(0o755)
    ways = {
        "libvirt": "migrate-by-libvirt --unsafe --migrateuri tcp://$address",
        "shutdown": f"shut-down-for-patch 0 {tell}",
    }
    addresses = " ".join(f"{h.name}) address={h.place.address};;" for h in rack.all)
    way_out.write_text(
        f"case $FERRY_DESTINATION in {addresses} esac\n"
        f"HOSTS_LIBVIRT='{uri}' exec {COMMANDS}/{ways.get(SCENE)} \"$1\"\n"
    )

    for number in range(4 if SCENE == "refused" else 2):  # the emptiest hosts go first
        rack.run_domain(last, f"other-{number}")
    if SCENE == "refused":
        for name in "odd", "second", "third":
            rack.run_domain(stuck, name, local=True)
    rack.enrol_all()
    roll = "roll all --patch-level v2 --soak-s 2"
    rack.await_fit(roll)
    if SCENE != "refused":
        rack.run_domain(stuck, "odd", cache="unsafe")
    if action == "command":
        assert rack.ferry(f"enrol {stuck.name}").returncode == 1
    if (begun := rack.ferry(f"{roll} --detach")).returncode != 0:
        return f"the roll was refused: {begun.text.strip()}"
    job = lambda: rack.get(f"jobs/{begun.text.strip()}")
    if SCENE == "shutdown":
        noted = lambda: stuck.libvirt.virsh("dumpxml", "--inactive", "odd")
        until(lambda: 'asked="yes"' in noted(), "the shutdown", 120)
        assert told.read_text() == "odd\n"
        stuck.libvirt.virsh("destroy", "odd")  # a boot sector does not heed its power button
    if not within(150, lambda: job()["state"] not in ("running", "paused")):
        aborted = len(rack.get("migrations?state=aborted")["items"])
        return (
            f"the roll stands at {job()['hosts']['done']} of 3 hosts, after {aborted} aborted moves"
        )
    patched = {h["id"] for h in rack.get("hosts")["items"] if h.get("patch_level") == "v2"}
    expected = set(rack.hosts) - ({stuck.name} if action == "skip_host" else set())
    if job()["state"] != "completed" or patched != expected:
        return f"the roll is {job()['state']}, and patched {sorted(patched)}: {job().get('reason')}"
    if SCENE == "shutdown":
        path = f"{Path(system.program('ferry')).parent}:{os.environ['PATH']}"
        environment = os.environ | {
            "FERRY_CONFIG": str(credentials.CLI_CONFIG),
            "HOSTS_LIBVIRT": uri,
            "PATH": path,
        }
        start = [str(COMMANDS / "start-after-patch"), stuck.name]
        subprocess.run(start, env=environment, check=True, timeout=60)
    homes = [h for h in rack.all if h.libvirt.virsh("domstate", "odd") == "running"]
    if len(homes) != 1 or (homes[0] is stuck) == (SCENE == "libvirt"):
        return f"after the roll the VM runs on {[h.name for h in homes]}"
    return None


run(check)
