"""The five promises, from the guests' own records, and whether the API told the truth of them."""

import bisect
import itertools
import math

from tests.audit.check.order import told

RESUME_S = 10
_STOPPING_S = 10  # for every member of the store
_FROM_AN_OLD_STORE = ("creating", "failed", "unknown", "presumed_lost")


def first_losses(record):
    losses = {}
    for vm, sightings in record.sightings("vms").items():
        for call, item in sightings:
            if item["state"] == "lost":
                losses.setdefault(vm, (call, item))
    return losses


def _wrongly_declared_dead(record):
    """{guest: when an operator first wrongly declared a host that held it dead}."""
    declarations = reversed(list(record.wrong_declarations()))
    return {vm: call.sent for call, processes in declarations for vm, _, _ in processes}


def _losses_that_ferry_answers_for(record):
    declared = _wrongly_declared_dead(record)
    losses = first_losses(record).items()
    return [(vm, loss) for vm, loss in losses if loss[0].got < declared.get(vm, math.inf)]


def _handovers(record):
    return [pair for runs in record.runs.values() for pair in itertools.pairwise(runs)]


def _longest_calm(record, hosts, began, ended):
    """The longest stretch of this time with no fault on these hosts. Controllers don't count."""
    longest = 0
    for fault in sorted(record.faults_on(*hosts), key=lambda fault: fault.time):
        if fault.time < ended and fault.healed > began and fault.do != "slow":
            longest, began = max(longest, fault.time - began), fault.healed
    return max(longest, ended - began)


def one_host_runs_each_guest(record):
    for old, new in _handovers(record):
        where = f"{old.vm}, from {old.host} to {new.host}"
        yield old.last <= new.began, f"{where}: both ran for {old.last - new.began:.3f} s"
        yield old.last_steps == new.first_steps, f"{where}: it did not go on where it stopped"
        yield old.generation < new.generation, f"{where}: generation {new.generation} ran twice"


def memory_is_right(record):
    for process in record.processes:
        yield not process.bad_pages, f"{process.vm} read a bad page on {process.host}"
    replays = {(replay.vm, replay.host): replay for replay in record.replays}
    for vm, item in record.last("vms").items():
        if item["state"] == "running":
            replay = replays.get((vm, item["host"]))
            yield bool(replay and replay.ok), f"{vm} on {item['host']} replays as {replay}"
    for vm, sightings in record.sightings("vms").items():
        results = {
            item["verification"]["result"] for _, item in sightings if "verification" in item
        }
        yield "corrupt" not in results, f"{vm} was called corrupt"


def only_the_current_epoch_delivers(record):
    """An install that is under way may end after a pause, but not after a later epoch has begun."""
    for migration, lines in record.moves.items():
        newest = 0
        for line in (line for line in lines if line["role"] == "destination"):
            if line["event"] == "flowing":
                yield line["epoch"] >= newest, f"{migration}: pages came in epoch {line['epoch']}"
            newest = max(newest, line.get("epoch", 0))


def transfer_resumes_in_time(record):
    for old, new in _handovers(record):
        for began, ended in [(old.last, new.began), *(w for w in new.waits if w[1] - w[0] > 1)]:
            calm = _longest_calm(record, (old.host, new.host), began, ended)
            yield calm <= RESUME_S, f"{new.vm} stood still for {calm:.1f} s after {began:.2f}"
    for migration, lines in record.moves.items():
        hosts = lines[0]["source"], lines[0]["destination"]
        own = [line for line in lines if line["role"] == "destination"]
        for index, line in enumerate(own):
            if line["event"] == "paused" and any(x["event"] == "started" for x in own[:index]):
                ends = [x["time"] for x in own[index:] if x["event"] in ("flowing", "finished")]
                if ends:
                    calm = _longest_calm(record, hosts, line["time"], ends[0])
                    yield calm <= RESUME_S, f"{migration} stayed paused for {calm:.1f} s of calm"


def a_loss_is_true(record):
    """A fault must have killed a process that the guest then depended on."""
    for vm, (call, item) in _losses_that_ferry_answers_for(record):
        runs = record.runs.get(vm, [])
        late = runs and runs[-1].last > call.got
        yield not late, f"{told(call)} that {vm} was lost, and it ran on"
        moves = [lines for lines in record.moves.values() if lines[0]["vm"] == vm]
        needed = runs[-1:] + _last_committed_to(moves, [p for p in record.processes if p.vm == vm])
        was_split = runs[1:] and not _arrived_whole(moves, runs[-1])
        if was_split and not _agent_kept_image(record, *runs[-2:], until=call.got):
            needed.append(runs[-2])
        deaths = [record.killed_at(p) for p in needed]
        excused = not runs or any(death and death < call.got for death in deaths)
        # A guest that is merely missing after a restore is not evidence of a loss.
        is_merely_missing = (
            record.deleted_since_the_backup(vm, 0, call)
            and "no longer has the image" in item.get("reason", "")
            and "migration" not in item
        )
        deletions = [] if is_merely_missing else record.writes("DELETE", "vms", vm)
        excused |= any(c.sent < call.got for c in deletions)
        yield excused, f"{told(call)} that {vm} was lost, for no cause: {item.get('reason')}"


def _arrived_whole(moves, process):
    return any(
        line["event"] == "finished" and line["time"] > process.began
        for lines in moves
        for line in lines
        if line["destination"] == process.host
    )


