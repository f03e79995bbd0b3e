"""An orchestrator has a token for each host. It must decide where its VM goes, and no host's token may reach another's VM."""

import re

import jsonschema
from fleet import until
from in_its_kernel import IN_ITS_KERNEL
from libvirt_rig import run
from small_vms import RackWithTokens, new_disk

from tests.integration.rigs.small_fleet import OPERATIONS
from tests.lab.linux.domain import disk_xml, domain_xml


def check():
    a, b, c = (rack := RackWithTokens(hosts=3)).all

    def ask(host, path, body=None, method="POST"):
        send = lambda: rack.call(method, "/v1/" + path, body, token=rack.tokens[host.name])
        return until(lambda: (answer := send())[0] and answer, path, 60)

    def must(host, path, body=None):
        status, answer = ask(host, path, body)
        assert status < 300, (path, answer)
        responses = OPERATIONS["POST", "/v1/" + re.sub("/.*/", "/{id}/", path)]["responses"]
        jsonschema.validate(answer, responses[str(status)]["content"]["application/json"]["schema"])
        return answer

    def next_question():
        moves = lambda: rack.get("migrations?active=true")["items"]
        return until(lambda: [m for m in moves() if m.get("awaits_approval_by")], "a move", 90)[0]

    disk = disk_xml(new_disk("web", IN_ITS_KERNEL)).replace("/><source", " cache='none'/><source")
    xml = domain_xml("web", 32, 1, machine="pc", devices=disk)
    assert a.libvirt.virsh("define", rack.file(xml)) == a.libvirt.virsh("start", "web") == ""
    until(lambda: rack.get(f"hosts/{a.name}").get("unknown_domains"), "the census", 60)
    enrolment = {"hosts": a.name, "labels": ["approved_by=test"]}
    if "good only for" not in str(said := ask(b, "enrolments", enrolment)):
        return f"another host's token enrols it: {said}"
    is_taken = lambda: "error" not in must(a, "enrolments", enrolment)["items"][0]
    until(is_taken, "its enrolment", 60)
    is_fit = lambda vm: vm["state"] == "running" and not vm.get("unmovable") and vm
    uid = until(lambda: is_fit(rack.get("vms/web")), "it to boot", 60)["uid"]

    job = rack.post("jobs", kind="evacuate", hosts=[a.name])["id"]
    move = next_question()
    forbidden = [(b, f"migrations/{move['id']}/{each}") for each in ("offer", "approve", "refuse")]
    forbidden += [
        (b, f"migrations/{move['id']}/abort"),
        (b, f"vms/{uid}/release"),
        (b, f"vms/{uid}/labels", {"remove": ["approved_by"]}),
        (b, f"vms/{uid}", None, "DELETE"),
        (b, "jobs", {"kind": "migrate", "vm": "web"}),
        (a, "jobs", {"kind": "evacuate", "hosts": [a.name]}),
        (a, f"jobs/{job}/cancel"),
        (a, f"jobs/{job}/pause"),
        (a, f"hosts/{a.name}/cordon"),
        (a, "vms", {"id": "new", "host": a.name, "memory_mib": 16}),
    ]
    for request in forbidden:
        if (said := ask(*request))[0] != 403:
            return f"the token of {request[0].name} is not refused {request[1:]}: {said}"

    chosen = b if move["destination"] == c.name else c
    must(a, f"migrations/{move['id']}/refuse", {"reason": "not there", "prefer": [chosen.name]})
    if (move := next_question())["destination"] != chosen.name:
        return "the job overlooks the orchestrator's choice"
    if b.libvirt.domains() or c.libvirt.domains():
        return "a destination has the VM before its approval"
    offer = must(a, f"migrations/{move['id']}/offer")
    grown = {"domain": offer["domain"].replace(">1</vcpu>", ">2</vcpu>")}
    assert (said := ask(a, f"migrations/{move['id']}/approve", grown))[0] == 422, said
    shares = "<cputune><shares>512</shares></cputune></domain>"
    tuned = {"definition": offer["definition"].replace("</domain>", shares)}
    must(a, f"migrations/{move['id']}/approve", tuned)
    until(lambda: rack.get(f"jobs/{job}")["state"] == "completed", "the evacuation", 90)
    until(lambda: "web" in chosen.libvirt.domains("--persistent"), "its definition", 60)
    if "<shares>512<" not in chosen.libvirt.virsh("dumpxml", "--inactive", "web"):
        return "it has not got the approval's XML"
    if (said := ask(a, f"vms/{uid}/release"))[0] != 403:
        return f"its old host's token still reaches it: {said}"
    assert must(chosen, f"vms/{uid}/release")["releasing"]


run(check)
