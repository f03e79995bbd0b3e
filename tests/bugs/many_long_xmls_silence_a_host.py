"""A host is evacuated whose 36 VMs each have a description of 1,000,000 bytes, which is within the limit for one VM.

With `slow` a before-move command takes 5 s. With `control` the descriptions are short.
"""

import collections
import re
import sys
import time

from enrolled_rig import CONTROL
from fleet import ENDED, Fleet, shell_script, until, within
from libvirt_rig import run
from vm_scenes import say

from tests.lab import sandbox
from tests.lab.linux.domain import domain_xml

COUNT = 36


def check():
    flags = {"before-move-command": shell_script("before", "sleep 5")} if "slow" in sys.argv else {}
    fleet = Fleet(racks=1, hosts_per_rack=3, host_memory_mib=2048, real_vms=True, flags=flags)
    fleet.start()
    host, xml = fleet.hosts["r0h0"], sandbox.ROOT / "vm.xml"
    for n in range(COUNT):
        fleet.post(
            "vms", id=f"vm{n}", host=host.name, domain=domain_xml(f"vm{n}", 16, 1, machine="pc")
        )
        until(lambda: f"vm{n}" in host.libvirt.domains("--persistent"), "its definition", 60)
        notes = f"</name><description>{'x' * (100 if CONTROL else 1_000_000)}</description>"
        xml.write_text(
            host.libvirt.virsh("dumpxml", "--inactive", f"vm{n}").replace("</name>", notes, 1)
        )
        assert host.libvirt.virsh("define", xml) == ""
    agent, began = host.process, time.time()
    job = re.search(
        r"j-\w+", fleet.ferry(f"evacuate {host.name} --fill --max-per-host 40 --detach").text
    )[0]
    within(
        80,
        lambda: time.sleep(1)
        or fleet.get(f"jobs/{job}")["state"] in ENDED
        or agent.poll() is not None,
    )
    moves, seen = fleet.get("migrations?limit=500")["items"], fleet.get(f"jobs/{job}")
    reasons = collections.Counter((move["state"], move.get("reason")) for move in moves)
    say(time.time() - began, seen["state"], seen["vms"], reasons, fleet.concerns(), agent.poll())
    say(
        max(
            sum(m["started_at"] <= o["started_at"] < m.get("ended_at", 1e99) for m in moves)
            for o in moves
        ),
        "at once",
    )
    for each in (host, *fleet.controllers.values()):
        say(
            *[
                line[:300]
                for line in each.log_path.read_text().splitlines()
                if '"info"' not in line
            ][-4:]
        )
    if agent.poll() is not None:
        return f"the source's agent has died: {host.log_path.read_text().splitlines()[-1][:200]}"
    if "silent" in str(reasons) or not seen["vms"]["moved"]:
        return f"the evacuation of a healthy host is {seen['state']}, and its moves are {dict(reasons)}"


run(check)
