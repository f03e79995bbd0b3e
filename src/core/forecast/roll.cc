#include "core/forecast/roll.h"

#include "base/scheduler.h"
#include "core/forecast/hosts.h"
#include "core/forecast/move.h"
#include "core/forecast/traffic.h"

namespace ferry::forecast {
namespace {

using fleet::Index;
using fleet::Layout;

// The leader is polled this often even if nothing happens, so that its timers fire.
constexpr Duration kIdleInterval = 30s;
// A pause is reported once it has lasted long enough to matter to the planner.
constexpr Duration kLongPause = 2s;
constexpr Duration kAimInterval = 50ms;
constexpr Duration kLongestRoll = 366 * 24h;

struct Flight {
  Index guest;
  Index source;
  Index destination;
  std::unique_ptr<Move> move;
  bool released = false;
  bool flowing = false;  // whether traffic_ counts it
  double mbit = 0;
  std::optional<Time> paused_at;
  Time alarm_at = Time::max();
};

class Roll {
 public:
  Roll(CellLayout cell, const Inventory& inventory, const Figures& figures, double share,
       uint64_t seed)
      : cell_(std::move(cell)),
        inventory_(inventory),
        figures_(figures),
        reboot_draws_(seed),
        random_(reboot_draws_()),
        traffic_(cell_),
        hosts_(cell_, inventory,
               {std::bind_front(&Roll::start, this), std::bind_front(&Roll::release, this),
                std::bind_front(&Roll::abort, this), std::bind_front(&Roll::patch, this)},
               seed, now()),
        rack_back_at_(cell_.racks.size()) {
    for (const Layout::Guest& guest : cell_.guests) {
      if (is_in_job(guest)) guests_bytes_ += guest.pages * kPageBytes;
    }
    for (const auto& reboots : inventory.switch_reboots()) expect_reboot(reboots, share);
    for (const auto& fault : inventory.aimed_faults()) aim(fault);
  }

  Tally run() && {
    call_leader(now());
    while (!hosts_.job_has_ended() && scheduler_.elapsed() < kLongestRoll) {
      scheduler_.run_next();
      if (hosts_.canary_has_passed() && !tally_.canary_passed_s) {
        tally_.canary_passed_s = to_seconds(scheduler_.elapsed());
      }
    }
    tally_.seconds = to_seconds(scheduler_.elapsed());
    const api::Job::Hosts hosts = hosts_.job().hosts();
    tally_.hosts_unpatched = hosts.total() - hosts.done();
    for (Index index = 0; index < cell_.guests.size(); ++index) {
      if (!is_in_job(cell_.guests[index])) continue;
      tally_.moves.push_back(accounts_[index].moves);
      tally_.stall_s.push_back(accounts_[index].stall_s);
      tally_.calm_stall_s.push_back(accounts_[index].calm_stall_s);
    }
    return std::move(tally_);
  }

 private:
  struct GuestAccount {
    double moves = 0;
    double stall_s = 0;
    double calm_stall_s = 0;
  };

  Time now() const { return scheduler_.now(); }
  Index rack_of(Index host) const { return cell_.hosts[host].rack; }
  bool is_in_job(const Layout::Guest& guest) const { return cell_.hosts[guest.host].job == 0; }

  const api::Rules::Policy& policy_of(Index guest) const {
    const auto found = cell_.policies.find(guest);
    return found == cell_.policies.end() ? api::Rules::Policy::default_instance() : found->second;
  }

  // Faults.

  void at_random(double per_hour, std::mt19937_64& random, Scheduler::Task task) {
    if (per_hour <= 0) return;
    const double wait_s = std::exponential_distribution(per_hour / 3600)(random);
    if (wait_s < to_seconds(kLongestRoll)) scheduler_.after(from_seconds(wait_s), std::move(task));
  }

  void expect_reboot(const Inventory::SwitchReboots& reboots, double share) {
    at_random(reboots.per_hour() * share, reboot_draws_, [this, &reboots, share] {
      reboot_switch(reboot_draws_() % cell_.racks.size(), from_seconds(reboots.for_s()));
      expect_reboot(reboots, share);
    });
  }

