// The source's local disks: carrying out what DiskSender decides, on the migration's channel.
#include "core/migration/source.h"

namespace ferry::migration {
namespace {

// Each round costs QEMU a dozen commands, one of which stalls it for up to a few milliseconds.
constexpr Duration kRestOfARealVm = 100ms;

}  // namespace

void Source::on_disk_job(DiskJob job, Time /*now*/) {
  job.failure = printable(job.failure);
  if (disks_) disks_->on_job(std::move(job));
}

Result<> Source::on_disk_fetch(uint32_t lane, const wire::Fetch& fetch, Time now) {
  if (!disks_ || lane == kUrgentLane) return fail("a fetch of disks out of turn");
  if (held_[1].size() >= kMostHeld) return fail("too many fetches at once");
  return disks_->on_fetch(lane, fetch, now);
}

Time Source::disks_due_at() const {
  const bool waits = attempt_ == Attempt::kSendingResidue || attempt_ == Attempt::kProving;
  if (!disks_ || disks_->is_whole() || !waits || path_proof_.is_awaited() ||
      spec().max_lost_ms() == 0) {
    return Time::max();
  }
  return stop_began_at_ + spec().max_lost_ms() * 1ms;
}

// After the commit no round begins, but fetches that the last one left over are still answered.
void Source::copy_disks(Time now) {
  if (!disks_) return;
  const auto* agreed = std::get_if<Agreed>(&channel_);
  const bool sends_pages = agreed != nullptr && agreed->proceeding && !agreed->ready;
  // A short round should fit into a stop with time to spare.
  DiskSender::Conditions conditions{.may_begin = allowed_ && !told_to_wait_,
                                    .may_go_on = !committed() && lanes_are_up() && may_hand_over(),
                                    .is_hindered = is_congested(now) || sends_pages,
                                    .longest_short_round = patience().proof_limit(now) * 3 / 5,
                                    .may_slow_writes = spec().may_slow_writes()};
  if (spec().has_disks()) {
    conditions.rest = kRestOfARealVm;
    conditions.lists_as_it_stops = true;
  }
  DiskSender::Work work = disks_->poll(conditions, now);
  for (DiskJob& job : work.jobs) emit(std::move(job));
  if (work.round_to_announce) {
    if (!sends_pages) pacer_.forget_round();  // the link was idle, and not slow
    wire::LaneMessage& message = send(kUrgentLane, now).message;
    message.set_disk_round(*work.round_to_announce);
    message.set_rounds_are_short(work.calls_for_guest);
  }
  for (DiskSender::Answer& answer : work.answers) {
    if (!std::exchange(pacing_, true)) pacer_.start(now);
    held_[1].push_back({.lane = answer.lane,
                        .asked_at = answer.asked_at,
                        .pages = std::move(answer.pages),
                        .blocks = std::move(answer.blocks)});
  }
  if (!disks_->failure().empty()) abort(disks_->failure());
}

}  // namespace ferry::migration
