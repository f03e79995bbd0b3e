"""Mutants of the models. Each replaces one piece of text, and must fail in the named way."""

from typing import NamedTuple

CYCLE = "non-progress cycle"
VERDICTS = "verdicts.pml"
DISKS = "disks.pml"
PATHS = "paths.pml"


class Bug(NamedTuple):
    name: str
    right: str
    wrong: str
    caught_by: str
    faults: int = 1
    hybrid: bool = False
    model: str = "ferry.pml"
    digests: bool = False


BUGS = [
    Bug(
        "a guest is handed over on the fallback network",
        "!has(on_worse_path, source.connection) ->",
        "true ->",
        "commits_only_on_the_best_path",
        faults=2,
    ),
    Bug(
        "the source commits as soon as its guest has stopped",
        "send(to_destination, source.connection, Ping, 0, source.ping)",
        "hear_pong()",
        "commits_only_on_a_proved_path",
        faults=0,
    ),
    Bug(
        "a late pong commits a guest that runs again",
        ":: source.proving && !source.run_mark -> commit()",
        ":: true -> commit()",
        "runs_in_one_place",
    ),
    Bug(
        "the pong of an earlier stop proves the path for this one",
        "kind == Pong && value == source.ping",
        "kind == Pong",
        "commits_only_on_a_proved_path",
        faults=2,
    ),
    Bug(
        "the writes that a stop has found are forgotten when the guest runs on",
        "crossed_since_the_stop = false;\n     check(",
        "crossed_since_the_stop = false; source.dirty = 0; check(",
        "sees_only_its_last_write",
        hybrid=True,
    ),
    Bug(
        "the residue counts as clean once it is listed, though that stop may be given up",
        "pair(ALL & ~good_copies, source.ping))",
        "pair(ALL & ~good_copies, source.ping)); source.dirty = 0",
        "sees_only_its_last_write",
        hybrid=True,
    ),
    Bug(
        "a guest is called whole because its residue was listed",
        "HYBRID && good_copies == ALL",
        "HYBRID && source.copied == ALL",
        "sees_only_its_last_write",
        hybrid=True,
    ),
    Bug(
        "a guest is taken whole while a copy is still on its way",
        "first_of(value) && destination.provisional == ALL && gate_is_idle",
        "first_of(value)",
        "sees_only_its_last_write",
        faults=0,
        hybrid=True,
    ),
    Bug(
        "the state of a stop that was given up is used for the next",
        ":: source.early_state = 0",
        ":: skip",
        "loads_its_last_state",
        hybrid=True,
    ),
    Bug(
        "a guest that was resumed during its residue is handed over",
        "source.proving && !source.run_mark",
        "source.proving",
        "runs_in_one_place",
        hybrid=True,
    ),
    Bug(
        "a guest that has arrived whole needs its state again after a crash",
        "destination.arrived_whole && destination.phase == PREPARED",
        "false",
        "whole_needs_no_source",
        faults=2,
        hybrid=True,
    ),
    Bug(
        "a guest that has arrived whole is refused because its source has died",
        "(pulls_final_pages && destination.held == ALL)",
        "(destination.phase == STARTED && destination.held == ALL)",
        "whole_needs_no_source",
        hybrid=True,
    ),
    Bug(
        "a move never goes back to the best path",
        "may_switch && has(on_worse_path, destination.connection) ->",
        "false ->",
        "both_sides_end",
        faults=2,
    ),
    Bug(
        "the source resumes on silence",
        "has(broken, source.connection) -> close_source_channel()",
        "has(broken, source.connection) -> abort_source()",
        "never_resumes_after_the_start",
    ),
    Bug(
        "a second control block's refusal is believed",
        "(source.receiver != 0 && source.receiver != receiver_of[n])",
        "false",
        "never_resumes_after_the_start",
        faults=3,
    ),
    Bug(
        "a late start overrides a refusal",
        ":: is_loading && destination.guest == LOADED",
        ":: destination.has_state && destination.guest == LOADED",
        "never_resumes_after_the_start",
    ),
    Bug(
        "the guest runs as soon as it has loaded, though the destination may yet refuse",
        "LOADED && destination.phase != PREPARED && destination.phase != REFUSED",
        "LOADED",
        "runs_in_one_place",
    ),
    Bug(
        "faults are not served until the guest has loaded",
        "(destination.phase == STARTED || is_loading)",
        "(destination.phase == STARTED)",
        "both_sides_end",
        faults=0,
    ),
    Bug(
        "the source commits without waiting for the answer to its Stop",
        "source.stopping && !source.stop_unread ->",
        "source.stopping ->",
        "runs_in_one_place",
        faults=0,
    ),
    Bug(
        "a guest obeys a dead agent's Run after the next agent's Stop",
        "     source.run_unread = false;\n     source.guest = STOPPED",
        "     source.guest = STOPPED",
        "never_resumes_after_the_start",
    ),
    Bug(
        "the start is sent only once",
        "  source.start_sent = false\n",
        "",
        "both_sides_end",
    ),
    Bug(
        "the destination has no fence",
        "(c == destination.connection)",
        "(receiver_of[c] == destination.receiver)",
        "only_the_current_epoch_delivers",
    ),
    Bug(
        "a held page is overwritten",
        ":: may_claim(page) && !(is_provisional",
        ":: !(is_provisional",
        "sees_only_its_last_write",
    ),
    Bug(
        "a payload that fails leaves its page's earlier copy in force",
        "remove(destination.provisional, page);",
        "skip;",
        "sees_only_its_last_write",
        hybrid=True,
    ),
    Bug(
        "a page is held though its payload failed",
        "destination.memory[p] = TORN;",
        "destination.memory[p] = TORN; add(destination.held, p);",
        "sees_only_its_last_write",
    ),
    Bug(
        "a page is held before its bytes are written",
        "destination.install[page] = CLAIMED;",
        "destination.install[page] = CLAIMED; add(destination.held, page);",
        "sees_only_its_last_write",
        faults=0,
    ),
    Bug(
        "the source frees its image once the guest has started",
        "heard == FINISHED &&",
        "heard != PREPARED &&",
        "frees_only_what_has_arrived",
        faults=0,
    ),
    Bug(
        "the source believes a controller that says the move has completed",
        ":: has_proof -> complete_source()",
        ":: true -> complete_source()",
        "frees_only_what_has_arrived",
    ),
    Bug(
        "a split guest is ended because a controller says that its source is dead",
        ":: destination.phase == FINISHED || (destination.phase == REFUSED",
        ":: destination.phase != REFUSED || (destination.phase == REFUSED",
        "lost_only_with_cause",
    ),
    Bug(
        "a refusal is dropped because a controller says that the source is dead",
        "(!destination.may_be_committed || destination.guest == GONE)",
        "true",
        "destroys_nothing_needed",
    ),
    Bug(
        "loss is declared though the last page has arrived",
        "destination.source_gone && gate_is_idle && !holds_everything",
        "destination.source_gone && gate_is_idle",
        "lost_only_with_cause",
    ),
    Bug(
        "a guest that stops after its move was aborted is left stopped",
        "(source.phase == OFFERED || source.phase == ABORTED)",
        "source.phase == OFFERED",
        "runs_if_it_can",
    ),
    Bug(
        "a second control block is turned away without a source_gone",
        "keeps_silent(n) !source_host_answers",
        "keeps_silent(n) !source_host_answers || is_stranger(n)",
        "both_sides_end",
    ),
    Bug(
        "the destination fetches a held page again and again",
        "is_agreed && may_claim(p) &&",
        "is_agreed && p == 0 &&",
        CYCLE,
        faults=0,
    ),
    Bug(
        "the dirty sync misses a dirty page",
        "source.copied & ~source.dirty",
        "source.copied",
        "sees_only_its_last_write",
        faults=0,
        hybrid=True,
    ),
    Bug(
        "a dirty bit is cleared again when its page is asked for again",
        ":: !has(source.copied, p) -> begin_copy",
        ":: true -> begin_copy",
        "sees_only_its_last_write",
        hybrid=True,
    ),
    Bug(
        "the digest of a page's second copy counts, though the first was kept",
        ":: has(source.fresh, p) -> add",
        ":: true -> add",
        "sees_only_its_last_write",
        faults=1,
        hybrid=True,
        digests=True,
    ),
    Bug(
        "a page is protected between its comparison and the result",
        "has(source.unprotected, p) && source.seen[p] == 0 &&",
        "has(source.unprotected, p) &&",
        "sees_only_its_last_write",
        faults=0,
        hybrid=True,
        digests=True,
    ),
    Bug(
        "a digest is taken of the page, and not of the bytes that are sent",
        ":: has(source.fresh, p) -> add(source.single, p)",
        ":: has(source.fresh, p) -> add(source.single, p); source.digest[p] = source.memory[p]",
        "sees_only_its_last_write",
        faults=0,
        hybrid=True,
        digests=True,
    ),
    Bug(
        "the last scan takes a page that was never protected for clean",
        "source.dirty = source.dirty | source.unprotected;",
        "",
        "sees_only_its_last_write",
        faults=0,
        hybrid=True,
        digests=True,
    ),
    Bug(
        "the guest is stopped between a write and its dirty bit",
        " && half_written == 0",
        "",
        "sees_only_its_last_write",
        faults=0,
        hybrid=True,
    ),
]

