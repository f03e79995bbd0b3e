"""The repeat of an enrolment, with the same Idempotency-Key, is carried out again (controller.md, Late requests; P23, Q47).

It does not get the first answer: the domains that were enrolled are missing from it, and one that was started since is enrolled.
So `ferry enrol` prints an empty table if its first answer was lost. With `control` no repeat is sent.

Cause: api/enrol.cc lists the unknown domains afresh, and has a receipt only for each guest that it creates.
"""

import sys

from fleet import Fleet, sandbox, until
from libvirt_rig import domain_xml, run


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    host = fleet.hosts["r0h0"]

    def start(name):
        (xml := sandbox.ROOT / f"{name}.xml").write_text(domain_xml(name, 32, 1))
        assert host.libvirt.virsh("define", xml) == host.libvirt.virsh("start", name) == ""
        unknown = lambda: [
            one["name"] for one in fleet.get("hosts/r0h0").get("unknown_domains", [])
        ]
        until(lambda: unknown() == [name], "the census", 60)

    def enrol():
        status, answer = until(
            lambda: (r := fleet.call("POST", "/v1/enrolments", {"hosts": "r0h0"}, "key"))[0] and r,
            "an answer",
            30,
        )
        return [item["domain"] for item in answer.get("items", []) if "vm" in item]

    start("web")
    first = enrol()
    assert first == ["web"], first
    until(lambda: fleet.get("vms/web")["state"] == "running", "the enrolment", 60)
    start("appliance")
    again = first if "control" in sys.argv else enrol()
    if again != first or fleet.call("GET", "/v1/vms/appliance")[0] == 200:
        return f"the first answer had {first}, and its repeat enrolled {again}"


run(check)
