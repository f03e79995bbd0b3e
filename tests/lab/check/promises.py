"""The five promises of the README. Each check yields a sentence for each breach."""

import collections
import itertools

from tests.lab.check import losses
from tests.lab.check.crawl import crawls
from tests.lab.check.recovery import RESUME_LIMIT_S, longest_gap_s


def one_host_runs_each_guest(history, _):
    for vm, lives in history.lives.items():
        for before, after in zip(lives, lives[1:]):
            overlap_s = before.last_sign_of_life - after.runs[0].start
            if after.generation <= before.generation or not after.incoming:
                yield f"{vm} was started a second time, on {after.host}, after {before.host}"
            elif not before.runs[-1].stop or overlap_s > history.clock_doubt_s:
                yield f"{vm} ran on {before.host} after it had started on {after.host}"
            elif before.last_steps != after.first_steps:
                yield (
                    f"{vm} stopped on {before.host} at steps {before.last_steps},"
                    f" but started on {after.host} at {after.first_steps}"
                )


def memory_is_the_last_write(history, _):
    for vm in history.plan.guests:
        copy = history.running_copy(vm)
        if vm in history.reported_lost or history.verified(vm) or _ran_out_of_time(history, vm):
            continue
        if copy is None:
            yield f"{vm} is stranded: it runs nowhere, and was not reported lost"
        elif "error" in copy["replay"]:
            yield f"{vm} is stranded on {copy['host']}: {copy['replay']['error']}"
        else:
            yield f"{vm}'s memory on {copy['host']} differs from the replay: {copy['replay']}"


def _ran_out_of_time(history, vm):
    """Memory can't be replayed in the middle of a move. The run fails for its unfinished job, but
    this promise is not broken, unless a replay was made and differs."""
    copy = history.running_copy(vm)
    unchecked = copy is None or "error" in copy["replay"]
    moving = any(m.closed > history.end for m in history.migrations_of[vm])
    return unchecked and moving and not history.moments["job_end"]["job_ended"]


def old_epochs_deliver_nothing(history, _):
    """Promise 3, by the epochs in the logs. A stale page would usually fail the replay as well."""
    for migration in history.migrations:
        fence, agreed = 0, 1  # faults are served while a full map is still on its way
        for line in migration.of("started", "flowing", "reconciled", "paused"):
            event, epoch = line["event"], line["epoch"]
            if event == "paused":
                agreed = max(agreed, epoch if line["role"] == "destination" else 0)
                continue
            if epoch < fence:
                yield f"{migration.vm} was {event} in epoch {epoch}, after epoch {fence} had begun"
            elif event == "reconciled" and epoch <= agreed:
                yield f"{migration.vm} resumed in epoch {epoch}, which had been used before"
            fence = max(fence, epoch)
            if event == "reconciled":
                agreed = fence
    yield from _uncounted_frames(history)


def _uncounted_frames(history):
    """An agent's counter must cover every frame that it had rejected when it was asked."""
    rejected = collections.defaultdict(list)
    for migration in history.migrations:
        for line in migration.of("stale_frame"):
            rejected[line["host"]].append(line["time"])
    counters = history.read("counters")
    # An agent that is killed while frozen, or together with its lab, takes its counters with it.
    unasked = {host for fault in history.faults if fault.hides_counters for host in fault.machines}
    for host, times in sorted(rejected.items()):
        readings = [line for line in counters if line["host"] == host]
        behind = not readings and host not in unasked
        for line in readings:
            since = history.agent_started(host, before=line["time"])
            due = sum(since <= time < line["time"] for time in times)
            behind |= line["counters"].get("stale_frames_rejected", 0) < due
        if behind:
            yield f"{host} rejected frames of an old epoch without counting them"


