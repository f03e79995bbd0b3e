// The source's pre-copy: carrying out what Precopy decides, with the guest and with the digests.
#include "core/migration/source.h"

namespace ferry::migration {
namespace {

// Each pass costs the guest a fault for each of its busy pages.
constexpr Duration kBetweenHeldPasses = 2s;

}  // namespace

// The guest went on writing while there was no agent, which says nothing of its pace.
void Source::use_digests(std::span<uint64_t> words) {
  if (spec().mode() != wire::HYBRID || phase() != SourcePhase::kOffered) return;
  server_.keep_digests(words);
  if (record_.data_pages > 0) precopy_.on_hindered();
}

bool Source::precopy_is_over(Agreed& agreed, Time now) {
  using Pass = Precopy::Pass;
  // No stop could follow, and Precopy would only sync again and again.
  if (disks_ && agreed.ready && !disks_->allows_stop()) return false;
  const bool has_room =
      agreed.proceeding && destination_has_room_ && !has_outgrown_its_room(agreed);
  Pass pass = has_room ? Pass::kMayEndEarly : Pass::kUnderWay;
  if (agreed.ready) pass = Pass::kDone;
  if (agreed.waits_until) precopy_.on_hindered();
  precopy_.observe(
      {.now = now,
       .pages_per_s = bytes_per_s(now) / kPageBytes,
       .round_trip = patience().round_trip(),
       .pages_that_fit = may_send_residue(agreed) ? bytes_that_fit(now) / kPageBytes : 0,
       .is_idle = agreed.ready,
       .is_congested = is_congested(now),
       .pages_within_limit = saturated<uint64_t>(bytes_within_limit(agreed, now) / kPageBytes)});
  const bool is_held = told_to_wait_ || rests_after_a_miss(now) ||
                       (precedence(now) != wire::Orders::Migrate::GOES &&
                        !precopy_.rule().is_brief(precopy_.pages_left()));
  if (is_held && (!agreed.ready || now < passed_at_ + kBetweenHeldPasses)) pass = Pass::kUnderWay;
  using Step = Precopy::Step;
  const Step step = precopy_.next(pass, is_held);
  if (step == Step::kHandOver || step == Step::kWait) return step == Step::kHandOver;
  if (step == Step::kSync) {
    begin_sync();
  } else {
    agreed.ready = false;
    pacer_.forget_round();  // the link was idle, and not slow
    send(kUrgentLane, now).message.mutable_again();
  }
  if (step == Step::kAnotherPass) {
    meter_.on_another_pass();
    passed_at_ = now;
    note("another_pass", {{"passes", precopy_.passes()},
                          {"dirty_pages", precopy_.dirty_pages()},
                          {"awaits_path", precopy_.rule().pass_awaits_path()}});
  }
  return precopy_is_over(agreed, now);  // a sweep's next step need not wait for an answer
}

void Source::begin_sync() {
  using enum Precopy::Sync::Kind;
  const auto [kind, pages] = precopy_.sync();
  if (kind == kSample) return compare_for_sync();
  AskGuest track{.request = GuestRequest::kTrack, .below = kind == kFindWrites ? 0 : pages.end};
  if (kind == kSweep || kind == kPrepare) track.sweep_from = pages.begin;
  track.only_prepares = kind == kPrepare;
  emit(std::move(track));
}

void Source::compare_for_sync() {
  const auto [kind, pages] = precopy_.sync();
  compare(kind == Precopy::Sync::Kind::kSample ? server_.compare_sample()
                                               : server_.compare_dirty({pages}));
}

// Promise 2: until the last reading is in, the guest is asked for no sync and no stop. So nothing
// protects a page between its reading and the clearing of its dirty bit.
void Source::compare(PageServer::Comparison comparison) {
  comparing_ = {.readings_left = comparison.readings.size(),
                .pages = comparison.pages,
                .weight = comparison.weight};
  if (comparison.readings.empty()) return end_comparison();
  emit(ReadPages{std::move(comparison.readings), attempt_ != Attempt::kNone});
}

void Source::on_read(const Reading& reading) {
  FERRY_CHECK(comparing_.has_value());
  if (phase() != SourcePhase::kOffered) return;
  comparing_->unchanged += server_.clear_unchanged(reading);
  if (--comparing_->readings_left == 0) end_comparison();
}

void Source::end_comparison() {
  const Comparing done = *std::exchange(comparing_, std::nullopt);
  if (!precopy_.is_syncing()) return;
  precopy_.on_synced(
      {done.pages * done.weight, (done.pages - done.unchanged) * done.weight, done.weight});
}

}  // namespace ferry::migration
