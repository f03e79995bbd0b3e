#include "fleet/forecast/roll.h"

#include <numeric>

#include "base/units.h"
#include "fleet/planner/planner.h"
#include "fleet/planner/waves.h"

namespace ferry::forecast {
namespace {

using fleet::Index;
using fleet::kNone;
using fleet::Layout;
using HostStage = Layout::Host::Stage;
using FlowStage = Layout::Flow::Stage;

// docs/planning.md gives the source of each.
constexpr double kLinkEfficiency = 0.85;
constexpr double kPrepareSPerGib = 0.5;
constexpr double kResumeS = 1;
constexpr double kBlockedPercent = 25;

constexpr double kStepsInShortestMove = 20;
constexpr double kLongPauseS = 2;
constexpr double kLongestRollS = 366 * 24 * 3600;

struct Flight {
  Layout::Guest guest;
  Index id;
  Index destination;
  double bytes_left;
  double prepared_at;
  bool released;
  bool split = false;
  double cut_at = 0;
  double cut_until = 0;
};

struct Users {
  uint32_t out = 0;
  uint32_t in = 0;
};

class Roll {
 public:
  Roll(Layout cell, const Inventory& inventory, double share, std::mt19937_64& random)
      : cell_(std::move(cell)),
        inventory_(inventory),
        share_(share),
        random_(random),
        efficiency_(inventory.has_link_efficiency() ? inventory.link_efficiency()
                                                    : kLinkEfficiency),
        prepare_s_per_gib_(inventory.has_prepare_s_per_gib() ? inventory.prepare_s_per_gib()
                                                             : kPrepareSPerGib),
        resume_s_(inventory.has_resume_s() ? inventory.resume_s() : kResumeS),
        blocked_((inventory.has_blocked_percent() ? inventory.blocked_percent() : kBlockedPercent) /
                 100),
        ids_(cell_.guests.size()),
        images_(cell_.hosts.size()),
        back_at_(cell_.hosts.size()),
        rack_back_at_(cell_.racks.size()) {
    std::iota(ids_.begin(), ids_.end(), 0);
    tally_.moves.resize(ids_.size());
    tally_.stall_s.resize(ids_.size());
    for (const Layout::Guest& guest : cell_.guests) {
      ++images_[guest.host];
      const double move_s = bytes_of(guest) / bytes_per_s(inventory.host_link_mbit());
      step_s_ = std::clamp(move_s / kStepsInShortestMove, 0.01, step_s_);
    }
  }

  Tally run() && {
    for (; now_ < kLongestRollS; now_ += step_s_) {
      strike();
      turn_hosts();
      if (std::exchange(changed_, false)) plan();
      if (!changed_ && flights_.empty() && down_ == 0 && all_steady_ && !any_empty_waits_) break;
      move_pages();
    }
    tally_.seconds = now_;
    tally_.hosts_unpatched = std::ranges::count_if(
        cell_.hosts, [](const Layout::Host& host) { return host.stage != HostStage::kSettled; });
    return std::move(tally_);
  }

 private:
  static double bytes_of(const Layout::Guest& guest) { return guest.pages * double{kPageBytes}; }
  double bytes_per_s(double mbit) const { return mbit * 1e6 / 8 * efficiency_; }
  Index rack_of(Index host) const { return cell_.hosts[host].rack; }

  bool happens(double per_hour) {
    return per_hour > 0 && std::generate_canonical<double, 53>(random_) < per_hour * step_s_ / 3600;
  }

  void cut(Flight& flight, double until) {
    if (now_ >= flight.cut_until) flight.cut_at = now_;
    flight.cut_until = std::max(flight.cut_until, until + resume_s_);
  }

  void strike() {
    for (const Inventory::SwitchReboots& reboots : inventory_.switch_reboots()) {
      if (!happens(reboots.per_hour() * share_)) continue;
      const Index rack = random_() % cell_.racks.size();
      rack_back_at_[rack] = std::max(rack_back_at_[rack], now_ + reboots.for_s());
      uint32_t& frozen = tally_.frozen.emplace_back();
      for (Flight& flight : flights_) {
        if (rack_of(flight.guest.host) != rack && rack_of(flight.destination) != rack) continue;
        cut(flight, rack_back_at_[rack]);
        frozen += flight.split;
      }
    }
    for (Flight& flight : flights_) {
      if (!flight.split || !happens(inventory_.flap_percent_per_hour() / 100)) continue;
      cut(flight, now_ + inventory_.flap_s());
      ++tally_.flaps;
    }
  }

  void turn_hosts() {
    all_steady_ = true;
    any_empty_waits_ = false;
    for (Index index = 0; index < cell_.hosts.size(); ++index) {
      Layout::Host& host = cell_.hosts[index];
      const bool steady = now_ >= rack_back_at_[host.rack];
      changed_ |= std::exchange(host.steady, steady) != steady;
      all_steady_ &= steady;
      if (!steady) continue;
      if (host.stage == HostStage::kDown && now_ >= back_at_[index]) {
        host.stage = HostStage::kSettled;
        changed_ = host.open = true;
        --down_;
      } else if (host.stage == HostStage::kEmptying && images_[index] == 0) {
        any_empty_waits_ = true;
        if (!fleet::below(down_, cell_.jobs[0].max_hosts_down)) continue;
        host.stage = HostStage::kDown;
        back_at_[index] = now_ + inventory_.patch_s();
        tally_.peak_hosts_down = std::max(tally_.peak_hosts_down, ++down_);
        changed_ = true;
      }
    }
  }

