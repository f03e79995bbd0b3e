"""An enrolment comes on a connection that was open during an election. Its row says "send it again if it is still wanted", and every repeat with its key gets that same row.

With `other` the election is in the other cell, whose leader alone has changed. With `control` there is no election.
Cause: api/enrol.cc keeps the whole page as a receipt, with the rows whose creation got a 503. And a creation now asks every other cell's fence.
"""

import json
import sys
import time

from fleet import sandbox, until
from libvirt_rig import domain_xml, run
from promise_scenes import credentials, say
from two_cells_rig import connect, two_leaders


def post(link):
    token = credentials.ADMIN_TOKEN.read_text().strip()
    headers = {"Authorization": "Bearer " + token, "Idempotency-Key": "key"}
    link.request("POST", "/v1/enrolments", json.dumps({"hosts": "r0h0"}), headers)
    response = link.getresponse()
    return response.status, json.loads(response.read())


def check():
    fleet, leaders = two_leaders(racks=2, hosts_per_rack=1, real_vms=True)
    host = fleet.hosts["r0h0"]
    (xml := sandbox.ROOT / "web.xml").write_text(domain_xml("web", 32, 1))
    assert host.libvirt.virsh("define", xml) == host.libvirt.virsh("start", "web") == ""
    until(lambda: fleet.get("hosts/r0h0").get("unknown_domains"), "the census", 60)
    third = next(name for name in fleet.controllers if name not in leaders.values())
    cell = "cell1" if "other" in sys.argv else "cell0"
    terms = lambda: {c["id"]: c["term"] for c in fleet.get("status")["cells"] if c["available"]}
    before, link = terms(), connect(fleet, third)
    if "control" not in sys.argv:
        fleet.controllers[leaders[cell]].restart()
        until(lambda: terms().get(cell, 0) > before[cell], "the election", 60)
        until(lambda: all(h["reachable"] for h in fleet.get("hosts")["items"]), "the hosts", 60)
    answers = [post(link)]
    say(before, terms())
    is_enrolled = lambda: any("vm" in row for row in answers[-1][1].get("items", []))
    while not is_enrolled() and len(answers) < 31:
        time.sleep(1)
        answers.append(post(connect(fleet, third)))
    say([str(one)[:200] for one in answers])
    if not is_enrolled():
        return f"web is not enrolled after 30 repeats, which all say: {answers[-1]}"


run(check)