BUGS += [
    Bug(*bug, model=VERDICTS)
    for bug in [
        (
            "the leader knows guests by name",
            "SECOND_ID 2",
            "SECOND_ID 1",
            "deletes_only_what_was_asked",
        ),
        (
            "a guest that an old record places elsewhere is lost at once",
            "was == LOST || resynced",
            "true",
            "no_false_loss",
        ),
        (
            "a stored declaration of death is taken as proof",
            "-> REMEMBERED_DEAD : UNHEARD",
            "-> DEAD : UNHEARD",
            "no_false_loss",
            3,
        ),
        (
            "a report from before the order is taken as its answer",
            "(liveness[h] == HEARD && fresh[h])",
            "(liveness[h] == HEARD)",
            "no_false_loss",
        ),
        (
            "a destination is called before its source has listed the move",
            " listed[m] = offered[m];",
            "",
            "no_false_conflict",
        ),
        (
            "any image brings a deleted guest back",
            "gone && runs(h)",
            "gone && seen[h] != NONE",
            "deleted_stays_deleted",
        ),
        (
            "a deletion ends without a search for the guest",
            "was == DELETING && (tracked || !store.is_sought)",
            "was == DELETING",
            "no_false_deletion",
        ),
        (
            "an operator's word proves a loss",
            " || store.declared[i]) }",
            ") }",
            "no_false_proof",
            1,
        ),
        (
            "a guest that only a backup has as lost is not sought",
            " || old_loss && !resynced",
            "",
            "no_false_deletion",
            2,
        ),
        (
            "any image confirms a loss that only a backup tells of",
            " || old_loss && store.life == LOST",
            "",
            "no_false_deletion",
            2,
        ),
        (
            "a loss is never retracted",
            "  moving = 0; expected = 0;",
            "  lives = lives && was != LOST; moving = 0; expected = 0;",
            "tells_the_truth_in_the_end",
        ),
        (
            "a move is completed once its guest has started",
            " && whole > m + 1 ->",
            " ->",
            "no_false_completion",
        ),
        (
            "a move is aborted while its source still has it",
            "&& !listed[m] ->",
            "->",
            "no_false_abort",
        ),
    ]
]

