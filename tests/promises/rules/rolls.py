"""Rules on rolls and their patches."""

import itertools
import math

from tests.promises.history import (
    between,
    completed,
    done,
    every_view,
    held_by_jobs,
    is_closed,
    last_done,
    level_of,
    refused,
    there,
)
from tests.promises.judging import each, rule


@rule(65, beyond_the_store=True)
def only_an_empty_host_is_patched(h):
    for run in each(h, h.patches):
        for life in h.lives_on[run["host"]]:
            if there(life, run["began"] - 0.05, run["began"] + 0.05):
                yield "a host with a guest was patched", f"{run['host']} with {life['vm']} at {h.at(run['began'])}"


def first_guests_after_patches(h):
    """(a run, the first guest's process on its host after its start), unless an operator reopened the host in between."""
    for run in h.patches:
        host = run["host"]
        next_run = min(
            (
                other["began"]
                for other in h.patches
                if other["host"] == host and other["began"] > run["began"]
            ),
            default=math.inf,
        )
        for life in [
            life for life in h.lives_on[host] if run["began"] < life["created"] < next_run
        ][:1]:
            if life["created"] < run["ended"] or not between(
                h.reopenings(host), run["ended"], life["created"]
            ):
                yield run, life


@rule(66, beyond_the_store=True)
def a_host_waits_for_its_patch(h):
    for run, life in each(h, first_guests_after_patches(h)):
        example = f"{run['host']} got {life['vm']} at {h.at(life['created'])}"
        if life["created"] < run["ended"]:
            yield "a host got a guest while its patch command ran", example
        elif run["killed"]:
            yield "a host got a guest though its patch command was killed", example
        elif run["exit"]:
            retried = between(h.calls["retry", run["host"]], run["ended"], life["created"])
            yield "a host got a guest though its patch command exited with 1" + ", and `retry` did not run it again" * bool(
                retried
            ), example


@rule(67, beyond_the_store=True)
def patches_never_overlap(h):
    for run in each(h, h.patches):
        if any(
            other["host"] == run["host"] and run["began"] < other["began"] < run["ended"]
            for other in h.patches
        ):
            yield "two runs of the patch command overlapped", f"{run['host']} at {h.at(run['began'])}"
        for call in filter(done, h.reopenings(run["host"])):
            if run["began"] < call["asked"] and call["answered"] < run["ended"]:
                yield "a host was uncordoned while its patch command ran", f"{run['host']} at {h.at(call['asked'])}, {call['asked'] - run['began']:.2f} s into the run"


@rule(68, beyond_the_store=True)
def a_patched_host_is_checked(h):
    for run, life in first_guests_after_patches(h):
        if run["exit"] != 0 or h.all_records_lost(run["host"], run["began"], life["created"]):
            continue
        h.counted()
        if not any(
            check["host"] == run["host"] and run["ended"] < check["time"] < life["created"]
            for check in h.entries["health"]
        ):
            yield "a patched host got a guest before its health command had passed", f"{run['host']} got {life['vm']} at {h.at(life['created'])}"


def may_have_been_cut_short(h, run):
    """The command takes a moment to read its exit status, and its machine may have lost power in that."""
    return any(
        fault["began"] < run["ended"] + 0.5 and fault["landed"] > run["ended"] - 0.1
        for (kind, target), faults in h.faults.items()
        if kind == "power_off" and target[0] == "c"
        for fault in faults
    )


