#include "forecast/roll.h"

#include <numeric>

#include "base/scheduler.h"
#include "fleet/planner/planner.h"
#include "fleet/planner/waves.h"
#include "forecast/move.h"
#include "forecast/traffic.h"

namespace ferry::forecast {
namespace {

using fleet::Index;
using fleet::kNone;
using fleet::Layout;
using HostStage = Layout::Host::Stage;
using FlowStage = Layout::Flow::Stage;

// As a leader behaves: see fleet/dispatch.cc.
constexpr Duration kReactionTime = 20ms;
constexpr Duration kLongPause = 2s;

constexpr Duration kAimInterval = 50ms;
constexpr Duration kLongestRoll = 366 * 24h;

struct Flight {
  Layout::Guest guest;
  Index guest_id;
  Index destination;
  std::unique_ptr<Move> move;
  bool released = false;
  bool flowing = false;  // as the Traffic has it
  double mbit = 0;
  std::optional<Time> paused_at;
  Time alarm_at = Time::max();
};

class Roll {
 public:
  Roll(Layout cell, const Inventory& inventory, const Figures& figures, double share, uint64_t seed)
      : cell_(std::move(cell)),
        inventory_(inventory),
        figures_(figures),
        weather_(seed),
        random_(weather_()),
        traffic_(cell_),
        guest_ids_(cell_.guests.size()),
        images_(cell_.hosts.size()),
        patched_at_(cell_.hosts.size()),
        rack_back_at_(cell_.racks.size()) {
    std::iota(guest_ids_.begin(), guest_ids_.end(), 0);
    tally_.moves = tally_.stall_s = tally_.calm_stall_s = std::vector<double>(guest_ids_.size());
    for (const Layout::Guest& guest : cell_.guests) {
      ++images_[guest.host];
      guests_bytes_ += guest.pages * kPageBytes;
    }
    for (const auto& reboots : inventory.switch_reboots()) expect_reboot(reboots, share);
    for (const auto& fault : inventory.aimed_faults()) aim(fault);
  }

  Tally run() && {
    replan();
    scheduler_.after(kLongestRoll, [] {});
    while (!is_over() && scheduler_.elapsed() < kLongestRoll) scheduler_.run_next();
    tally_.seconds = to_seconds(scheduler_.elapsed());
    tally_.hosts_unpatched = std::ranges::count_if(
        cell_.hosts, [](const Layout::Host& host) { return host.stage != HostStage::kSettled; });
    return std::move(tally_);
  }

 private:
  Time now() const { return scheduler_.now(); }
  Index rack_of(Index host) const { return cell_.hosts[host].rack; }
  bool is_over() const { return !plan_due_ && flights_.empty() && down_ == 0 && !waits_for_rack_; }

  // Faults.

  void at_random(double per_hour, std::mt19937_64& random, Scheduler::Task task) {
    if (per_hour <= 0) return;
    const double wait_s = std::exponential_distribution(per_hour / 3600)(random);
    if (wait_s < to_seconds(kLongestRoll)) scheduler_.after(from_seconds(wait_s), std::move(task));
  }

  void expect_reboot(const Inventory::SwitchReboots& reboots, double share) {
    at_random(reboots.per_hour() * share, weather_, [this, &reboots, share] {
      reboot_switch(weather_() % cell_.racks.size(), from_seconds(reboots.for_s()));
      expect_reboot(reboots, share);
    });
  }

  void expect_flap(Index id) {
    at_random(inventory_.flap_percent_per_hour() / 100, random_, [this, id] {
      if (!flights_.contains(id)) return;
      ++tally_.flaps;
      cut(id, from_seconds(inventory_.flap_s()));
      // The next waits for this one's end, so that any stream gets through in the end.
      scheduler_.after(from_seconds(inventory_.flap_s()), [this, id] { expect_flap(id); });
    });
  }

  void aim(const Inventory::AimedFault& fault) {
    double arrived = landed_bytes_;
    std::vector<Index> targets;
    for (const auto& [id, flight] : flights_) {
      arrived += flight.move->bytes_arrived(now());
      if (flight.flowing) targets.push_back(id);
    }
    if (targets.empty() || arrived < guests_bytes_ * fault.progress_percent() / 100) {
      return scheduler_.after(kAimInterval, [this, &fault] { aim(fault); });
    }
    const Index id = targets[random_() % targets.size()];
    const Duration length = from_seconds(fault.for_s());
    fault.whole_rack() ? reboot_switch(rack_of(flights_.at(id).guest.host), length)
                       : cut(id, length);
  }

