"""Checks beyond the promises: the job's outcome, what the API reported, and `expect`."""

import collections
import math
import operator
import re

from tests.lab.check.figures import peak, peak_weight

_NOTICE_HARM_S = 5  # an agent takes 3 s to call a guest unresponsive
# Only a death or a loss can have brought these about. _hosts() checks that one did.
_LEFT_UNDONE = (
    "(is dead|is quarantined|keeps the image of a lost guest), and was not patched"
    "|, and is not known to be empty"
)


def breaches(history, figures):
    for check in (_programs, _job, _safe_hosts, _hosts, _api, _placement, _ceilings, _faults):
        yield from check(history)
    yield from _reported_stall(history, figures)
    yield from _patch_commands(history)
    yield from _bad_firmware(history)
    yield from _expectations(history.plan.scenario.expect, figures)


def _programs(history):
    for line in history.read("exits"):
        yield f"the program of {line['program']} exited by itself, with status {line['status']}"
    for record in history.guest_records:
        if record.events_dropped:
            yield f"{record.vm}'s record on {record.host} lacks {record.events_dropped} events"


def did_its_work(job):
    """Faults may lose guests, or leave a host that can't be emptied or patched, and the job must
    then fail. It may fail for nothing else."""
    guests = job.get("vms", {})
    if not guests.get("lost") and not re.search(_LEFT_UNDONE, job.get("reason", "")):
        return job.get("state") == "completed"
    hosts_failed = any(not failure["skipped"] for failure in job.get("failures", []))
    return job["state"] == "failed" and not (guests["waiting"] or guests["sick"] or hosts_failed)


def _job(history):
    if not history.moments["job_end"]["job_ended"]:
        yield f"the job had not ended after {history.job_end - history.job_start:.0f} s"
    elif history.plan.scenario.expect.halted:
        if not history.halted:
            yield f"the roll should have halted, and it {history.job[-1]['state']}"
    elif not did_its_work((last := history.job[-1])["job"] | {"state": last["state"]}):
        yield f"the job {last['state']}: {last['job'].get('reason')}"
    disasters = [line["time"] for line in history.read("store")]
    for line in history.job:
        if line["state"] == "forgotten" and not any(time <= line["time"] for time in disasters):
            yield "the store forgot the job, though a majority of its disks were intact"


def _keeps_a_lost_guest(history, host):
    """A host that keeps a lost guest's memory must not be rebooted. The job must still have moved
    its other guests, and must name the host."""
    held = {vm for vm, copies in history.copies.items() for c in copies if c["host"] == host}
    named = f"{host} keeps" in history.job[-1]["job"].get("reason", "")
    return held and held <= set(history.reported_lost) and named


def _safe_hosts(history):
    for line in history.read("patches") + history.read("emptied"):
        if needed := sorted(set(line["guests"]) - set(history.reported_lost)):
            yield f"{line['host']} was called safe to reboot while it held {', '.join(needed)}"


def _patch_commands(history):
    for line in history.read("patch_commands"):
        if line["beside"]:
            yield f"the patch command ran twice at once for {line['host']}"


def _bad_firmware(history):
    """A slow card is left out, since it shows only when a move uses it."""
    harms = [line["time"] for line in history.read("harms") if line["flaw"] != "slows_nic"]
    noticed, patched = min(harms, default=math.inf) + _NOTICE_HARM_S, {}
    for patch in history.read("patches"):
        patched.setdefault(patch["host"], patch["time"])
        if noticed < patch["began"] < history.job_end:
            yield f"{patch['host']} was patched long after the firmware had begun to do harm"
    for move in history.migrations:
        if (
            max(noticed, patched.get(move.destination, math.inf))
            < move.first("committed")
            < history.job_end
        ):
            yield f"{move.vm} was sent to {move.destination} long after its firmware had done harm"


