"""What may be on a host, judged by the processes that were really there."""

import bisect
import itertools
import json
import math


def _requested(record):
    return {call.body["id"]: call.body for call in record.writes("POST", "vms")}


def _safe_claims(record):
    for sightings in record.sightings("hosts").values():
        yield from ((item, c.sent, c.got) for c, item in sightings if item["safe_to_reboot"])
    for command in record.commands:
        if command.arguments[1] == "safe-to-reboot" and command.exit == 0:
            yield json.loads(command.out), command.sent, command.time


def safe_to_reboot_is_true_and_latched(record):
    """A host that is called safe to reboot stays empty until it reboots or returns to service.

    Just after a reboot the API may still repeat the last boot's status. The host must be empty even
    then.
    """
    starts = [sample.began for sample in record.samples]
    uncordons = {h: record.writes("POST", "hosts", h, "uncordon") for h in record.setup.racks}
    for item, sent, got in _safe_claims(record):
        host, booted = item["id"], record.boots.get((item["id"], item["incarnation"]), sent)
        reboots = [f for f in record.faults_on(host) if f.do == "power_off" and f.done > booted]
        reopened = min((c.sent for c in uncordons[host] if c.settled > sent), default=math.inf)
        until = min([reopened, *(reboot.healing for reboot in reboots)])
        during = record.samples[bisect.bisect(starts, got) : bisect.bisect(starts, until)]
        during = [sample for sample in during if sample.time < until]
        held = {vm for sample in during for vm, _, _ in sample.hosts[host]}
        if got < reopened and until < sent:
            for moment in (sent, got):
                sample = record.samples[bisect.bisect(starts, moment) - 1]
                later = record.born_on(host, sent, sample.time)  # the answer may be that old
                held |= {process[0] for process in sample.hosts[host] if process not in later}
        yield not held, f"{host} was called safe at {got:.2f}, and then held {sorted(held)}"


def room_is_respected(record):
    sizes = {vm: request["memory_mib"] for vm, request in _requested(record).items()}
    for sample in record.samples:
        for host, processes in sample.hosts.items():
            used = sum(sizes.get(vm, 0) for vm, _, _ in processes)
            yield used <= record.setup.mib, f"{host} held {used} MiB at {sample.time:.2f}"


def anti_affinity_is_respected(record):
    labels = {vm: request.get("anti_affinity") for vm, request in _requested(record).items()}
    labelled = [run for vm, runs in record.runs.items() if labels.get(vm) for run in runs]
    for one, other in itertools.combinations(labelled, 2):
        if one.vm != other.vm and one.host == other.host and labels[one.vm] == labels[other.vm]:
            shared = min(one.last, other.last) - max(one.began, other.began)
            yield shared <= 0, f"{one.vm} and {other.vm} shared {one.host} for {shared:.1f} s"


CHECKS = [safe_to_reboot_is_true_and_latched, room_is_respected, anti_affinity_is_respected]