  void reboot_switch(Index rack, Duration length) {
    rack_back_at_[rack] = std::max(rack_back_at_[rack], now() + length);
    uint32_t& frozen = tally_.frozen.emplace_back();
    for (auto& [id, flight] : flights_) {
      if (rack_of(flight.guest.host) != rack && rack_of(flight.destination) != rack) continue;
      frozen += flight.move->is_split();
      cut(id, length);
    }
    replan();
    scheduler_.after(length, [this] { replan(); });
  }

  void cut(Index id, Duration length) {
    flights_.at(id).move->cut(now(), length);
    wake(id, now());
  }

  // The leader.

  void replan() {
    if (!std::exchange(plan_due_, true)) scheduler_.after(kReactionTime, [this] { plan(); });
  }

  void plan() {
    plan_due_ = false;
    turn_hosts();
    cell_.flows.clear();
    std::vector<Index> ids;
    for (const auto& [id, flight] : flights_) {
      cell_.flows.push_back({flight.guest.host, flight.destination, 0, stage_of(flight)});
      ids.push_back(id);
    }
    if (cell_.jobs[0].rolling) {
      const fleet::Wave wave = fleet::plan_wave(cell_, 0);
      fleet::apply(wave, cell_);
      if (!wave.begin.empty() || wave.give_back != kNone) replan();
    }
    const fleet::Moves moves = fleet::plan_moves(cell_);
    for (const Index index : moves.releases) release(ids[index]);
    for (const fleet::Moves::Start& planned : moves.starts) start(planned);
    std::erase(guest_ids_, kNone);
    std::erase_if(cell_.guests, [](const Layout::Guest& guest) { return guest.job == kNone; });
  }

  void turn_hosts() {
    waits_for_rack_ = false;
    bool all_settled = true;
    for (Index index = 0; index < cell_.hosts.size(); ++index) {
      Layout::Host& host = cell_.hosts[index];
      host.steady = now() >= rack_back_at_[host.rack];
      if (host.steady) turn_host(index);
      waits_for_rack_ |= !host.steady;
      all_settled &= host.stage == HostStage::kSettled;
    }
    waits_for_rack_ &= !all_settled;
  }

  void turn_host(Index index) {
    Layout::Host& host = cell_.hosts[index];
    if (host.stage == HostStage::kDown && now() >= patched_at_[index]) {
      host.stage = HostStage::kSettled;
      host.open = true;
      --down_;
      replan();  // another may have waited for its place
    }
    if (host.stage != HostStage::kEmptying || images_[index] > 0) return;
    if (!cell_.jobs[0].rolling) {
      host.stage = HostStage::kSettled;
    } else if (fleet::below(down_, cell_.jobs[0].max_hosts_down)) {
      host.stage = HostStage::kDown;
      patched_at_[index] = now() + from_seconds(inventory_.patch_s());
      tally_.peak_hosts_down = std::max(tally_.peak_hosts_down, ++down_);
      scheduler_.after(patched_at_[index] - now(), [this] { replan(); });
    }
  }

  FlowStage stage_of(const Flight& flight) const {
    const bool heard =
        cell_.hosts[flight.guest.host].steady && cell_.hosts[flight.destination].steady;
    if (!heard) return FlowStage::kStalled;
    if (!flight.released) return FlowStage::kParked;
    const bool stalled = flight.paused_at && now() >= *flight.paused_at + kLongPause;
    return stalled ? FlowStage::kStalled : FlowStage::kRunning;
  }

  // The migrations.

  void start(const fleet::Moves::Start& planned) {
    Layout::Guest& guest = cell_.guests[planned.guest];
    const Move::Order order{guest.pages, inventory_.mode(), inventory_.exact(), random_()};
    const Index id = next_flight_++;
    flights_[id] = {guest, std::exchange(guest_ids_[planned.guest], kNone), planned.destination,
                    std::make_unique<Move>(order, figures_, now())};
    Layout::Host& destination = cell_.hosts[planned.destination];
    destination.free_pages -= guest.pages;
    if (guest.label) destination.labels.push_back(guest.label);
    ++images_[planned.destination];
    guest.job = kNone;
    planned.parked ? wake(id, now()) : release(id);
  }