  FlowStage stage_of(const Flight& flight) const {
    if (!flight.released) return FlowStage::kParked;
    const bool stalled = now_ < flight.cut_until && now_ >= flight.cut_at + kLongPauseS;
    return stalled ? FlowStage::kStalled : FlowStage::kRunning;
  }

  void plan() {
    cell_.flows.clear();
    for (const Flight& flight : flights_) {
      cell_.flows.push_back({flight.guest.host, flight.destination, 0, stage_of(flight)});
    }
    const fleet::Wave wave = fleet::plan_wave(cell_, 0);
    fleet::apply(wave, cell_);
    changed_ = !wave.begin.empty() || wave.give_back != kNone;

    const fleet::Moves moves = fleet::plan_moves(cell_);
    for (const Index index : moves.releases) flights_[index].released = true;
    for (const auto& [index, destination, parked] : moves.starts) {
      Layout::Guest& guest = cell_.guests[index];
      const double bytes = bytes_of(guest);
      flights_.push_back({guest, ids_[index], destination, bytes,
                          now_ + bytes / kGiB * prepare_s_per_gib_, !parked});
      cell_.hosts[destination].free_pages -= guest.pages;
      if (guest.label) cell_.hosts[destination].labels.push_back(guest.label);
      ++images_[destination];
      guest.job = ids_[index] = kNone;
    }
    std::erase(ids_, kNone);
    std::erase_if(cell_.guests, [](const Layout::Guest& guest) { return guest.job == kNone; });
  }

  void move_pages() {
    if (flights_.empty()) return;
    std::vector<Users> hosts(cell_.hosts.size()), racks(cell_.racks.size());
    std::vector<Flight*> moving;
    uint32_t split = 0;
    for (Index index = 0; index < flights_.size(); ++index) {
      Flight& flight = flights_[index];
      changed_ |= index >= cell_.flows.size() || cell_.flows[index].stage != stage_of(flight);
      const bool is_cut = now_ < flight.cut_until;
      flight.split |= flight.released && now_ >= flight.prepared_at && !is_cut;
      if (!flight.split) continue;
      ++split;
      tally_.split_s += step_s_;
      tally_.stall_s[flight.id] += is_cut ? step_s_ : step_s_ * blocked_;
      if (is_cut) continue;
      moving.push_back(&flight);
      ++hosts[flight.guest.host].out;
      ++hosts[flight.destination].in;
      if (rack_of(flight.guest.host) == rack_of(flight.destination)) continue;
      ++racks[rack_of(flight.guest.host)].out;
      ++racks[rack_of(flight.destination)].in;
    }
    tally_.peak_in_flight = std::max(tally_.peak_in_flight, split);

    for (Flight* flight : moving) {
      const Index from = rack_of(flight->guest.host), to = rack_of(flight->destination);
      double rate = bytes_per_s(inventory_.host_link_mbit()) /
                    std::max(hosts[flight->guest.host].out, hosts[flight->destination].in);
      if (from != to) {
        rate = std::min(rate, bytes_per_s(cell_.racks[from].uplink_mbit) /
                                  std::max(racks[from].out, racks[to].in));
      }
      flight->bytes_left -= rate * step_s_;
      if (flight->bytes_left <= 0) land(*flight);
    }
    changed_ |= std::erase_if(flights_, [](const Flight& f) { return f.bytes_left <= 0; }) > 0;
  }

  void land(const Flight& flight) {
    Layout::Host& source = cell_.hosts[flight.guest.host];
    source.free_pages += flight.guest.pages;
    std::erase(source.labels, flight.guest.label);
    --images_[flight.guest.host];
    ++tally_.moves[flight.id];
    tally_.bytes += bytes_of(flight.guest);
    tally_.cross_rack_moves += source.rack != rack_of(flight.destination);
    if (cell_.hosts[flight.destination].stage == HostStage::kSettled) return;
    cell_.guests.push_back(flight.guest);
    cell_.guests.back().host = flight.destination;
    ids_.push_back(flight.id);
  }

  Layout cell_;
  const Inventory& inventory_;
  const double share_;
  std::mt19937_64& random_;
  const double efficiency_;
  const double prepare_s_per_gib_;
  const double resume_s_;
  const double blocked_;
  double step_s_ = 2;

  double now_ = 0;
  std::vector<Index> ids_;  // of the guests in the layout
  std::vector<Flight> flights_;
  std::vector<uint32_t> images_;  // on each host
  std::vector<double> back_at_;
  std::vector<double> rack_back_at_;
  uint32_t down_ = 0;
  bool all_steady_ = true;
  bool any_empty_waits_ = false;
  bool changed_ = true;
  Tally tally_;
};

}  // namespace

Tally roll(Layout cell, const Inventory& inventory, double share, std::mt19937_64& random) {
  return Roll(std::move(cell), inventory, share, random).run();
}

}  // namespace ferry::forecast
