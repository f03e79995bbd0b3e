"""Rules on domains that plain libvirt started, and that were then enrolled as they ran."""

import math

from tests.promises.history import done, every_view, ran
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


def first_moves(h):
    """(the domain, its move, the process that the move made) for each hybrid move out of an enrolled QEMU."""
    for domain in h.entries["domain"]:
        for life in h.lives[domain["vm"]]:
            move = life["generation"] == 2 and h.move_that_made(life)
            if move and move["mode"] == "hybrid":
                yield domain, move, life


def readings_after_first_moves(h):
    for _, _, life in first_moves(h):
        for reading in h.entries["reading"] if ran(life) else []:
            if reading["vm"] == life["vm"] and reading["time"] > life["runs"][0][0]:
                yield reading


@rule(231, beyond_the_store=True)
def a_first_move_is_exact(h):
    for reading in each(
        h, (r for r in readings_after_first_moves(h) if "error" not in r["verdict"])
    ):
        if not reading["verdict"]["ok"]:
            yield "a VM gave back wrong data after a hybrid first move", f"{reading['vm']} at {h.at(reading['time'])}: {reading['verdict']}"


@rule(252, beyond_the_store=True)
def a_first_move_that_is_given_up_costs_no_domain(h):
    for domain, move, _ in first_moves(h):
        if move["state"] != "aborted" or not h.counted() or not (gone := domain["gone"]):
            continue
        name = domain["vm"]
        arrivals = [life for life in h.lives[name] if life["incoming"] and life["created"] < gone]
        if not (
            any((h.move_that_made(life) or {}).get("state") != "aborted" for life in arrivals)
            or domain.get("destroyed", math.inf) < gone
            or h.reboots(domain["host"], domain["last_seen"], gone)
            or h.deletion_asked(name, gone)
        ):
            yield "a domain ended though each of its moves was aborted", f"{name} on {domain['host']} at {h.at(gone)}"
