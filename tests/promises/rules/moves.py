"""Rules on moves: their ends, whole handovers, and cuts between their two hosts."""

import re

from tests.lab.system import REPOSITORY
from tests.promises.history import after_first, every_view
from tests.promises.judging import each, rule

PROOF_S = 3  # by then a source has given up on the pong that must follow a stop
DEAD_PAIR_S = 15


def came_by_a_forgotten_move(h, life, aborted):
    """Whether it was made after the abort, and handed over while the store was being lost.

    No client may then see its move, or only with the `started_at` at which a new leader found it.
    """
    return life["created"] > aborted["ended_at"] and any(
        aborted["ended_at"] < loss["began"] < life["runs"][0][0] < loss["ended"]
        for loss in h.whole.entries["loss"]
    )


@rule(34)
def a_moves_end_is_true_and_final(h):
    for id, move in each(h, h.moves.items()):
        views = h.views["migration"][id]
        for first, view in after_first(
            views, lambda item: item["state"] in ("completed", "aborted")
        ):
            if view.item["state"] != first.item["state"]:
                yield "a move's end changed", f"{id} was {first.item['state']} {h.told(first)}, and is {view.item['state']} {h.told(view)}"
        first_seen = min(view.answered for view in views)
        # A backup may bring back a move in flight, whose end nobody can tell any more.
        revived = move["started_at"] < h.start and move["state"] not in (
            "completed",
            "aborted",
            "lost",
        )
        for call in [] if revived else h.missing("migration", id):
            if call["asked"] > first_seen and not (
                move["state"] == "lost" and h.called_dead(move["vm"])
            ):  # a retracted loss may be dropped
                yield "a move is no longer listed", f"{id} of {move['vm']} at {h.at(call['asked'])} by {call['via']}"
        # The `started_at` of such a move is when the leader of a new store heard of it.
        job = move.get("job")
        relearned = h.start and not (h.views["job"].get(job) and h.submitted(job) > h.start)
        if move["state"] not in ("completed", "aborted") or h.booted_twice(move["vm"]) or relearned:
            continue
        later = [
            m["started_at"]
            for m in (h.whole.moves | h.moves).values()
            if m["vm"] == move["vm"] and m["started_at"] > move["started_at"]
        ]
        span = move["started_at"], min(later, default=h.end)
        arrived = any(
            life["host"] == move["destination"] and span[0] < life["created"] < span[1]
            for life in h.line(move["vm"])
            if move["state"] == "completed" or not came_by_a_forgotten_move(h, life, move)
        )
        if arrived != (move["state"] == "completed"):
            yield f"a move is {move['state']}, though its guest {'ran' if arrived else 'never ran'} on the destination", f"{id} of {move['vm']} at {h.at(span[0])}"


@rule(144)
def a_failed_move_has_a_listed_cause(h):
    listed = re.findall(r"`(\w+)`", (REPOSITORY / "docs/reference/causes.md").read_text())
    for id, move in h.moves.items():
        if move["state"] in ("aborted", "lost") and h.counted() and move.get("cause") not in listed:
            yield "a failed move has no listed cause", f"{id} of {move['vm']} is {move['state']} with {move.get('cause')}: {move.get('reason')}"


@rule(145, beyond_the_store=True)
def no_guest_is_committed_into_a_cut(h):
    """It also judges P157, by which no guest is committed through a third host."""
    for source, destination in h.handovers():
        hosts = source["host"], destination["host"]
        stop, start = source["runs"][-1][1], destination["runs"][0][0]
        if stop is None:
            continue  # P2 judges that
        for cut in each(h, h.partings(*hosts)):
            example = f"{source['vm']} from {hosts[0]} to {hosts[1]} at {h.at(stop)}"
            if cut["landed"] < stop and start < cut["healing"]:
                yield "a guest was stopped and handed over while its hosts were cut apart", example
            elif cut["landed"] < stop < cut["healing"] - PROOF_S and h.is_only_fault(
                cut, stop, stop + PROOF_S
            ):
                yield "a guest that was stopped in a cut did not run on", example


