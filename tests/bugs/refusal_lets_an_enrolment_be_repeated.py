"""An enrolment takes one domain, and refuses another. Its repeat, with the same key, is carried out again, and takes a domain that has started since.

Breaks P23. With `control` no domain is refused.
Cause: api/enrol.cc kept no answer that had a refusal in it.
"""

from admitted_rig import CONTROL
from fleet import Fleet, sandbox, until
from libvirt_rig import domain_xml, run


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    libvirt = fleet.hosts["r0h0"].libvirt

    def start(name):
        (xml := sandbox.ROOT / f"{name}.xml").write_text(domain_xml(name, 32, 1))
        assert libvirt.virsh("define", xml) == libvirt.virsh("start", name) == ""
        unknown = lambda: fleet.get("hosts/r0h0").get("unknown_domains", [])
        until(lambda: name in [one["name"] for one in unknown()], "the census", 60)

    def enrol():
        send = lambda: fleet.call("POST", "/v1/enrolments", {"hosts": "r0h0"}, "key")
        rows = until(lambda: (got := send())[0] and got, "an answer", 60)[1]["items"]
        return {row["domain"]: "vm" in row for row in rows if "domain" in row}

    wanted = {"web": True} | ({} if CONTROL else {".no-name": False})
    for name in wanted:
        start(name)
    until(lambda: enrol() == wanted, "the enrolment", 60)
    until(lambda: fleet.get("vms/web")["state"] == "running", "its guest", 60)
    start("appliance")
    if (again := enrol()) != wanted or fleet.call("GET", "/v1/vms/appliance")[0] == 200:
        return f"the first answer had {wanted}, and its repeat {again}"


run(check)
