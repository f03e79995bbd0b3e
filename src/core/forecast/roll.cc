#include "core/forecast/roll.h"

#include <cmath>

#include "base/scheduler.h"
#include "core/forecast/hosts.h"
#include "core/forecast/move.h"
#include "wire/disks.h"

namespace ferry::forecast {
namespace {

using Index = size_t;

// The leader is polled this often even if nothing happens, so that its timers fire.
constexpr Duration kIdleInterval = 30s;
// A pause is reported once it has lasted long enough to matter to the planner.
constexpr Duration kLongPause = 2s;
constexpr int kSlotsForEachWave = 10;
constexpr size_t kHostsWorthAThread = 100;
constexpr Duration kAimInterval = 50ms;
constexpr Duration kLongestRoll = 366 * 24h;

// One direction of a host's link or a rack's uplink. Its streams get equal shares.
struct Link {
  double mbit = 0;
  int streams = 0;
};

struct Flight {
  Index guest;
  std::string source_rack;
  std::string destination_rack;
  std::vector<Link*> links;
  double most_mbit;
  Move move;
  bool released = false;
  bool flowing = false;  // whether its links count it
  double mbit = 0;
  std::optional<Time> paused_at;
  Time alarm_at = Time::max();
};

uint64_t count_places(const api::BudgetPlaces& held) {
  uint64_t count = 0;
  for (const auto& [group, places] : held.places()) count += places;
  return count;
}

class Roll : public CellRoll {
 public:
  Roll(CellLayout cell, const Inventory& inventory, const Figures& figures, double share,
       uint64_t seed, std::function<void()> on_moved)
      : cell_(std::move(cell)),
        inventory_(inventory),
        figures_(figures),
        on_moved_(std::move(on_moved)),
        reboot_draws_(seed),
        random_(reboot_draws_()),
        hosts_(cell_, inventory.rules(),
               {std::bind_front(&Roll::start, this), std::bind_front(&Roll::release, this),
                std::bind_front(&Roll::abort, this), std::bind_front(&Roll::patch, this)},
               seed, now()) {
    for (const CellLayout::Guest& guest : cell_.guests) {
      if (guest.is_in_job) guests_bytes_ += guest.spec.pages() * kPageBytes;
    }
    for (const auto& reboots : inventory.switch_reboots()) expect_reboot(reboots, share);
    for (const auto& fault : inventory.aimed_faults()) aim(fault);
    if (const Duration window = from_seconds(inventory.window_hours() * 3600); window > 0s) {
      scheduler_.after(std::max<Duration>(window - 1s, 0s), [this] { hosts_.lift_window(now()); });
    }
    call_leader(now());
  }

  void run_until(Duration time) override {
    // This brings the clock to that time, even if nothing else happens then.
    if (time < kLongestRoll) scheduler_.after(time - scheduler_.elapsed(), [] {});
    while (!has_ended_ && next_event() <= time) {
      scheduler_.run_next();
      if (hosts_.canary_has_passed() && !tally_.canary_passed_s) {
        tally_.canary_passed_s = to_seconds(scheduler_.elapsed());
      }
      if (hosts_.job_has_ended() || scheduler_.elapsed() >= kLongestRoll) end();
    }
  }

  Duration next_event() const override {
    return scheduler_.elapsed() + (scheduler_.next_at() - now());
  }
  bool has_ended() const override { return has_ended_; }
  const Tally& tally() const override { return tally_; }

  api::BudgetPlaces held_places() override { return hosts_.leader().held_budgets(); }

  bool claim_places(const std::function<api::BudgetPlaces()>& held_elsewhere) override {
    const uint64_t before = count_places(held_places());
    const api::BudgetPlaces claim = hosts_.leader().claim_budgets();
    if (claim.places().empty()) return true;
    api::BudgetPlaces elsewhere = held_elsewhere();
    elsewhere.set_claim(claim.claim());
    hosts_.leader().settle_budgets(elsewhere);
    const bool got_any = count_places(held_places()) > before;
    if (got_any) call_leader(now());
    return got_any;
  }

  fleet::Places take_awaited_places() override {
    note_awaited_places();
    return std::exchange(awaited_places_, {});
  }

  void set_share(const std::string& group, uint32_t places) override {
    if (hosts_.leader().set_budget_share(group, places)) call_leader(now());
  }

  size_t moves_in_flight() const override { return flights_.size(); }

 private:
  struct GuestAccount {
    double moves = 0;
    double stall_s = 0;
    double calm_stall_s = 0;
  };

  Time now() const { return scheduler_.now(); }

  void end() {
    has_ended_ = true;
    tally_.length = scheduler_.elapsed();
    const api::Job::Hosts hosts = hosts_.job().hosts();
    tally_.hosts_unpatched = hosts.total() - hosts.done();
    for (Index index = 0; index < cell_.guests.size(); ++index) {
      if (!cell_.guests[index].is_in_job) continue;
      tally_.moves.push_back(accounts_[index].moves);
      tally_.stall_s.push_back(accounts_[index].stall_s);
      tally_.calm_stall_s.push_back(accounts_[index].calm_stall_s);
    }
  }