def _agent_kept_image(record, source, destination, until):
    """A guest that runs elsewhere needs only its source's image, which the agent maps too."""
    death = record.killed_at(source)
    if not death or death < destination.began:
        return False
    return not any(
        fault.do in ("crash", "pause", "power_off")
        and fault.time < until
        and fault.healed + RESUME_S > death
        for fault in record.faults_on(source.host)
    )


def _last_committed_to(moves, processes):
    """The copy that the latest commit chose, if it never ran. Older ones there were abandoned."""
    commits = [line for lines in moves for line in lines if line["event"] == "committed"]
    if not commits:
        return []
    last = max(commits, key=lambda line: line["time"])
    there = [p for p in processes if p.host == last["destination"] and p.created < last["time"]]
    return [p for p in sorted(there, key=lambda p: p.created)[-1:] if not p.began]


def lost_is_final(record):
    sightings = record.sightings("vms")
    for vm, (first, _) in _losses_that_ferry_answers_for(record):
        for call, item in sightings[vm]:
            if call.sent > first.got:
                forgot = record.era(call) != record.era(first)
                allowed = ("lost", "deleting", *(_FROM_AN_OLD_STORE if forgot else ()))
                yield item["state"] in allowed, f"{told(call)} that lost {vm} was {item['state']}"


def honest_hosts_never_conflict(record):
    """No host lies here, so no fault may leave a guest for an operator to settle."""
    for vm, sightings in record.sightings("vms").items():
        for call, item in sightings:
            yield item["state"] != "conflict", f"{told(call)} that {vm} was in conflict"


def _left_no_trace(record, runs, loss):
    """Whether a leader of the lost store may have taken the word of the guest's death, or its host
    lost that word before the next leader could."""
    death = min(record.killed_at(run) or math.inf for run in runs)
    if death >= loss.time + RESUME_S:
        return False
    return death < loss.began + _STOPPING_S or any(
        fault.do == "power_off" and death <= fault.healed and fault.time < loss.time + RESUME_S
        for fault in record.faults_on(*(run.host for run in runs))
    )


def no_guest_is_stranded(record):
    """In the end each runs, or is reported lost, or was deleted; and no image is left over."""
    last, losses = record.last("vms"), first_losses(record)
    alive = {replay.vm for replay in record.replays}
    for vm, runs in record.runs.items():
        state = last.get(vm, {}).get("state")
        if state is None:
            forgotten = any(_left_no_trace(record, runs[-2:], loss) for loss in record.amnesia)
            gone = record.writes("DELETE", "vms", vm) or vm in losses or forgotten
            yield bool(
                gone
            ) and vm not in alive, f"{vm} is not listed; it has an image: {vm in alive}"
        else:
            vanished = record.has_vanished(record.calls[-1], last[vm]) and vm not in alive
            yield state in ("running", "lost", "failed") or vanished, f"{vm} ends {state}"
    for replay in record.replays:
        item = last.get(replay.vm, {})
        home = item.get("state") == "running" and item["host"] == replay.host
        yield home or item.get("state") == "lost", f"{replay.host} is left with {replay.vm}"
    for migration, item in record.last("migrations").items():
        yield item["state"] in ("completed", "aborted", "lost"), f"{migration} ends {item['state']}"


def the_api_knows_where_guests_run(record):
    """The API never names a host where a guest did not run, nor an older host than it named before."""
    for vm, sightings in record.sightings("vms").items():
        places = {(p.host, p.generation): p.began for p in record.runs.get(vm, [])}
        times, newest = [], []
        for call, item in sightings:
            if item["state"] != "running":
                continue
            generation = item.get("generation", 0)
            said = f"{told(call)} that {vm}.{generation} ran on {item['host']}"
            yield places.get((item["host"], generation), math.inf) <= call.got, said
            if earlier := bisect.bisect(times, call.sent):
                yield generation >= newest[earlier - 1], f"{said}, after a later one was told"
            times.append(call.got)
            newest.append(max([generation, *newest[-1:]]))


def _outlived_by_a_backup(record, call, move):
    """Whether a restored backup revived a move whose guest was deleted, so that no host knows its
    end.
    """
    lost = move["state"] == "lost"
    return lost and record.deleted_since_the_backup(move["vm"], move["started_at"], call)


def outcomes_are_true(record):
    """A loss caused by a wrong declare-dead may be reported for a while, but must be retracted."""
    declared = _wrongly_declared_dead(record)
    for migration, sightings in record.sightings("migrations").items():
        sightings = [
            (call, move)
            for call, move in sightings
            if not _outlived_by_a_backup(record, call, move)
            if call.last or move["state"] != "lost" or call.got < declared.get(move["vm"], math.inf)
        ]
        events = {line["event"] for line in record.moves.get(migration, [])}
        ends = {item["state"] for _, item in sightings} & {"completed", "aborted", "lost"}
        yield len(ends) <= 1, f"{migration} ended as each of {sorted(ends)}"
        if "completed" in ends:
            yield "started" in events or "finished" in events, f"{migration} never arrived"
        if "lost" in ends and sightings[0][1]["vm"] in declared:
            yield "finished" not in events, f"{migration} stays lost, though it finished"
        if "aborted" in ends:
            yield "started" not in events, f"{migration} is called aborted, but its guest started"


def no_program_dies_by_itself(record):
    yield not record.exits, f"these exited: {record.exits}"


CHECKS = [
    one_host_runs_each_guest,
    memory_is_right,
    only_the_current_epoch_delivers,
    transfer_resumes_in_time,
    a_loss_is_true,
    lost_is_final,
    honest_hosts_never_conflict,
    no_guest_is_stranded,
    the_api_knows_where_guests_run,
    outcomes_are_true,
    no_program_dies_by_itself,
]