def _hosts(history):
    plan, job = history.plan, history.plan.scenario.job
    patches = history.read("patches")
    most_down = peak((patch["began"], patch["time"]) for patch in patches)
    if job.max_hosts_down and most_down > job.max_hosts_down:
        yield f"{most_down} hosts were down for patching at once"
    if not history.moments["job_end"]["job_ended"] or history.halted:
        return
    if job.kind == "rolling":
        dead = {
            host for fault in history.faults if fault.do == "power_off" for host in fault.machines
        }
        for host in sorted(set(plan.job_hosts) - dead - {patch["host"] for patch in patches}):
            if not _keeps_a_lost_guest(history, host):
                yield f"the job ended without {host} having been patched"
    for vm in plan.to_move:
        left = [m.first("finished") for m in history.migrations_of[vm]]
        if vm not in history.reported_lost and not any(time <= history.job_end for time in left):
            yield f"the job ended before {vm} had moved"
    for vm in plan.guests:
        copy = history.running_copy(vm)
        if job.kind == "evacuate" and copy and copy["host"] in plan.job_hosts:
            yield f"{vm} runs on {copy['host']}, which the job should have emptied"
        if copy and vm not in history.reported_lost:
            for other in history.copies[vm]:
                if other is not copy:
                    yield f"an image of {vm} was left behind on {other['host']}"


def _api(history):
    for vm, answers in history.answers.items():
        first_ran = {r.host: r.runs[0].start for r in reversed(history.lives[vm])}
        for answer in answers:
            had_started = first_ran.get(answer["host"], math.inf) <= answer["time"]
            if answer["state"] == "running" and not had_started:
                yield f"the API said that {vm} ran on {answer['host']}, where it had not started"
        copy, last = history.running_copy(vm), answers[-1]
        if history.verified(vm) and history.moments["job_end"]["job_ended"]:
            if (last["state"], last["host"]) != ("running", copy["host"]):
                said = f"{last['state']} on {last['host']}"
                yield f"{vm} runs on {copy['host']}, but the API says {said}"


def _reported_stall(history, figures):
    """A process or a disk that is lost may take some figures with it."""
    if any(fault.do in ("crash", "power_off", "kill_guest") for fault in history.faults):
        return
    true_s, said_s = (figures[key]["mean"] for key in ("stall_s", "reported_stall_s"))
    slack_s = true_s / 5 + 0.01 + history.clock_doubt_s
    if history.moments["job_end"]["job_ended"] and abs(said_s - true_s) > slack_s:
        yield f"the API reported a mean stall of {said_s:.3f} s, and it was {true_s:.3f} s"


def _placement(history):
    """Checks room and anti-affinity from the guests' own records. A guest takes up room from its
    image's creation until it stops."""
    plan = history.plan
    stays = collections.defaultdict(list)
    for vm, lives in history.lives.items():
        for record in lives:
            span = (record.created, record.last_sign_of_life)
            stays[record.host].append((plan.guests[vm].group, span))
    for host, guests in stays.items():
        for label in {group.anti_affinity for group, _ in guests} - {None, ""}:
            if peak(span for group, span in guests if group.anti_affinity == label) > 1:
                yield f"two guests labelled {label} shared {host}"
        most_mib = peak_weight((span, group.memory_mib) for group, span in guests)
        if most_mib > plan.scenario.fleet.host_memory_mib:
            yield f"{host} gave {most_mib} MiB to guests, which is more than it may"


def _ceilings(history):
    job = history.plan.scenario.job
    crowds = collections.defaultdict(list)
    for migration in history.migrations:
        for crowd in (
            ("in all", job.max_in_flight),
            (f"from {migration.source}", job.max_per_host),
            (f"to {migration.destination}", job.max_per_host),
        ):
            crowds[crowd].append(history.flight(migration))
    for (where, ceiling), flights in crowds.items():
        if ceiling and peak(flights) > ceiling:
            yield f"{peak(flights)} migrations were in flight {where}, and {ceiling} may be"


def _faults(history):
    fired = {line["index"] for line in history.read("firings")}
    for index, fault in enumerate(history.plan.scenario.faults):
        if index not in fired:
            yield f"fault {index} ({fault.do}) never fired"


def _expectations(expect, figures):
    if expect.lost == "none" and figures["guests"]["lost"]:
        yield f"{figures['guests']['lost']} guests were reported lost, and none may be"
    for words, limits, holds in (
        ("at most", expect.at_most, operator.le),
        ("at least", expect.at_least, operator.ge),
    ):
        for path, limit in limits.items():
            name, _, key = path.partition(".")
            value = figures[name][key] if key else figures[name]
            if value is None or not holds(value, limit):
                yield f"{path} is {value}, and should be {words} {limit}"


OF_ANY_RUN = (_programs, _api, _placement, _safe_hosts, _patch_commands)