BUGS += [
    Bug(name, right, wrong, caught_by, faults, model=DISKS)
    for name, right, wrong, caught_by, faults in [
        (
            "a round is noted without a sync",
            "assign(dst.platter, dst.cache); /* the sync, before the note */",
            "",
            "loses_no_confirmed_write",
            0,
        ),
        (
            "the stop's round is skipped",
            "!src.runs && is_whole ->",
            "!src.runs && !in_round ->",
            "starts_on_its_last_write",
            0,
        ),
        (
            "a round that was closed before the stop is taken for the last",
            "is_last = !src.runs && open_bits == 0",
            "is_last = !src.runs",
            "starts_on_its_last_write",
            1,
        ),
        (
            "the last round of a stop that was put off counts for the next",
            "src.runs = true; forget_the_stop()",
            "src.runs = true",
            "starts_on_its_last_write",
            1,
        ),
        (
            "a round is closed again after a cut, and so forgotten",
            ":: else -> skip /* it was closed for an earlier channel */",
            ":: else -> closed_bits = open_bits; open_bits = 0",
            "starts_on_its_last_write",
            1,
        ),
        (
            "a guest is stopped before its disk is marked as leaving",
            "src.runs && src.mark == LEAVING ->",
            "src.runs ->",
            "one_copy_is_current",
            0,
        ),
        (
            "a guest runs before its disk is marked as current",
            "dst.phase == LOADING && dst.mark == CURRENT ->",
            "dst.phase == LOADING ->",
            "loses_no_confirmed_write",
            0,
        ),
        (
            "a refusal is told before its mark is erased",
            "dst.mark != CURRENT ->",
            "true ->",
            "loses_no_confirmed_write",
            1,
        ),
        (
            "the source's copy is set aside at the commit",
            "src.phase == COMPLETED && src.mark == LEAVING",
            "src.phase == COMMITTED && src.mark == LEAVING",
            "loses_no_confirmed_write",
            0,
        ),
        (
            "a source that has rebooted takes its own copy for the true one",
            "src.phase == ABORTED && src.mark == LEAVING",
            "(src.phase == ABORTED || src.phase == DEAD) && src.mark == LEAVING",
            "one_copy_is_current",
            1,
        ),
        (
            "a destination that has rebooted sets its copy aside, whatever its mark",
            "dst.mark == ARRIVING && (dst.phase == DEAD",
            "dst.mark != SET_ASIDE && (dst.phase == DEAD",
            "loses_no_confirmed_write",
            1,
        ),
    ]
]

