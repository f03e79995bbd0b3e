#include "core/forecast/move.h"

#include "base/check.h"

namespace ferry::forecast {
namespace {

using migration::PageSet;

constexpr uint64_t kMostCoarsePages = 4096;
constexpr char kDestination[] = "destination";
// This long after a heal, both sides have reacted to it, so the move's clock may skip ahead again.
constexpr Duration kTimeToSettle = 4 * migration::Settings().silence_limit;

// The redial times of src/io/net/lane_dialer.cc.
constexpr Duration kHandshakeTime = 2ms;
constexpr Duration kSynInterval = 150ms;

}  // namespace

Move::Records::Records(uint64_t pages, const Order& order) {
  wire::Orders::Migrate migrate;
  migrate.set_ticket(std::string(32, 't'));
  wire::MigrationSpec& spec = *migrate.mutable_spec();
  spec.set_id("m-0123456789abcdef01");  // names are as long as real ones, for hellos carry them
  spec.set_destination(kDestination);
  spec.set_mode(order.mode == api::hybrid ? wire::HYBRID : wire::POSTCOPY);
  spec.mutable_vm()->set_vm("vm-01234");
  spec.mutable_vm()->set_pages(pages);
  spec.mutable_vm()->set_vcpus(1);  // stall is a mean over vCPUs, so one stands for all
  migration::Source::offer(source, migrate);
  migration::Destination::prepare(destination, migrate, order.seed | 1,
                                  std::string(wire::kProofBytes, 's'));
}

Move::Move(const Order& order, const Figures& figures, Time now)
    : figures_(figures),
      mode_(order.mode),
      exact_(order.exact),
      pages_(order.exact ? order.pages : std::min(order.pages, kMostCoarsePages)),
      page_bytes_(static_cast<double>(order.pages * kPageBytes) / pages_),
      random_(order.seed),
      records_(pages_, order),
      image_(pages_),
      source_(records_.source, PageSet(pages_), image_, {}, now),
      destination_(records_.destination, PageSet(pages_), PageSet(pages_), 1, {}, now),
      path_(pages_),
      sides_now_(now),
      prepared_at_(now + figures.prepare_time(pages_ * page_bytes_)),
      awaited_page_(pages_),
      account_{.bytes = pages_ * page_bytes_} {}

void Move::release() {
  released_ = true;
  source_.allow_handover();
}

void Move::cut(Time now, Duration length) {
  set_sides_clock(now);
  path_.cut(now, now + length);
  block_guest();
}

double Move::bytes_arrived(Time now) const {
  const bool all_copied = stale_share_.has_value();
  return (all_copied ? pages_ : path_.swept_to(now)) * page_bytes_;
}

Time Move::advance(Time now) {
  set_sides_clock(now);
  if (now >= prepared_at_) {
    prepared_at_ = Time::max();
    destination_.on_prepared();
  }
  if (now >= stop_at_) stop_guest(now);
  connect(now);
  while (std::optional<Path::Arrival> arrival = path_.receive(now)) {
    arrival->from == wire::SOURCE ? deliver_to_destination(std::move(arrival->sent))
                                  : deliver_to_source(std::move(arrival->sent), now);
  }
  poll_source(now);
  poll_destination(now);
  if (!began_at_ && path_.is_flowing(now)) began_at_ = now;

  const Time next =
      std::min({prepared_at_, stop_at_, dials_.empty() ? Time::max() : dials_.begin()->first,
                path_.heals_at() > now ? path_.heals_at() : path_.next_arrival()});
  if (sides_deadline() == Time::max() || only_heartbeats_are_due(now)) return next;
  return std::min(next, sides_deadline() + skipped_);
}

bool Move::only_heartbeats_are_due(Time now) const {
  return !exact_ && now >= path_.heals_at() + kTimeToSettle && !paused_at_ && dials_.empty() &&
         (path_.carries_bulk() || !released_);
}

// The two sides' clock never passes their next deadline, so no timeout fires for time that was
// skipped.
void Move::set_sides_clock(Time now) {
  sides_now_ = std::max(sides_now_, std::min(now - skipped_, sides_deadline()));
  skipped_ = now - sides_now_;
}

void Move::connect(Time now) {
  while (!dials_.empty() && dials_.begin()->first <= now) {
    const migration::LaneId lane = dials_.extract(dials_.begin()).mapped();
    if (!destination_.is_current(lane)) continue;
    if (now >= path_.heals_at()) {
      destination_.on_lane_up(lane, sides_now_);
    } else {
      dials_.emplace(now + kSynInterval / 2 + Duration(random_()) % kSynInterval, lane);
    }
  }
}

void Move::deliver_to_source(migration::Send sent, Time now) {
  const bool is_hello = sent.message.has_hello();
  if (source_.ended()) {
    if (!is_hello) return;
    path_.send(wire::SOURCE, {sent.lane, migration::Source::source_gone("it has ended")}, now);
  } else if (is_hello) {
    FERRY_CHECK(
        source_.on_hello(HostId(kDestination), sent.lane.epoch, sent.message.hello(), sides_now_));
    poll_source(now);
  } else {
    source_.on_frame(sent.lane, {sent.lane.epoch, std::move(sent.message)}, sides_now_);
  }
}

void Move::deliver_to_destination(migration::Send sent) {
  if (destination_.ended()) return;
  const wire::Frame frame{sent.lane.epoch, std::move(sent.message)};
  if (const auto install = destination_.on_frame(sent.lane, frame, sides_now_)) {
    destination_.on_installed(*install, sides_now_);
  }
}

void Move::poll_source(Time now) {
  std::optional<migration::GuestRequest> request;
  for (migration::Effect& effect : source_.poll(sides_now_)) {
    if (auto* sent = std::get_if<migration::Send>(&effect)) {
      path_.send(wire::SOURCE, std::move(*sent), now);
    } else if (std::holds_alternative<migration::Fence>(effect)) {
      path_.drop_from(wire::SOURCE, now);
    } else if (const auto* asked = std::get_if<migration::AskGuest>(&effect)) {
      if (asked->request != migration::GuestRequest::kResume) request = asked->request;
    }
  }
  if (!request) return;
  if (request == migration::GuestRequest::kStop) begin_later_passes(now);
  if (request != migration::GuestRequest::kStop) source_.on_guest_answer({*request});
  if (now >= stop_at_) stop_guest(now);
  poll_source(now);
}

void Move::poll_destination(Time now) {
  std::optional<migration::GuestRequest> request;
  for (migration::Effect& effect : destination_.poll(sides_now_)) {
    if (auto* sent = std::get_if<migration::Send>(&effect)) {
      path_.send(wire::DESTINATION, std::move(*sent), now);
    } else if (const auto* dial = std::get_if<migration::Dial>(&effect)) {
      dials_.emplace(now + kHandshakeTime, dial->lane);
    } else if (std::holds_alternative<migration::Fence>(effect)) {
      path_.drop_from(wire::DESTINATION, now);
    } else if (const auto* asked = std::get_if<migration::AskGuest>(&effect)) {
      started_at_ = now;
      request = asked->request;
    } else if (const auto* map = std::get_if<migration::MapPages>(&effect)) {
      blocked_ &= std::ranges::none_of(map->pages, [&](const migration::PageRange& range) {
        return range.begin <= awaited_page_ && awaited_page_ < range.end;
      });
    } else if (const auto* note = std::get_if<migration::Note>(&effect)) {
      take_note(*note, now);
    } else if (std::holds_alternative<migration::ReleaseMemory>(effect)) {
      settle_account(now);
    } else if (const auto* end = std::get_if<migration::End>(&effect)) {
      FERRY_CHECK(end->outcome.result() == wire::Outcome::COMPLETED);
    }
  }
  if (!request) return;
  destination_.on_guest_answer({*request});
  poll_destination(now);
}

// The two sides simulate only the first pre-copy pass. The time of the later passes is calculated
// from the first one's speed, and simulated as a guest that takes that much longer to stop.
void Move::begin_later_passes(Time now) {
  stop_at_ = now;
  if (mode_ != api::hybrid || stale_share_) return;
  const Duration pass = now - began_at_.value_or(now);
  const auto [recopied, left] = figures_.later_passes(account_.bytes, pass);
  stale_share_ = left;
  stop_at_ += from_seconds(to_seconds(pass) * recopied);
  account_.bytes *= 1 + recopied + left;
}

void Move::stop_guest(Time now) {
  stop_at_ = Time::max();
  stopped_at_ = now;
  if (stale_share_) {
    const double stale_from = (1 - *stale_share_) * pages_;
    image_.mark_stale_from(static_cast<uint64_t>(stale_from));
    path_.begin_sweep(stale_from);
  }
  source_.on_guest_answer({migration::GuestRequest::kStop});
}

// A running guest soon touches a missing page. We pick the one that bulk transfer would bring last,
// and let the real Destination measure how long the guest waits for it.
void Move::block_guest() {
  const bool is_running = records_.destination.phase == migration::DestinationPhase::kStarted;
  if (!is_running || blocked_ || awaited_page_ == 0 || figures_.blocked_share(mode_) == 0) return;
  blocked_ = true;
  destination_.on_fault(PageIndex(--awaited_page_), sides_now_);
}

void Move::take_note(const migration::Note& note, Time now) {
  if (note.event == "paused") paused_at_ = now;
  if (note.event != "reconciled") return;
  paused_at_.reset();
  account_.resume_s.push_back(to_seconds(now - path_.heals_at()));
  account_.reconcile_bytes.push_back(std::stod(note.fields.front().json));
}

void Move::settle_account(Time now) {
  const double waited_s = destination_.report(sides_now_).stall_us() / 1e6;
  account_.split_s = to_seconds(now - *stopped_at_);
  account_.calm_stall_s =
      (to_seconds(now - started_at_) - waited_s) * figures_.blocked_share(mode_);
  account_.stall_s = to_seconds(started_at_ - *stopped_at_) + waited_s + account_.calm_stall_s;
}

}  // namespace ferry::forecast