  // Faults.

  void at_random(double per_hour, std::mt19937_64& random, Scheduler::Task task) {
    if (per_hour <= 0) return;
    const double wait_s = std::exponential_distribution(per_hour / 3600)(random);
    if (wait_s < to_seconds(kLongestRoll)) scheduler_.after(from_seconds(wait_s), std::move(task));
  }

  void expect_reboot(const Inventory::SwitchReboots& reboots, double share) {
    at_random(reboots.per_hour() * share, reboot_draws_, [this, &reboots, share] {
      const auto rack = std::next(cell_.racks.begin(), reboot_draws_() % cell_.racks.size());
      reboot_switch(*rack, from_seconds(reboots.for_s()));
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
      arrived += flight.move.bytes_arrived(now());
      if (flight.flowing) targets.push_back(id);
    }
    if (targets.empty() || arrived < guests_bytes_ * fault.progress_percent() / 100) {
      return scheduler_.after(kAimInterval, [this, &fault] { aim(fault); });
    }
    const Index id = targets[random_() % targets.size()];
    const Duration length = from_seconds(fault.for_s());
    fault.whole_rack() ? reboot_switch(flights_.at(id).source_rack, length) : cut(id, length);
  }

  void reboot_switch(const std::string& rack, Duration length) {
    rack_back_at_[rack] = std::max(rack_back_at_[rack], now() + length);
    uint32_t& frozen = tally_.frozen.emplace_back();
    for (auto& [id, flight] : flights_) {
      if (flight.source_rack != rack && flight.destination_rack != rack) continue;
      frozen += flight.move.is_split();
      cut(id, length);
    }
    follow_switch(rack);
    scheduler_.after(length, [this, rack] { follow_switch(rack); });
  }

  void follow_switch(const std::string& rack) {
    hosts_.set_connected(rack, now() >= rack_back_at_[rack], now());
    call_for_wave();
  }

  void cut(Index id, Duration length) {
    flights_.at(id).move.cut(now(), length);
    wake(id, now());
  }

  // The leader.

  // A plan that may take new hosts lays out every guest of the cell, and so costs four of the
  // others. It follows a change to a host, or any change while no move is under way. Otherwise it
  // is rare.
  void choose_scope() {
    const bool has_news = hosts_.leader().next_plan_at() != Time::max();
    const bool plans_waves = (has_news && flights_.empty()) || now() >= wave_due_at_;
    hosts_.leader().set_plans_waves(plans_waves);
    const bool is_too_soon = has_news && now() < hosts_.leader().next_plan_at();
    if (plans_waves && !is_too_soon) wave_due_at_ = now() + kSlotsForEachWave * slot_;
  }

  // In cells that keep in step, calls that can wait come at the same moments, and run side by side.
  Time start_of_slot(Time time) const {
    if (!keeps_to_slots_) return time;
    return time - (cell_.begins_at + scheduler_.elapsed() + (time - now())) % slot_;
  }

  // Only a plan that takes new hosts sees a canary's guests wait, and a shorter one may follow it.
  void note_awaited_places() {
    for (const auto& [group, guests] : hosts_.leader().awaited_places()) {
      awaited_places_[group] = std::max(awaited_places_[group], guests);
    }
  }

  void call_for_wave() {
    wave_due_at_ = now();
    call_leader(now());
  }

  // Planning takes most of a forecast's time, and the leader plans again after each of its own
  // orders, usually in vain. While moves are under way that can wait for the next slot, since the
  // next move to end brings a plan anyway.
  void call_leader(Time at) {
    if (at >= leader_due_at_) return;
    leader_due_at_ = at;
    scheduler_.after(at - now(), [this] {
      if (leader_due_at_ > now()) return;
      leader_due_at_ = Time::max();
      choose_scope();
      Time wanted = hosts_.exchange(now());
      if (cell_.shares_a_budget) note_awaited_places();
      wanted = std::max(wanted, flights_.empty() ? now() : start_of_slot(now() + slot_));
      call_leader(std::min(wanted, start_of_slot(now() + idle_interval_)));
    });
  }

  void patch(const std::string& host) {
    ++tally_.hosts_down[scheduler_.elapsed()];
    wave_due_at_ = now();
    scheduler_.after(from_seconds(inventory_.patch_s()), [this, host] {
      --tally_.hosts_down[scheduler_.elapsed()];
      hosts_.reboot(host);
      call_for_wave();
    });
  }

  // The migrations.

  void start(Index guest, const wire::MigrationSpec& spec) {
    const wire::Report& source = cell_.hosts.at(spec.source());
    const wire::Report& destination = cell_.hosts.at(spec.destination());
    const auto link = [this](const std::string& name, double mbit) {
      return &links_.try_emplace(name, Link{mbit}).first->second;
    };
    std::vector links{link("from host " + source.host(), source.link_mbit()),
                      link("to host " + destination.host(), destination.link_mbit())};
    if (source.rack() != destination.rack()) {
      links.push_back(link("from rack " + source.rack(), source.rack_uplink_mbit()));
      links.push_back(link("to rack " + destination.rack(), destination.rack_uplink_mbit()));
    }
    // A cap counts page bytes.
    const double most_mbit =
        spec.bandwidth_mbit() > 0 ? spec.bandwidth_mbit() / figures_.link_efficiency : HUGE_VAL;
    const Move move(spec.vm().pages() * kPageBytes,
                    spec.mode() == wire::HYBRID ? api::hybrid : api::postcopy,
                    spec.whole_handover_ms() * 1ms, figures_, now(),
                    static_cast<double>(wire::data_blocks_of(wire::disks_of(spec)) * kPageBytes));
    const Index id = flight_of_[guest] = next_flight_++;
    flights_.emplace(id, Flight{guest, source.rack(), destination.rack(), links, most_mbit, move});
    wake(id, now());
  }

  void release(Index guest) {
    const Index id = flight_of_.at(guest);
    flights_.at(id).released = true;
    flights_.at(id).move.release();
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
                         {flight.move.is_split(),
                          static_cast<uint64_t>(flight.move.bytes_arrived(now()) / kPageBytes),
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
    wake(id, flight.move.advance(now()));

    if (flight.flowing != flight.move.is_flowing(now())) {
      flight.flowing = !flight.flowing;
      for (Link* link : flight.links) link->streams += flight.flowing ? 1 : -1;
      share_links();
    }
    if (std::exchange(flight.paused_at, flight.move.paused_at(now())) !=
        flight.move.paused_at(now())) {
      scheduler_.after(flight.paused_at ? kLongPause : 0s, [this, id] { report_progress(id); });
    }
    if (!flight.move.ended()) return;
    land(flight);
    flights_.erase(found);
    call_leader(now());
  }

  void share_links() {
    int in_flight = 0;
    for (auto& [id, flight] : flights_) {
      in_flight += flight.move.has_begun() && !flight.move.ended();
      if (!flight.flowing) continue;
      double mbit = flight.most_mbit;
      for (const Link* link : flight.links) mbit = std::min(mbit, link->mbit / link->streams);
      if (std::exchange(flight.mbit, mbit) == mbit) continue;
      flight.move.set_speed(figures_.bytes_per_s(mbit), now());
      wake(id, now());
    }
    tally_.in_flight[scheduler_.elapsed()] += in_flight - std::exchange(in_flight_, in_flight);
  }

  void land(const Flight& flight) {
    const Move::Account& account = flight.move.account();
    GuestAccount& guest = accounts_[flight.guest];
    if (++guest.moves == 1) on_moved_();
    guest.stall_s += account.stall_s;
    guest.calm_stall_s += account.calm_stall_s;
    tally_.split_s.push_back(account.split_s);
    tally_.pauses += account.pauses;
    tally_.whole_moves += account.was_whole;
    tally_.bytes += account.bytes;
    tally_.cross_rack_moves += flight.source_rack != flight.destination_rack;
    landed_bytes_ += cell_.guests[flight.guest].spec.pages() * kPageBytes;
    flight_of_.erase(flight.guest);
    hosts_.end_move(flight.guest, wire::Outcome::COMPLETED);
  }

  const CellLayout cell_;  // as it was at the start
  const Inventory& inventory_;
  const Figures& figures_;
  const std::function<void()> on_moved_;
  const Duration slot_ = harmless_delay(inventory_);
  const bool keeps_to_slots_ = runs_side_by_side(cell_, inventory_);
  const Duration idle_interval_ = std::max(kIdleInterval, keeps_to_slots_ ? 2 * slot_ : 0s);
  // Draws only switch reboots, so that every variant of a job meets the same ones.
  std::mt19937_64 reboot_draws_;
  std::mt19937_64 random_;
  Scheduler scheduler_;
  std::map<std::string, Link> links_;
  Hosts hosts_;

  Time leader_due_at_ = Time::max();
  Time wave_due_at_;
  fleet::Places awaited_places_;
  std::map<Index, Flight> flights_;   // oldest first
  std::map<Index, Index> flight_of_;  // for each guest that has one
  Index next_flight_ = 0;
  std::map<Index, GuestAccount> accounts_;
  std::map<std::string, Time> rack_back_at_;
  double guests_bytes_ = 0;
  double landed_bytes_ = 0;
  int in_flight_ = 0;
  Tally tally_;
  bool has_ended_ = false;
};

}  // namespace

Duration harmless_delay(const Inventory& inventory) {
  return inventory.evacuate().empty() ? from_seconds(inventory.patch_s() / 100) : 0s;
}

bool runs_side_by_side(const CellLayout& cell, const Inventory& inventory) {
  return harmless_delay(inventory) > 0s && cell.shares_a_budget &&
         cell.hosts.size() >= kHostsWorthAThread;
}

std::unique_ptr<CellRoll> CellRoll::begin(CellLayout cell, const Inventory& inventory,
                                          const Figures& figures, double share, uint64_t seed,
                                          std::function<void()> on_moved) {
  return std::make_unique<Roll>(std::move(cell), inventory, figures, share, seed,
                                std::move(on_moved));
}

}  // namespace ferry::forecast