BUGS += [
    Bug(name, right, wrong, caught_by, faults, model=PATHS)
    for name, right, wrong, caught_by, faults in [
        (
            "a guest that is ordered again is taken to have stayed",
            "(src.guest == RUNS || src.guest == COMMITTED)",
            "(src.guest == RUNS || src.guest == COMMITTED || src.guest == LAUNCHED)",
            "gives_no_stale_file_a_path",
            3,
        ),
        (
            "a file stays at its path while its guest's image is kept",
            "(src.guest == RUNS || src.guest == COMMITTED)",
            "(src.guest == RUNS || src.guest == COMMITTED || src.guest == ENDED)",
            "hides_stale_files",
            2,
        ),
        (
            "a file stays at its path while its refused guest is kept",
            "dst.guest == REFUSED && !dst.is_withdrawn ->",
            "false ->",
            "hides_stale_files",
            1,
        ),
        (
            "a file stays at its path though its destination is dead",
            "(has_given_up && src.guest == COMMITTED)",
            "false",
            "hides_stale_files",
            1,
        ),
        (
            "only a withdrawal that was noted is undone",
            ":: src.mark == LEAVING -> give_path(src)",
            ":: src.is_withdrawn -> give_path(src)",
            "keeps_a_true_file",
            3,
        ),
        (
            "a file loses its path at the commit",
            "(!src_has_user || has_heard ||",
            "(src.guest != RUNS ||",
            "shows_the_true_file",
            1,
        ),
        (
            "a destination with no mark is taken never to have had the guest",
            "known == 0 && was_refused &&",
            "known == 0 && dst.guest == GONE &&",
            "gives_no_stale_file_a_path",
            2,
        ),
        (
            "a mark changes before its file has its path back",
            "give_path(src); src.next = CURRENT",
            "src.next = CURRENT",
            "keeps_a_true_file",
            1,
        ),
        (
            "deleting a guest sets its doubtful file aside",
            "withdraw(src, KEPT)",
            "withdraw(src, SET_ASIDE)",
            "keeps_a_true_file",
            3,
        ),
    ]
]
