"""Rules on domains that plain libvirt started, and that were then enrolled as they ran."""

import math

from tests.promises.history import done, every_view
from tests.promises.judging import each, rule

NOTICED_S = 5  # an agent lists libvirt's domains every second


@rule(43, beyond_the_store=True)
def a_host_with_a_domain_is_not_safe(h):
    for domain in h.entries["domain"]:
        for view in h.views["host"][domain["host"]]:
            if domain["began"] + NOTICED_S < view.asked and view.answered < domain["last_seen"]:
                if h.counted() and view.item["state"] == "safe_to_reboot":
                    yield "a host that runs a domain is safe to reboot", f"{domain['host']} with {domain['vm']} {h.told(view)}"


@rule(177, beyond_the_store=True)
def an_enrolled_qemu_runs_until_its_guest_leaves(h):
    for domain in each(h, (one for one in h.entries["domain"] if one["gone"])):
        name, gone = domain["vm"], domain["gone"]
        has_left = any(life["incoming"] and life["created"] < gone for life in h.lives[name])
        if not (
            has_left
            or domain.get("destroyed", math.inf) < gone
            or h.reboots(domain["host"], domain["last_seen"], gone)
            or h.deletion_asked(name, gone)
        ):
            yield "a domain ended where it was enrolled", f"{name} on {domain['host']} at {h.at(gone)}"


@rule(177)
def a_domain_becomes_one_guest(h):
    for domain in each(h, h.entries["domain"]):
        name = domain["vm"]
        running = {
            uid
            for uid, view in every_view(h, "vm")
            if h.name_of[uid] == name and view.item["state"] == "running"
        }
        if len(running) > 1 and not h.deletion_asked(name):
            yield "a repeated enrolment made a second guest", f"{name} is {sorted(running)}"


@rule(177)
def an_enrolment_takes_only_its_domain(h):
    for call in filter(done, h.calls["enrol"]):
        for item in each(h, (item for item in call["answer"]["items"] if "domain" in item)):
            if (item["host"], item["domain"]) != (call["value"]["hosts"], call["subject"]):
                yield "an enrolment took another domain", f"{call['subject']} at {h.at(call['asked'])}: {item}"