@rule(69)
def a_roll_halts_at_the_first_harm(h):
    for job, _, runs in h.rolls():
        failures = [run for run in runs if run["exit"] and not may_have_been_cut_short(h, run)]
        for failure, run in itertools.product(failures, runs):
            if (
                run["host"] == failure["host"]
                and run["began"] > failure["ended"]
                and not between(h.calls["retry", run["host"]], failure["ended"], run["began"])
                and not any(
                    loss["ended"] > failure["began"] and loss["began"] < run["began"]
                    for loss in h.whole.entries["loss"]
                )
            ):
                yield "a patch that had failed was run again unasked", f"{job} failed on {run['host']} at {h.at(failure['ended'])}, and patched it at {h.at(run['began'])}"
        harms = [(run["ended"], run["host"], "a patch had failed") for run in failures]
        lost_before = {  # and so not by this roll, though an earlier one may have had its level
            uid
            for uid, view in every_view(h, "vm")
            if view.item["state"] == "lost"
            and view.answered < h.submitted(job)
            and all(life["last_access"] < view.answered for life in h.lives[h.name_of[uid]])
        }
        for uid, view in every_view(h, "vm"):
            state, host = view.item["state"], view.item.get("host")
            if uid in lost_before:
                continue
            if state in ("lost", "unresponsive") and any(
                run["host"] == host and run["ended"] < view.asked for run in runs
            ):
                if any(
                    f["vm"] == h.name_of[uid]
                    and f["level"] == runs[0]["level"]
                    and f["began"] < view.asked
                    for k in ("hangs", "kills")
                    for f in h.faults["firmware_" + k, host]
                ):
                    harms.append(
                        (view.answered, host, f"a guest on a patched host was shown as {state}")
                    )
        first = {}
        for time, host, what in sorted(harms, reverse=True):
            first[host, what] = time
        for (host, what), time in each(h, first.items()):
            for run in runs:
                same_cell = h.fleet["hosts"][run["host"]]["cell"] == h.fleet["hosts"][host]["cell"]
                calm = not h.control_troubled(time, run["began"])
                steered = between(
                    h.calls["resume", job] + h.calls["retry", host] + h.calls["skip", host],
                    time - 5,
                    run["began"],
                )
                if (
                    run["began"] > time + 3
                    and (same_cell or calm)
                    and not steered
                    and run["host"] != host
                ):
                    yield f"a roll went on after {what}", f"{job} had harm on {host} at {h.at(time)}, and patched {run['host']} at {h.at(run['began'])}"


def given_up(h, run, by):
    """Whether the roll may have written that host off."""
    return run["killed"] or between(
        h.calls["skip", run["host"]] + h.calls["declare-dead", run["host"]], run["began"] - 5, by
    )


@rule(70)
def the_canary_goes_first(h):
    for job, request, runs in each(
        h, (roll for roll in h.rolls() if roll[1].get("canary_hosts") and roll[2][1:])
    ):
        first = runs[0]
        for run in runs[1:]:
            # A canary that can take no guest gives its place to the next host.
            shown = [
                view.item
                for view in h.views["host"][first["host"]]
                if first["began"] < view.asked < run["began"] + 2
            ]
            closed = any(
                host["state"] not in ("patching", "in_service")
                or any(word in host.get("reason", "") for word in ("cordon", "barred"))
                for host in shown
            )
            passed_on = (
                first["exit"]
                or closed
                or between(h.calls["cordon", first["host"]], first["began"], run["began"])
            )
            if (
                run["host"] != first["host"]
                and run["began"] < first["ended"] + request["soak_s"] * (not passed_on)
                and not given_up(h, first, run["began"])
            ):
                yield "a host was patched before the canary had soaked", f"{job} patched {runs[0]['host']} until {h.at(runs[0]['ended'])}, and {run['host']} from {h.at(run['began'])}"


@rule(71)
def few_hosts_are_down(h):
    for job, request, runs in h.rolls():
        for run in each(h, runs[1:]):  # with so few hosts, the default is one
            down = {
                other["host"]
                for other in runs
                if other["began"] <= run["began"] < other["ended"]
                and not given_up(h, other, run["began"])
            }
            if len(down) > request.get("max_hosts_down", 1):
                yield "more hosts were being patched than the ceiling", f"{job} had {sorted(down)} at {h.at(run['began'])}"


def evacuated(h, host, spans, by):
    """Whether an evacuation may have closed the host since its last uncordon. Only an uncordon ends that."""
    uncordon = last_done(h.calls["uncordon", host], by)
    since = uncordon["asked"] if uncordon else 0
    return any(
        start < by and end > since and h.submissions[marker][0]["value"]["kind"] == "evacuate"
        for start, end, marker in spans[host]
    )


@rule(72)
def a_completed_roll_has_patched_its_hosts(h):
    for job, request, end in completed(h, "rolling"):
        left_out = end.get("reason", "") + str(end.get("failures", ""))
        for host in each(h, (host for host in h.covered(request) if host not in left_out)):
            runs = [
                run for run in h.patches if run["host"] == host and run["ended"] > end["created_at"]
            ]
            touched = (
                runs
                or h.reboots(host, end["created_at"] - 10, end["ended_at"])
                or between(h.calls["patched", host], end["created_at"], end["ended_at"])
            )
            if (
                request["patch_level"] not in level_of(h, host, end["ended_at"])
                if "patch_level" in request
                else not touched
            ):
                yield "a roll completed without patching a host", f"{job} left {host}"


