// The destination's local disks: carrying out what DiskReceiver decides, on the migration's
// channel.
#include "core/migration/destination.h"

namespace ferry::migration {

void Destination::on_disk_job(DiskJob job, Time now) {
  if (disks_) disks_->on_job(job, now);
}

// No source has been told of a guest here, so none has said to proceed.
void Destination::on_guest_awaited() {
  if (!spec().has_disks() || phase() != DestinationPhase::kPrepared || reserving_ || prepared_) {
    return;
  }
  lacks_guest_ = true;
  disks_.value().on_guest_awaited();
}

void Destination::on_guest_up() {
  lacks_guest_ = false;
  if (disks_) disks_->on_guest_up();
}

Result<> Destination::on_disk_round(uint64_t round, bool calls_for_guest) {
  if (!disks_ || pulls_final_pages()) return fail("a round out of turn");
  return disks_->on_round(round, calls_for_guest);
}

Result<> Destination::take_blocks(uint32_t lane, const wire::Pages& answer, DiskBytes blocks,
                                  Time now) {
  // Promise 6: the guest's process may have opened its disks.
  if (!disks_ || (pulls_final_pages() && answer.disk().from() != answer.disk().to())) {
    return fail("blocks out of turn");
  }
  const Result<DiskReceiver::Answered> answered = disks_->on_answer(answer, std::move(blocks));
  if (!answered) return fail(answered.error());
  puller_.window().on_answered(answered->asked_blocks, answered->data_blocks);
  puller_.window().on_advice(answer.window_pages(), answer.lanes());
  acknowledge(lane, answer, now);
  stuck_since_.reset();
  forget_failure();
  finder_.on_progress(now);
  if (answered->data_blocks == 0) return {};
  bulk_failures_ = 0;
  pages_installed_ += answered->data_blocks;
  note_progress(0, now);
  return {};
}

void Destination::keep_disks(Time now) {
  using Goal = DiskReceiver::Goal;
  if (!disks_ || (phase() != DestinationPhase::kPrepared && phase() != DestinationPhase::kRefused))
    return;
  // A model's copy is made by its launch.
  if (phase() == DestinationPhase::kPrepared && !prepared_ && !spec().has_disks()) return;
  const auto work = [&] {
    Goal goal = loading() ? Goal::kMark : Goal::kCopy;
    if (phase() == DestinationPhase::kRefused) goal = Goal::kUnmark;
    DiskReceiver::Work next = disks_->poll(goal, std::holds_alternative<Agreed>(channel_), now);
    for (DiskJob& job : next.jobs) emit(std::move(job));
    if (!next.position_to_tell) return;
    *send(kUrgentLane, now).message.mutable_disks_synced() = *next.position_to_tell;
  };
  work();
  if (disks_->failure().empty() || phase() != DestinationPhase::kPrepared) return;
  refuse(because(wire::REFUSED, disks_->failure()));
  work();
}

// Blocks share the pages' window, and so the operator's cap and the source's pace.
void Destination::pull_blocks(Time now) {
  if (!disks_ || phase() != DestinationPhase::kPrepared || loading() || !may_hand_over() ||
      !std::holds_alternative<Agreed>(channel_) || yields_to_handshakes(now)) {
    return;
  }
  transport::Window& window = puller_.window();
  while (const std::optional<uint32_t> lane = choose_bulk_lane()) {
    if (*lane == kUrgentLane) return;
    std::optional<wire::Fetch> fetch = disks_->next_fetch(*lane, window.allowance(now));
    if (!fetch) return;
    window.on_asked(fetch->disk_blocks(), now);
    fetch->set_capped(window.is_capped());
    bulk_turn_at_ = now;
    *send(*lane, now).message.mutable_fetch() = std::move(*fetch);
  }
}

}  // namespace ferry::migration
