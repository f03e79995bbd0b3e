#include "core/forecast/path.h"

#include <algorithm>

namespace ferry::forecast {
namespace {

constexpr Duration kOneWayDelay = 50us;
// After pre-copy the pacer knows the link, but the stale copies must first be found.
constexpr Duration kDirtySyncTime = 30ms;

}  // namespace

void Path::send(wire::Role from, migration::Send sent, Time now) {
  const wire::Pages& answer = sent.message.pages();
  if (sent.lane.index == migration::kUrgentLane || answer.zeros().empty()) {
    messages_.push_back({now + kOneWayDelay, {from, std::move(sent)}});
    return;
  }
  if (!std::exchange(sweeping_, true)) {
    position_at_ =
        std::max(now, heals_at_) + (std::exchange(after_precopy_, false) ? kDirtySyncTime : ramp_);
  }
  const uint64_t end = migration::decode_ranges(answer.zeros(), pages_).value().back().end;
  bulk_.push_back({end, std::move(sent)});
}

void Path::drop_from(wire::Role from, Time now) {
  std::erase_if(messages_, [&](const Message& message) { return message.arrival.from == from; });
  if (from != wire::SOURCE) return;
  // Keep the sweep's position: real frames are small, so nearly all the pages before it had
  // arrived.
  note_position(now);
  bulk_.clear();
  sweeping_ = false;
}

Time Path::next_message() const {
  return messages_.empty() ? Time::max() : std::max(messages_.front().due, heals_at_);
}

Time Path::next_bulk() const {
  if (bulk_.empty()) return Time::max();
  const double pages_left = static_cast<double>(bulk_.front().last_page_end) - position_;
  if (pages_left <= 0) return position_at_;
  return pages_per_s_ > 0 ? position_at_ + from_seconds(pages_left / pages_per_s_) : Time::max();
}

Time Path::next_arrival() const { return std::min(next_message(), next_bulk()); }

std::optional<Path::Arrival> Path::receive(Time now) {
  std::optional<Arrival> arrival;
  if (next_message() <= now) {
    arrival = std::move(messages_.front().arrival);
    messages_.pop_front();
  } else if (next_bulk() <= now) {
    arrival = {wire::SOURCE, std::move(bulk_.front().sent)};
    bulk_.pop_front();
  }
  return arrival;
}

void Path::cut(Time now, Time until) {
  note_position(now);
  heals_at_ = std::max(heals_at_, until);
  position_at_ = std::max(position_at_, heals_at_);
}

void Path::set_speed(double pages_per_s, Duration ramp, Time now) {
  // A sweep that is given its first speed is charged the time that the pacer takes to find it.
  if (sweeping_ && pages_per_s_ == 0) position_at_ = std::max(position_at_, now + ramp);
  ramp_ = ramp;
  note_position(now);
  pages_per_s_ = pages_per_s;
}

double Path::swept_to(Time now) const {
  if (!sweeping_ || now <= position_at_) return position_;
  return std::min<double>(pages_, position_ + pages_per_s_ * to_seconds(now - position_at_));
}

void Path::begin_sweep(double page) {
  position_ = page;
  after_precopy_ = true;
  sweeping_ = false;
}

void Path::note_position(Time now) {
  position_ = swept_to(now);
  position_at_ = std::max(position_at_, now);
}

}  // namespace ferry::forecast
