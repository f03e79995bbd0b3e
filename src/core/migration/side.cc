#include "core/migration/side.h"

#include <algorithm>

namespace ferry::migration {
namespace {

constexpr Duration kOverworkRetold = 2s;

}  // namespace

std::string printable(std::string_view text) {
  std::string kept(text.substr(0, kMaxReasonBytes));
  std::ranges::replace_if(kept, [](char c) { return c < ' ' || c > '~'; }, '?');
  return kept;
}

Side::Side(Record& record, wire::Role role, const Settings& settings, Time now)
    : record_(record),
      spec_(record.spec()),
      role_(role),
      settings_(settings),
      patience_(settings.silence_limit),
      paused_since_(now),
      polled_at_(now) {
  // If the last agent had a channel, its crash was a pause.
  count_pause();
}

void Side::count_pause() {
  if (!record_.established) return;
  record_.established = false;
  ++record_.pauses;
}

void Side::on_bytes(LaneId lane, Time now) {
  if (!is_current(lane) || !has_lane(lane.index)) return;
  lanes_[lane.index] = Lane{.heard_at = now, .sent_at = lanes_[lane.index]->sent_at};
}

void Side::on_lane_failed(LaneId lane, std::string_view reason, Time now) {
  if (is_current(lane)) close_channel(reason, now);
}

void Side::on_bad_frame(LaneId lane, std::string_view reason, Time now) {
  note("bad_frame", {{"reason", reason}});
  on_lane_failed(lane, reason, now);
}

void Side::on_overworked(Time now) {
  patience_.on_overworked(now);
  if (!record_.established || !has_lane(kUrgentLane)) return;
  if (now - told_of_overwork_at_ < kOverworkRetold) return;
  told_of_overwork_at_ = now;
  auto& heartbeat = *send(kUrgentLane, now).message.mutable_heartbeat();
  heartbeat.set_ration_bytes_per_s(ration(now));
  heartbeat.set_overworked(true);
}

void Side::release(HoldPoint point) { released_.set(static_cast<size_t>(point)); }

bool Side::passes(HoldPoint point) {
  const auto bit = static_cast<size_t>(point);
  if (!settings_.hold_points[bit] || released_[bit]) return true;
  if (!reached_[bit]) emit(Hold{point});
  reached_.set(bit);
  return false;
}

Effects Side::poll(Time now) {
  if (open_) watch_lanes(now);
  if (!ended_) advance(now);
  polled_at_ = now;
  return std::exchange(effects_, {});
}

// A bulk lane gets twice as long. It loses more packets on a full link, and no vCPU waits for it
// while the urgent lane works.
Duration Side::usual_limit(uint32_t lane) const {
  return settings_.silence_limit * (lane == kUrgentLane ? 1 : 2);
}

Time Side::silent_at(uint32_t lane) const {
  const Time heard_at = lanes_[lane]->heard_at;
  return heard_at + std::max(usual_limit(lane), patience_.silence_limit(heard_at));
}

Time Side::give_up_at(uint32_t lane) const {
  return std::max(silent_at(lane), lanes_[lane]->spared_until);
}

bool Side::misses_heartbeats(Time now) const {
  return has_lane(kUrgentLane) && now >= lanes_[kUrgentLane]->heard_at + usual_limit(kUrgentLane);
}

// We were not running ourselves, so the peer's frames may be waiting unread. An overdue lane gets
// that time only once, or a host that is always late would never leave a hung stream.
void Side::spare(uint32_t index, Time now) {
  Lane& lane = *lanes_[index];
  if (std::exchange(lane.was_overdue, now >= silent_at(index))) return;
  lane.spared_until = now + usual_limit(index) - settings_.silence_limit / 2;
}

void Side::watch_lanes(Time now) {
  const Duration heartbeat_interval = patience_.heartbeat_interval(polled_at_);
  const bool we_stalled = now - polled_at_ > 2 * heartbeat_interval;
  for (uint32_t index = 0; index < kMaxLanes; ++index) {
    std::optional<Lane>& lane = lanes_[index];
    if (!lane) continue;
    if (we_stalled) spare(index, now);
    if (now >= give_up_at(index)) return close_channel(kSilence, now);
    if (now - lane->sent_at >= heartbeat_interval) {
      send(index, now).message.mutable_heartbeat()->set_ration_bytes_per_s(ration(now));
    }
  }
}

Time Side::deadline() const {
  Time first = Time::max();
  if (!open_) return first;
  for (uint32_t index = 0; index < kMaxLanes; ++index) {
    if (!lanes_[index]) continue;
    first = std::min({first, give_up_at(index),
                      lanes_[index]->sent_at + patience_.heartbeat_interval(polled_at_)});
  }
  return first;
}

bool Side::admit_frame(LaneId lane, const wire::Frame& frame, Time now) {
  if (!is_current(lane)) {
    count_stale_frame(lane.epoch);
    return false;
  }
  if (frame.epoch != lane.epoch) {
    on_bad_frame(lane, "another epoch's frame", now);
    return false;
  }
  if (!has_lane(lane.index)) {
    on_bad_frame(lane, "a frame before the hello", now);
    return false;
  }
  Side::on_bytes(lane, now);
  if (frame.message.heartbeat().overworked()) patience_.on_peer_overworked(now);
  return true;
}

void Side::count_stale_frame(Epoch frame_epoch) {
  ++record_.stale_frames;
  note("stale_frame", {{"frame_epoch", frame_epoch}});
}

void Side::open_channel(Epoch next) {
  FERRY_CHECK(!open_ && next > epoch());
  record_.epoch = next.value;
  lanes_ = {};
  open_ = true;
}

void Side::attach_lane(uint32_t index, Time now) { lanes_.at(index) = Lane{now, now}; }

void Side::mark_established() {
  paused_since_.reset();
  record_.established = true;
}

void Side::close_channel(std::string_view reason, Time now) {
  if (!std::exchange(open_, false)) return;
  emit(Fence{epoch()});
  last_failure_ = reason;
  if (!paused_since_) {
    paused_since_ = now;
    count_pause();
    note("paused", {{"reason", reason}, {"committed", committed()}});
  }
  on_channel_closed(now);
}

void Side::retire_channel(Time now) {
  if (!std::exchange(open_, false)) return;
  emit(Fence{epoch(), role_ == wire::SOURCE});
  on_channel_closed(now);
}

void Side::set_path(transport::Path path, const std::string& forwarder) {
  if (path_ == path && forwarder_ == printable(forwarder)) return;
  path_ = path;
  forwarder_ = printable(forwarder);
  patience_.on_new_path();
  LogFields fields{{"network", path.fallback ? "fallback" : "main"},
                   {"small_segments", path.small_segments}};
  if (path.is_forwarded()) fields.emplace_back("forwarder", forwarder_);
  note("switched", std::move(fields));
}

bool Side::may_hand_over() const {
  return !path_.small_segments && !path_.is_forwarded() &&
         (!path_.fallback || spec_.start_over_fallback());
}

Send& Side::send(uint32_t lane, Time now) {
  FERRY_CHECK(has_lane(lane));
  lanes_[lane]->sent_at = now;
  Send& sent = std::get<Send>(effects_.emplace_back(Send{.lane = {epoch(), lane}}));
  sent.message.set_source_has_no_process(has_no_process_);
  return sent;
}

wire::Outcome Side::describe(wire::Outcome outcome, wire::Outcome::Result result,
                             const wire::Reason& reason, Time now) const {
  outcome.set_id(spec_.id());
  outcome.set_result(result);
  outcome.set_vm(spec_.vm().vm());
  outcome.set_generation(spec_.generation() + (role_ == wire::DESTINATION ? 1 : 0));
  *outcome.mutable_migration() = spec_;
  outcome.set_role(role_);
  wire::set_reason(outcome, reason);
  *outcome.mutable_last_report() = report(now);
  return outcome;
}

void Side::end(wire::Outcome outcome, wire::Outcome::Result result, const wire::Reason& reason,
               Time now) {
  outcome = describe(std::move(outcome), result, reason, now);
  outcome.mutable_last_report()->clear_orphaned();
  open_ = false;
  record_.established = false;
  ended_ = true;
  emit(End{std::move(outcome)});
}

wire::MigrationReport Side::report(Time now) const {
  wire::MigrationReport report;
  *report.mutable_spec() = spec_;
  report.set_role(role_);
  report.set_committed(committed());
  report.set_epoch(record_.epoch);
  report.set_data_pages(record_.data_pages);
  report.set_data_pages_arrived(record_.data_pages_arrived);
  report.set_congested(is_congested(now));
  report.set_fallback(path_.fallback);
  report.set_small_segments(path_.small_segments);
  report.set_forwarder(forwarder_);
  report.set_pauses(record_.pauses);
  report.set_stale_frames(record_.stale_frames);
  if (paused_since_) report.set_paused_for_ms(std::max<Duration>(now - *paused_since_, 1ms) / 1ms);
  return report;
}

}  // namespace ferry::migration