  void release(Index id) {
    Flight& flight = flights_.at(id);
    flight.released = true;
    flight.move->release();
    expect_flap(id);
    wake(id, now());
  }

  void wake(Index id, Time at) {
    Time& alarm_at = flights_.at(id).alarm_at;
    if (at >= alarm_at) return;
    alarm_at = at;
    scheduler_.after(at - now(), [this, id] { advance(id); });
  }

  void advance(Index id) {
    const auto found = flights_.find(id);
    if (found == flights_.end() || found->second.alarm_at > now()) return;
    Flight& flight = found->second;
    flight.alarm_at = Time::max();
    wake(id, flight.move->advance(now()));

    if (flight.flowing != flight.move->is_flowing(now())) {
      flight.flowing = !flight.flowing;
      traffic_.add(flight.guest.host, flight.destination, flight.flowing ? 1 : -1);
      share_links();
    }
    if (std::exchange(flight.paused_at, flight.move->paused_at()) != flight.move->paused_at()) {
      scheduler_.after(flight.paused_at ? kLongPause : 0s, [this] { replan(); });
    }
    if (!flight.move->ended()) return;
    land(flight);
    flights_.erase(found);
    replan();
  }

  void share_links() {
    uint32_t in_flight = 0;
    for (auto& [id, flight] : flights_) {
      in_flight += flight.move->has_begun();
      if (!flight.flowing) continue;
      const double mbit = traffic_.mbit(flight.guest.host, flight.destination);
      if (std::exchange(flight.mbit, mbit) == mbit) continue;
      flight.move->set_speed(figures_.bytes_per_s(mbit), now());
      wake(id, now());
    }
    tally_.peak_in_flight = std::max(tally_.peak_in_flight, in_flight);
  }

  void land(const Flight& flight) {
    const Move::Account& account = flight.move->account();
    ++tally_.moves[flight.guest_id];
    tally_.stall_s[flight.guest_id] += account.stall_s;
    tally_.calm_stall_s[flight.guest_id] += account.calm_stall_s;
    tally_.split_s.push_back(account.split_s);
    std::ranges::copy(account.resume_s, std::back_inserter(tally_.resume_s));
    std::ranges::copy(account.reconcile_bytes, std::back_inserter(tally_.reconcile_bytes));
    tally_.bytes += account.bytes;
    tally_.cross_rack_moves += rack_of(flight.guest.host) != rack_of(flight.destination);
    landed_bytes_ += flight.guest.pages * kPageBytes;

    Layout::Host& source = cell_.hosts[flight.guest.host];
    source.free_pages += flight.guest.pages;
    std::erase(source.labels, flight.guest.label);
    --images_[flight.guest.host];
    if (cell_.hosts[flight.destination].stage == HostStage::kSettled) return;
    cell_.guests.push_back(flight.guest);
    cell_.guests.back().host = flight.destination;
    guest_ids_.push_back(flight.guest_id);
  }

  Layout cell_;
  const Inventory& inventory_;
  const Figures& figures_;
  std::mt19937_64 weather_;  // only for reboots, so that every variant of a job meets the same
  std::mt19937_64 random_;
  Scheduler scheduler_;
  Traffic traffic_;

  std::vector<Index> guest_ids_;     // of the guests in the layout
  std::map<Index, Flight> flights_;  // oldest first
  Index next_flight_ = 0;
  std::vector<uint32_t> images_;  // on each host
  std::vector<Time> patched_at_;
  std::vector<Time> rack_back_at_;
  double guests_bytes_ = 0;
  double landed_bytes_ = 0;
  uint32_t down_ = 0;
  bool waits_for_rack_ = false;
  bool plan_due_ = false;
  Tally tally_;
};

}  // namespace

Tally roll(Layout cell, const Inventory& inventory, const Figures& figures, double share,
           uint64_t seed) {
  return Roll(std::move(cell), inventory, figures, share, seed).run();
}

}  // namespace ferry::forecast