def transfer_resumes(history, recoveries):
    for recovery in recoveries:
        migration = recovery.migration
        moving = f"{migration.vm}, from {migration.source} to {migration.destination},"
        for seconds in recovery.resume_s:
            if seconds > RESUME_LIMIT_S:
                yield f"{moving} had not resumed {seconds:.1f} s after its path healed"
        for seconds in recovery.unblock_s:
            if seconds > RESUME_LIMIT_S:
                yield f"{moving} was still blocked {seconds:.1f} s after its path healed"
        for began, most_mbit, due_mbit in crawls(history, recovery):
            yield (
                f"{moving} only crawled from {began - history.job_start:.1f} s on:"
                f" at most {most_mbit:.2f} Mbit/s, where {due_mbit:.2f} were due"
            )
    yield from _frozen_on_a_whole_path(history, recoveries)


def _frozen_on_a_whole_path(history, recoveries):
    """Catches what `unblock_s` can't: a freeze that begins after the heal, or with no fault."""
    named = {r.migration.vm for r in recoveries if max(r.unblock_s, default=0) > RESUME_LIMIT_S}
    for vm, lives in history.lives.items():
        runs = itertools.pairwise(run for record in lives for run in record.runs)
        frozen = [(before.stop, after.start) for before, after in runs if before.stop]
        frozen += [wait for record in lives for wait in record.waits]
        frozen = [(start, end) for start, end in frozen if end - start > RESUME_LIMIT_S]
        if frozen and vm not in named:
            excuses = [span for r in recoveries if r.migration.vm == vm for span in r.excuses()]
            seconds = max(longest_gap_s(*span, excuses) for span in frozen)
            if seconds > RESUME_LIMIT_S:
                yield f"{vm} was frozen for {seconds:.1f} s while its path was whole"


def loss_is_reported_truly(history, _):
    for record in history.guest_records:
        if record.bad_pages:
            yield f"{record.vm} read {record.bad_pages} pages of guessed memory on {record.host}"
    for vm in history.plan.guests:
        fault = losses.fatal_fault(history, vm)
        if vm in history.reported_lost:
            yield from _judge_loss(history, vm, fault)
        elif fault and not history.verified(vm):
            yield f"{vm} was not reported lost, though {fault.do} destroyed memory that it needed"


def _judge_loss(history, vm, fault):
    reported = history.reported_lost[vm]
    if fault is None or reported < fault.began:
        yield f"{vm} was reported lost, though no fault had destroyed memory that it needed"
    if copy := history.running_copy(vm):
        yield f"{vm} was reported lost, but still runs on {copy['host']}"
    if any(
        a["time"] > reported and a["state"] in ("running", "migrating") for a in history.answers[vm]
    ):
        yield f"{vm} was reported lost, and later alive"
    migration = fault and losses.killed_source(history, vm, fault)
    if migration and any(
        l["role"] == "destination" and l["result"] == "lost"
        for l in migration.of("ended", "orphaned")
    ):
        for loss in history.read("losses"):
            if (
                loss["vm"] == vm
                and loss["migration"]
                and not loss["migration"].get("missing_ranges")
            ):
                yield f"{vm} was reported lost without its missing pages"


def saved_writes_are_kept(history, _):
    for vm, copies in history.copies.items():
        for copy in copies:
            if bad_blocks := (copy["replay"] or {}).get("bad_blocks"):
                yield f"{vm}'s disk on {copy['host']} has {bad_blocks} wrong blocks"
    checks = {line["vm"]: line["verdict"] for line in history.read("lost_disks")}
    for vm in history.reported_lost:
        if history.plan.guests[vm].group.disk_mib and not checks.get(vm, {}).get("ok"):
            yield f"{vm} was lost, and its disk may lack saved writes: {checks.get(vm, 'unchecked')}"


PROMISES = {
    "At most one host ran each guest": one_host_runs_each_guest,
    "Memory equals each guest's last writes": memory_is_the_last_write,
    "Only the current epoch delivered pages": old_epochs_deliver_nothing,
    "Transfer resumed within 10 s of each heal": transfer_resumes,
    "No guest ran on guessed memory, and losses were reported truly": loss_is_reported_truly,
}


def promises_for(history):
    """The sixth is judged only where a guest has a local disk."""
    if not any(guest.group.disk_mib for guest in history.plan.guests.values()):
        return PROMISES
    return PROMISES | {"No write that was saved to a disk was lost": saved_writes_are_kept}