@rule(72)
def a_patched_host_is_taken_back(h):
    spans = held_by_jobs(h)
    for job, request, runs in h.rolls():
        for run in each(h, (run for run in runs if run["exit"] == 0)):
            host = run["host"]
            for view in (
                v
                for v in h.views["host"][host]
                if run["ended"] < v.asked < run["ended"] + 20
                and v.item.get("patched")
                and is_closed(v.item)
            ):
                others = any(
                    start < view.answered
                    and end > run["began"]
                    and marker != request["bandwidth_mbit"]
                    for start, end, marker in spans[host]
                )
                if (
                    not others
                    and not evacuated(h, host, spans, view.answered)
                    and not between(
                        h.calls["cordon", host] + h.calls["declare-dead", host],
                        run["began"] - 30,
                        view.answered,
                    )
                    and not view.item.get("reason", "").startswith("cordon")
                ):
                    yield "a roll did not take a patched host back", f"{host} was patched at {h.at(run['ended'])}, and is {view.item['state']} {h.told(view)}"


@rule(72)
def a_host_is_patched_once(h):
    failed = {
        (f["host"], view.item["request"].get("patch_level"))
        for _, view in every_view(h.whole, "job")
        for f in view.item.get("failures", [])
    }

    def failed_and_was_retried(job, a, b):
        host, start, end = a["host"], a["began"], b["began"]
        has_failed = (
            (host, a["level"]) in failed
            or any(one["host"] == host and start < one["time"] < end for one in h.entries["ill"])
            or any(
                f" {host} (" in call["answer"].get("error", "")
                for call in h.whole.calls["resume", job]
                if refused(call) and start < call["answered"] and call["asked"] < end
            )
        )
        return has_failed and between(h.calls["retry", host], start, end)

    for job, request, runs in h.rolls():
        for a, b in each(h, itertools.combinations(runs, 2)):
            if (
                a["host"] == b["host"]
                and a["exit"] == 0
                and a["level"] == request.get("patch_level")
                and not failed_and_was_retried(job, a, b)
            ):
                # A new leader can't know how the run ended, and may repeat it.
                span = a["began"], b["began"]
                if not h.control_troubled(*span) and not h.term_rose(a["host"], *span):
                    yield "a host that had the level was patched again", f"{job} patched {a['host']} at {h.at(a['began'])} and {h.at(b['began'])}"


@rule(126)
def a_host_is_its_patch_commands_alone(h):
    for call in filter(done, h.calls["show host"]):
        for run in h.patches:
            if (
                run["host"] == call["subject"]
                and h.start < run["began"] < call["asked"]
                and call["answered"] < run["ended"] - 0.5
                and h.counted()
                and call["answer"].get("safe_to_reboot")
            ):
                yield "a host was called safe while its patch command ran", f"{run['host']} at {h.at(call['asked'])} by {call['via']}"


def rolls_of_this_store(h):
    """A roll that a backup brings back did not make the runs since that backup."""
    for job, request, runs in h.rolls():
        yield job, request, [run for run in runs if run["began"] > h.start]


@rule(159)
def few_hosts_of_a_rack_are_down(h):
    rack_of = lambda run: h.fleet["hosts"][run["host"]]["rack"]
    for job, request, runs in rolls_of_this_store(h):
        for run in each(h, runs[1:] if "max_hosts_down_per_rack" in request else []):
            down = {
                other["host"]
                for other in runs
                if rack_of(other) == rack_of(run)
                and other["began"] <= run["began"] < other["ended"]
                and not given_up(h, other, run["began"])
            }
            if len(down) > request["max_hosts_down_per_rack"]:
                yield "more hosts of a rack were being patched than its limit", f"{job} had {sorted(down)} at {h.at(run['began'])}"


@rule(169)
def a_patch_command_knows_its_job(h):
    for job, request, runs in rolls_of_this_store(h):
        for run in runs:
            if h.counted() and run["given"] != [job, request.get("patch_level", "")]:
                yield "a patch command was given the wrong job or level", f"{job} gave {run['given']} for {run['host']} at {h.at(run['began'])}"
