"""Bugs that the checks must catch. Each replaces text in a scratch copy of the tree.

Spacing is ignored when looking for the text, and it must be there exactly once.
"""

from dataclasses import dataclass


@dataclass
class Bug:
    name: str
    what: str
    edits: list[tuple[str, str, str]]  # file, old text, new text
    lab_mode: str | None = None  # if it is also to be caught on real processes
    lab_scenario: str = "scenario"  # in this folder
    test: str | None = None  # the test in tests/integration that must catch it, as FILE::NAME
    in_simulator: bool = True  # false if only real processes meet it
    unit_test: str | None = None  # PROGRAM:NAME, if the simulator meets the bug too seldom


def core(file, old, new):
    return (f"src/core/migration/{file}", old, new)


def fleet(file, old, new):
    return (f"src/core/fleet/{file}", old, new)


def host(file, old, new):
    return (f"src/core/host/{file}", old, new)


BUGS = [
    Bug(
        "no-epoch-check",
        "frames of a fenced epoch are let in",
        [
            core(
                "side.cc",
                "if (!is_current(lane)) { count_stale_frame",
                "if (!open_) { count_stale_frame",
            )
        ],
    ),
    Bug(
        "frame-epoch-ignored",
        "a frame is believed whatever its own epoch, if its lane is current",
        [core("side.cc", "if (frame.epoch != lane.epoch) {", "if (frame.epoch != frame.epoch) {")],
    ),
    Bug(
        "hasty-fence",
        "the next epoch doesn't wait for installs in progress",
        [
            core("destination_channel.cc", "|| !gate_.idle()", ""),
            core("puller.cc", "FERRY_CHECK(!question.answered);", ""),
            core("puller.cc", "FERRY_CHECK(!question.empty());", "if (!question) return {};"),
        ],
    ),
    Bug(
        "overwrite",
        "a page that arrives twice overwrites the held one",
        [core("gate.cc", "~held_.pages().word(i) &", "")],
        "postcopy",
    ),
    Bug(
        "whole-with-stale-copies",
        "a guest is called whole though its residue did not fit",
        [core("source_residue.cc", "if (!residue_) return false;", "if (!residue_) return true;")],
    ),
    Bug(
        "residue-clean-once-listed",
        "a stop that is given up leaves stale copies that look good",
        [
            core(
                "source_residue.cc",
                "residue_ = {",
                "for (const PageRange& range : *stale) { memory_.clear_dirty(range); } residue_ = {",
            )
        ],
    ),
    Bug(
        "whole-with-missing-copies",
        "a guest is taken whole while some of its residue is still on its way",
        [core("gate.cc", "!idle() || !provisional_.is_full()", "!idle()")],
    ),
    Bug(
        "state-of-an-earlier-stop",
        "the state of a stop that was given up is used for the next",
        [core("source.cc", "agreed->early_stop = 0;", "")],
    ),
    Bug(
        "resumed-during-its-residue",
        "a guest is handed over though an operator has resumed it",
        [core("source.cc", "if (memory_.has_run()) return stop_guest();", "")],
    ),
    Bug(
        "whole-guest-needs-its-source",
        "a guest that has arrived whole is refused because its source has died",
        [core("destination.cc", "if (loads_with_all_pages()) return;", "")],
    ),
    Bug(
        "early-finish",
        "the destination says that it has everything before the last install",
        [
            core(
                "destination.cc",
                "kStarted && gate_.held().missing() == 0",
                "kStarted && gate_.held().missing() == gate_.pages_being_written()",
            )
        ],
    ),
    Bug(
        "early-mapping",
        "pages are mapped before they are held",
        [
            core(
                "destination_transfer.cc",
                "install.fetch = answer.fetch();",
                "install.fetch = answer.fetch(); if (committed()) emit(MapPages{*data});",
            )
        ],
        "postcopy",
    ),
    Bug(
        "resume-on-timeout",
        "a committed source takes the guest back after a silence",
        [
            core(
                "source.cc",
                "if (guest_died_) return leave",
                "if (heard_started_ && report(now).paused_for_ms() > 0) "
                "{ record_.phase = Phase::kAborted; } if (guest_died_) return leave",
            )
        ],
        "postcopy",
    ),
    Bug(
        "end-of-stream",
        "the source takes the end of its channel for success",
        [
            core(
                "source_channel.cc",
                "start_sent_ = false;",
                "if (heard_started_) record_.phase = SourcePhase::kCompleted;",
            )
        ],
        "postcopy",
    ),
    Bug(
        "zero-fill",
        "a new agent lets a split guest read zeros for its missing pages",
        [
            core(
                "destination.cc",
                "if (phase() == Phase::kFinished || phase() == Phase::kCompleted) emit(Release",
                "if (committed()) emit(Release",
            )
        ],
        "postcopy",
    ),
    Bug(
        "missed-dirty-page",
        "the dirty sync overlooks one dirty page in 64",
        [
            core(
                "page_server.cc",
                "& ~memory_.dirty_word(index)",
                "& (~memory_.dirty_word(index) | 1)",
            )
        ],
        "hybrid",
    ),
    Bug(
        "stale-zeroed-page",
        "a page that the guest cleared after its pre-copy keeps the old data",
        [
            (
                "src/programs/agent/inbound.cc",
                "const Result<> written = frame",
                "const Result<> written = frame.payload_bytes() == 0 ? Result<>() : frame",
            ),
            (
                "tests/sim/inbound.cc",
                "write_range(range, [](uint64_t) { return kZeros; });",
                "write_range(range, [&](uint64_t i) { auto old = guest_.pages[range.begin + i];"
                "  return old == kGarbage ? kZeros : old; });",
            ),
        ],
        "hybrid",
    ),
    Bug(
        "dirty-bit-cleared-twice",
        "a page that is asked for again has its dirty bit cleared again",
        [core("page_server.cc", ": copied_.absent(range)", ": PageRanges{range}")],
    ),
    Bug(
        "digest-of-a-second-copy",
        "a page that is sent twice is compared with the copy that the destination threw away",
        [core("digests.cc", "fresh_.count(range) == range.size() && ", "")],
    ),
    Bug(
        "zeros-over-a-copy",
        "zeros that run on over an older copy are taken for what the destination has",
        [core("digests.cc", "run : fresh_.present(range)", "run : PageRanges{range}")],
    ),
    Bug(
        "sweep-during-a-comparison",
        "a page is protected between its reading and the clearing of its dirty bit",
        [
            core(
                "source_precopy.cc",
                "emit(std::move(track));",
                "emit(std::move(track)); if (kind == kSweep) compare_for_sync();",
            )
        ],
    ),
    Bug(
        "changed-page-called-unchanged",
        "a comparison believes any digest",
        [core("digests.cc", "is_known && table_[page] == *digest", "is_known")],
    ),
    Bug(
        "torn-provisional-copy",
        "a provisional copy is still trusted while it is being overwritten",
        [core("gate.cc", "provisional_.erase(range);", "provisional_.count(range);")],
    ),
    Bug(
        "failed-payload-held",
        "pages are held though their payload could not be read to its end",
        [
            core(
                "destination_transfer.cc",
                "gate_.abandon(install); puller_.on_voided",
                "gate_.commit(install); puller_.on_voided",
            )
        ],
    ),
    Bug(
        "failed-payload-uncounted",
        "the ledger leaves out the pages of a failed payload, which the source has counted",
        [core("destination_transfer.cc", "puller_.on_voided(install);", "")],
    ),
    Bug(
        "ragged-end",
        "the last pages of an image that isn't a multiple of 64 count as held",
        [
            core(
                "page_set.h",
                "return pages_.all().size() - tally_.count;",
                "return pages_.all().size() / 64 * 64 > tally_.count "
                "? pages_.all().size() - tally_.count : 0;",
            )
        ],
    ),
    Bug(
        "late-start",
        "a guest that finishes loading after a refusal is started",
        [
            core(
                "destination.cc",
                "if (!loading()) return;",
                "if (committed()) return;",
            )
        ],
        unit_test="migration_test:Handover.ALoadThatEndsAfterTheRefusalStartsNothing",
    ),
    Bug(
        "any-receiver",
        "the source takes a second control block for the first",
        [core("source_channel.cc", "|| is_second_block(hello)", "")],
    ),
    Bug(
        "start-sent-once",
        "the start is not sent again on a new channel",
        [core("source_channel.cc", "start_sent_ = false;", "")],
    ),
    Bug(
        "left-stopped",
        "a source that aborts doesn't resume its guest",
        [core("source.cc", "emit(AskGuest{GuestRequest::kResume}); return leave", "return leave")],
    ),
    Bug(
        "refused-stop-commits",
        "a source commits though its guest refused to stop",
        [
            core(
                "source.cc",
                "if (answer.kind != GuestAnswer::Kind::kDone) {",
                "if (!is_stop && answer.kind != GuestAnswer::Kind::kDone) {",
            )
        ],
    ),
    Bug(
        "unproved-path",
        "a source commits without waiting for the pong that follows its guest's stop",
        [core("source.cc", "kProving && !path_proof_.is_awaited()", "kProving")],
    ),
    Bug(
        "late-pong-commits",
        "a source that has run its guest on still commits when the pong comes",
        [
            core(
                "source_channel.cc",
                "if (frame.message.has_pong()) return",
                "if (frame.message.has_pong() && phase() == SourcePhase::kOffered) "
                "{ record_.phase = SourcePhase::kCommitted; } if (frame.message.has_pong()) return",
            )
        ],
    ),
    Bug(
        "runs-before-the-start",
        "a guest is run as soon as it has loaded, though its destination may have refused",
        [
            host(
                "supervisor.cc",
                "ours ? Desired::kRun : Desired::kWait",
                "ours || can_run(status_) ? Desired::kRun : Desired::kWait",
            )
        ],
    ),
    Bug(
        "never-asks-again",
        "an agent takes its guest's last answer to be true for ever",
        [host("supervisor.cc", "|| silent_ticks_ >= query_ticks)", "|| false)")],
    ),
    Bug(
        "pass-for-the-source",
        "the leader makes a forwarder's pass out to the wrong end of the move",
        [
            fleet(
                "status/forwarders.cc",
                "forwarding_key(), spec.destination(),",
                "forwarding_key(), spec.source(),",
            )
        ],
    ),
    Bug(
        "forwarded-precopy",
        "a guest that is whole on its source is copied through a third host",
        [
            core(
                "destination_channel.cc",
                "if (path().is_forwarded() && !pulls_final_pages()) return;",
                "",
            ),
            core("side.cc", "!path_.is_forwarded() &&", ""),
        ],
    ),
    Bug(
        "no-way-round-a-handover",
        "only a guest that has started is worth a forwarder, and not one in its handover",
        [core("destination_paths.cc", "|| record_.may_be_committed", "")],
    ),
    Bug(
        "growing-back-off",
        "each failed dial waits longer than the last",
        [
            core(
                "destination_channel.cc",
                "failed_attempt ? now + wait : now",
                "failed_attempt ? now + wait * (1 << std::min<int>(epoch().value, 10)) : now",
            )
        ],
    ),
    Bug(
        "frozen-after-heal",
        "pages flow again after a heal, but the agent wakes no vCPU for 15 s",
        [
            (
                "src/programs/agent/inbound.cc",
                "void Inbound::carry_out(const migration::Effect& effect) {",
                """void Inbound::carry_out(const migration::Effect& effect) {
                  static std::atomic<Time> thaws;
                  const auto* redial = std::get_if<migration::Dial>(&effect);
                  if (redial && redial->lane.epoch.value > 1) thaws = net::now() + 15s;
                  if (std::holds_alternative<migration::MapPages>(effect)) {
                    if (net::now() < thaws.load()) return;
                    if (net::now() < thaws.load() + 1s) faults_->repeat_faults();
                  }""",
            )
        ],
        "postcopy",
        lab_scenario="long-move",
        in_simulator=False,
    ),
    Bug(
        "vcpu-not-woken",
        "after a heal, the page that a running vCPU waited for is installed, and not mapped",
        [
            core(
                "destination_transfer.cc",
                "if (!to_map.empty()) emit",
                "if (!to_map.empty() && (epoch().value == 1 || phase() != DestinationPhase::kStarted)) "
                "emit",
            )
        ],
    ),
    Bug(
        "earlier-proof",
        "the proof of a guest's previous move frees the image of this one",
        [
            core(
                "source.cc",
                "if (!wire::opens(proof, record_.lock.view())) return",
                "if (!wire::opens(proof, record_.lock.view()) && "
                "!(proof.size() == 32 && record_.earlier_proofs.view().ends_with(proof))) return",
            )
        ],
        test="test_false_completions.py::test_the_proof_of_an_earlier_move_frees_no_later_image",
        in_simulator=False,
    ),
    Bug(
        "leaderless-budget",
        "a cell that is between two leaders is taken to hold no place in any budget",
        [
            (
                "src/programs/controller/cells/budget_broker.cc",
                "answers.empty() || std::ranges::any_of(answers, &Answer::has_error)",
                "answers.empty()",
            )
        ],
        test="test_budgets.py::test_a_budget_holds_while_one_cell_has_no_leader",
        in_simulator=False,
    ),
    Bug(
        "forgetful-ledger",
        "answers that were lost in a cut are taken as installed",
        [core("page_server.cc", "unsettled_.erase(id);", "settle(id);")],
    ),
    Bug(
        "map-resumed-on-nothing",
        "a page map goes on where its channel broke, though the source has dropped the earlier parts",
        [
            core(
                "page_server.cc",
                "return !awaits_map();",
                "if (awaits_map()) { mirror_ = TalliedSet(PageSet(image_pages())); } "
                "return !awaits_map();",
            )
        ],
    ),
    Bug(
        "old-leader",
        "an agent obeys an old leader",
        [host("state.cc", "if (orders.term() < state_.highest_term())", "if (orders.term() == 0)")],
    ),
    Bug(
        "hasty-source-gone",
        "a new agent says that an image is gone before its guest has answered",
        [host("host_guests.cc", "switchboard_.withhold_source_gone(guest->key().first);", "")],
    ),
    Bug(
        "forgotten-source",
        "a new agent doesn't take up its guest's move",
        [
            host(
                "host_guests.cc",
                "if (found && guest->outbound_record()",
                "if (!found && guest->outbound_record()",
            )
        ],
    ),
    Bug(
        "image-dies-with-both",
        "a new agent frees a handed-over image whose process is dead",
        [host("host_guests.cc", "!found || guest->open_image();", "!found;")],
    ),
    Bug(
        "copies-without-dirty-bits",
        "an image that has lost its dirty bits still vouches for its provisional copies",
        [host("host_guests.cc", "guest->clear_copied();", "")],
    ),
    Bug(
        "room-before-memory",
        "a guest is launched while its room is still being freed",
        [host("host_guests.cc", "if (lacks_room || ", "if ((lacks_room && false) || ")],
    ),
    Bug(
        "cordon-tried-once",
        "a cordon that met a full disk is never recorded",
        [host("host.cc", "state_.record_service();", "")],
    ),
    Bug(
        "silence-is-death",
        "the controller takes a silent host for a dead one",
        [fleet("observe/observer.cc", "power != Power::kOff", "power == Power::kUnknown")],
        "postcopy",
    ),
    Bug(
        "no-resync",
        "a guest that an old record places on a dead host is lost at once",
        [
            fleet(
                "status/judge_guests.cc",
                "model_.cell->resynced || life ==",
                "model_.cell->ready || life ==",
            ),
            fleet("status/judge_guests.cc", "!model_.cell->resynced ||", "!model_.cell->ready ||"),
            fleet(
                "observe/observer.cc",
                "cell.resynced == before.resynced",
                "cell.ready == before.ready",
            ),
        ],
    ),
    Bug(
        "resync-from-memory",
        "a resync of the hosts that happen to be remembered proves a loss",
        [
            fleet(
                "observe/observer.cc",
                "seen.listed || (seen.in_store &&",
                "seen.in_store || (false &&",
            )
        ],
    ),
    Bug(
        "dead-for-ever",
        "a stored declaration of death is taken to be about every boot of its host",
        [fleet("observe/observer.cc", "liveness = RememberedDead{}", "liveness = DeclaredDead{}")],
    ),
    Bug(
        "any-attempt",
        "a move is called completed if its guest reached its destination by any move",
        [fleet("status/judge_guests.cc", "place.arrived_by != migration.id", "false")],
    ),
    Bug(
        "believes-anybody",
        "a host is believed about a guest that it is not party to",
        [
            fleet(
                "observe/observer_claims.cc",
                "!observed(vm).is_tracked && observed(vm).claims.empty()",
                "true",
            )
        ],
    ),
    Bug(
        "late-is-lying",
        "a source's late report, from before it handed over, is taken for a second claim",
        [
            fleet(
                "observe/observer_claims.cc",
                "!copy.is_live || copy.host ==",
                "!runs(copy.state) || copy.host ==",
            )
        ],
    ),
    Bug(
        "empty-canary",
        "a patched host passes its soak empty, though guests wait to be moved",
        [
            fleet(
                "jobs/soak.cc",
                "job.status->waiting_guests > 0 && !host.plan.suits_no_guest",
                "false",
            ),
            fleet(
                "jobs/soak.cc",
                "if (job.status->waiting_guests == 0) end_empty_soak",
                "end_empty_soak",
            ),
        ],
    ),
    Bug(
        "disk-not-synced",
        "a destination notes its position in a disk without a sync",
        [("src/io/disks/disk_files.cc", "::fdatasync(file.fd.get()) != 0", "false")],
        test="test_local_disks.py::test_what_a_destination_has_not_synced_is_not_needed",
        in_simulator=False,
    ),
    Bug(
        "disk-synced-too-soon",
        "a sync is taken to cover blocks that are still being written",
        [core("disk_receiver.cc", "from != to || !span.is_written", "from != to")],
        unit_test="migration_test:DisksUnderFaults.LoseNoWrite",
    ),
    Bug(
        "disk-round-skipped",
        "a source commits without the round of its guest's last writes",
        [core("source.cc", "if (disks_ && !disks_->is_whole()) return;", "")],
        unit_test="migration_test:DisksUnderFaults.LoseNoWrite",
    ),
    Bug(
        "last-writes-forgotten",
        "a real VM's last round lacks what it wrote just before its stop",
        [
            (
                "src/programs/qemu/local/disk_rounds.cc",
                "bitmaps_.peek([&](const auto& written) { rounds.add(written); })",
                "bitmaps_.peek([](const auto&) {})",
            )
        ],
        test="test_vm_local_disks.py::test_a_raw_disk_arrives_through_a_reset_and_a_crash_of_each_agent",
        in_simulator=False,
    ),
    Bug(
        "doubtful-files-exposed",
        "a real VM's files keep their paths while they are in doubt",
        [host("disk_copies.cc", "has_paths && !may_need_paths(mark)", "false")],
        unit_test="host_test:LocalFiles.InDoubtAreWithdrawnAndKeepTheirHostUnsafe",
    ),
    Bug(
        "safe-too-soon",
        "a host is called safe to reboot while it still serves pages",
        [
            fleet(
                "status/judge_hosts.cc",
                "seen.connected && status.says_safe",
                "seen.connected && report.cordoned() && host.vms->empty()",
            ),
            fleet("status/reconciler.cc", "host.report->safe_to_reboot()", "true"),
        ],
        "postcopy",
    ),
]