  void expect_flap(Index id) {
    at_random(inventory_.flap_percent_per_hour() / 100, random_, [this, id] {
      if (!flights_.contains(id)) return;
      ++tally_.flaps;
      cut(id, from_seconds(inventory_.flap_s()));
      // Draw the next flap only after this one has ended, so that every stream gets through.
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
    fault.whole_rack() ? reboot_switch(rack_of(flights_.at(id).source), length) : cut(id, length);
  }

  void reboot_switch(Index rack, Duration length) {
    rack_back_at_[rack] = std::max(rack_back_at_[rack], now() + length);
    uint32_t& frozen = tally_.frozen.emplace_back();
    for (auto& [id, flight] : flights_) {
      if (rack_of(flight.source) != rack && rack_of(flight.destination) != rack) continue;
      frozen += flight.move->is_split();
      cut(id, length);
    }
    follow_switch(rack);
    scheduler_.after(length, [this, rack] { follow_switch(rack); });
  }

  void follow_switch(Index rack) {
    for (Index host = 0; host < cell_.hosts.size(); ++host) {
      if (rack_of(host) == rack) hosts_.set_connected(host, now() >= rack_back_at_[rack], now());
    }
    call_leader(now());
  }

  void cut(Index id, Duration length) {
    flights_.at(id).move->cut(now(), length);
    wake(id, now());
  }

  // The leader.

  void call_leader(Time at) {
    if (at >= leader_due_at_) return;
    leader_due_at_ = at;
    scheduler_.after(at - now(), [this] {
      if (leader_due_at_ > now()) return;
      leader_due_at_ = Time::max();
      call_leader(std::clamp(hosts_.exchange(now()), now(), now() + kIdleInterval));
    });
  }

  void patch(Index host) {
    tally_.peak_hosts_down = std::max(tally_.peak_hosts_down, ++down_);
    scheduler_.after(from_seconds(inventory_.patch_s()), [this, host] {
      --down_;
      hosts_.reboot(host);
      call_leader(now());
    });
  }

  // The migrations.

  void start(Index guest, Index source, Index destination) {
    const api::Rules::Policy& policy = policy_of(guest);
    const Move::Order order{cell_.guests[guest].pages,
                            policy.has_mode() ? policy.mode() : inventory_.mode(),
                            inventory_.exact(), random_()};
    const Index id = flight_of_[guest] = next_flight_++;
    flights_[id] = {guest, source, destination, std::make_unique<Move>(order, figures_, now())};
    wake(id, now());
  }

  void release(Index guest) {
    const Index id = flight_of_.at(guest);
    flights_.at(id).released = true;
    flights_.at(id).move->release();
    expect_flap(id);
    wake(id, now());
  }

  // Once a move has been released it counts as committed, so it can't be aborted.
  void abort(Index guest) {
    if (const auto id = flight_of_.find(guest); id != flight_of_.end()) {
      if (flights_.at(id->second).released) return;
      flights_.erase(id->second);
      flight_of_.erase(id);
    }
    hosts_.end_move(guest, wire::Outcome::ABORTED);
  }

  void report_progress(Index id) {
    const auto found = flights_.find(id);
    if (found == flights_.end()) return;
    const Flight& flight = found->second;
    hosts_.note_progress(flight.guest,
                         {flight.move->is_split(),
                          static_cast<uint64_t>(flight.move->bytes_arrived(now()) / kPageBytes),
                          flight.paused_at ? now() - *flight.paused_at : 0s});
    call_leader(now());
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
      traffic_.add(flight.source, flight.destination, flight.flowing ? 1 : -1);
      share_links();
    }
    if (std::exchange(flight.paused_at, flight.move->paused_at()) != flight.move->paused_at()) {
      scheduler_.after(flight.paused_at ? kLongPause : 0s, [this, id] { report_progress(id); });
    }
    if (!flight.move->ended()) return;
    land(flight);
    flights_.erase(found);
    call_leader(now());
  }

  void share_links() {
    uint32_t in_flight = 0;
    for (auto& [id, flight] : flights_) {
      in_flight += flight.move->has_begun();
      if (!flight.flowing) continue;
      double mbit = traffic_.mbit(flight.source, flight.destination);
      if (const uint32_t cap = policy_of(flight.guest).bandwidth_mbit()) {
        mbit = std::min(mbit, cap / figures_.link_efficiency);  // a cap counts page bytes
      }
      if (std::exchange(flight.mbit, mbit) == mbit) continue;
      flight.move->set_speed(figures_.bytes_per_s(mbit), now());
      wake(id, now());
    }
    tally_.peak_in_flight = std::max(tally_.peak_in_flight, in_flight);
  }

  void land(const Flight& flight) {
    const Move::Account& account = flight.move->account();
    GuestAccount& guest = accounts_[flight.guest];
    ++guest.moves;
    guest.stall_s += account.stall_s;
    guest.calm_stall_s += account.calm_stall_s;
    tally_.split_s.push_back(account.split_s);
    std::ranges::copy(account.resume_s, std::back_inserter(tally_.resume_s));
    std::ranges::copy(account.reconcile_bytes, std::back_inserter(tally_.reconcile_bytes));
    tally_.bytes += account.bytes;
    tally_.cross_rack_moves += rack_of(flight.source) != rack_of(flight.destination);
    landed_bytes_ += cell_.guests[flight.guest].pages * kPageBytes;
    flight_of_.erase(flight.guest);
    hosts_.end_move(flight.guest, wire::Outcome::COMPLETED);
  }

  const CellLayout cell_;  // as it was at the start
  const Inventory& inventory_;
  const Figures& figures_;
  // Draws only switch reboots, so that every variant of a job meets the same ones.
  std::mt19937_64 reboot_draws_;
  std::mt19937_64 random_;
  Scheduler scheduler_;
  Traffic traffic_;
  Hosts hosts_;

  Time leader_due_at_ = Time::max();
  std::map<Index, Flight> flights_;   // oldest first
  std::map<Index, Index> flight_of_;  // for each guest that has one
  Index next_flight_ = 0;
  std::map<Index, GuestAccount> accounts_;
  std::vector<Time> rack_back_at_;
  double guests_bytes_ = 0;
  double landed_bytes_ = 0;
  uint32_t down_ = 0;
  Tally tally_;
};

}  // namespace

Tally roll(CellLayout cell, const Inventory& inventory, const Figures& figures, double share,
           uint64_t seed) {
  return Roll(std::move(cell), inventory, figures, share, seed).run();
}

}  // namespace ferry::forecast