@rule(155, beyond_the_store=True)
def a_whole_guest_outlives_its_source(h):
    for source, destination in h.handovers():
        name, start = source["vm"], destination["runs"][0][0]
        deaths = [fault for fault in h.deaths(source) if fault["began"] > start]
        move = h.move_that_made(destination)
        if not deaths or not move or h.called_dead(name):
            continue
        if not any(view.item.get("whole") for view in h.views["migration"][move["id"]]):
            continue
        by = deaths[0]["ended"] + 10
        if any(f["began"] < by for f in h.deaths(destination)) or h.deletion_asked(name, by):
            continue
        hung = any(f.get("pid") == destination["pid"] for f in h.entries["fault"])
        ran_on = hung or h.line(name)[-1]["last_access"] > deaths[0]["landed"]
        if h.counted() and (move["state"] == "lost" or not ran_on):
            yield "a guest that had arrived whole was lost with its source", f"{name} from {source['host']} at {h.at(deaths[0]['began'])}"


@rule(156, beyond_the_store=True)
def a_split_guest_goes_round_a_cut(h):
    for detour in h.entries["detour"] if "defaults" in h.fleet["extras"] else []:
        start, end = detour["began"], detour["ended"]
        cut = next(cut for cut in h.partings(*detour["hosts"]) if cut["ended"] > start)
        if not h.is_only_fault(cut, start, end):
            continue
        if h.counted() and not detour["arrived"]:
            yield "a split guest's pages did not go round a cut between its two hosts", f"{detour['vm']} between {detour['hosts']} from {h.at(start)}"


@rule(157, beyond_the_store=True)
def a_forwarder_is_a_third_host_of_the_cell(h):
    for id, view in every_view(h, "migration"):
        if (host := (move := view.item).get("forwarder")) and h.counted():
            cells = {
                h.fleet["hosts"][one]["cell"]
                for one in (host, move["source"])
                if one in h.fleet["hosts"]
            }
            if "defaults" not in h.fleet["extras"]:
                yield "a move is shown as forwarded, though no agent forwards", f"{id} {h.told(view)}"
            elif host in (move["source"], move["destination"]) or len(cells) > 1:
                yield "a move's forwarder is no third host of its cell", f"{id} by {host} {h.told(view)}"


@rule(158)
def a_guest_leaves_a_pair_that_cannot_connect(h):
    for id, move in h.moves.items():
        start = move["started_at"]
        last_seen = max(view.asked for view in h.views["migration"][id])
        end = min(move.get("ended_at", last_seen), start + DEAD_PAIR_S)
        for cut in h.partings(move["source"], move["destination"]):
            if not cut["landed"] < start < end < cut["healing"]:
                continue
            is_calm = h.is_only_fault(cut, start, end) and not h.control_troubled(start, end)
            if is_calm and h.counted() and end == start + DEAD_PAIR_S:
                yield f"a move between hosts that can't connect lasted {DEAD_PAIR_S} s", f"{id} of {move['vm']} from {h.at(start)}"


@rule(163)
def a_move_is_whole_only_where_it_may_be(h):
    for id, view in each(
        h, (pair for pair in every_view(h, "migration") if pair[1].item.get("whole"))
    ):
        move, example = view.item, f"{id} of {view.item['vm']} {h.told(view)}"
        limits = {"whole_handover_ms": 100 * ("defaults" in h.fleet["extras"])}
        if not h.views["job"].get(move.get("job")):
            limits = {}  # its job is forgotten, and may have set one
        else:
            limits |= h.first_request(move["job"])
        if (limits | h.policy_of(move["vm"])).get("whole_handover_ms") == 0:
            yield "a move was whole, though its limit is 0", example
        if move["mode"] != "hybrid":
            yield "a move by pure post-copy is shown as whole", example
        if move.get("blocked_vcpus"):
            yield "a guest that is shown as whole waits for a page", example


def planned_here(h):
    """The moves of the jobs that this store was given. A relearned move may lack some facts."""
    for move in h.moves.values():
        if h.views["job"].get(job := move.get("job")) and h.submitted(job) > h.start:
            yield move


@rule(235)
def an_owners_limit_is_kept(h):
    for move in planned_here(h):
        policy, example = h.policy_of(move["vm"]), f"{move['id']} of {move['vm']}"
        if not {"never_split", "max_lost_ms"} & set(policy) or not h.counted():
            continue
        if move["mode"] != "hybrid":
            yield "a guest with a limit was moved by pure post-copy", example
        if policy.get("never_split") and move["state"] == "completed" and not move.get("whole"):
            yield "a guest that may never be split did not arrive whole", example


@rule(253)
def a_job_that_names_hybrid_mode_gets_it(h):
    for move in planned_here(h):
        if h.first_request(move["job"]).get("mode") == "hybrid" and move["state"] == "completed":
            if h.counted() and move["mode"] != "hybrid":
                yield "a job that named hybrid mode made a move by pure post-copy", f"{move['id']} of {move['vm']}"
