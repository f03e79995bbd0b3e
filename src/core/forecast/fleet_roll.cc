#include "core/forecast/fleet_roll.h"

#include <atomic>
#include <mutex>
#include <thread>

#include "core/forecast/budget_shares.h"

namespace ferry::forecast {
namespace {

// A controller settles a cell's claims this often on average, for each cell of the fleet.
constexpr Duration kClaimIntervalPerCell = 50ms;
// While no cell is refused, a step may last for this share of a move, so that more cells work in
// it.
constexpr double kLongestStepInMoves = 0.04;
// With shares, a step lasts up to this many harmless delays. A host waits for about half of one
// step before its first move, and only if its cell has none of the places.
constexpr int kLongestStepInDelays = 4;
// The canary's cell runs for this long at a time, until the others can begin beside it.
constexpr Duration kStepOfATrial = 10min;

struct Part {
  const CellLayout& layout;
  std::unique_ptr<CellRoll> roll;  // null until it has begun
  Duration began{};

  bool has_ended() const { return roll && roll->has_ended(); }
  Duration ended() const { return began + roll->tally().length; }
};

Changes delayed(const Changes& changes, Duration delay) {
  Changes later;
  for (const auto& [time, change] : changes) later[time + delay] = change;
  return later;
}

// How many rounds of patches and soaks follow the canary's, until so many other cells have been
// lent a place (fleet/jobs/places.h).
int rounds_to_open(size_t cells, uint32_t canary_hosts) {
  if (cells < canary_hosts) return 0;
  int rounds = 0;
  for (size_t proven = 1; 2 * proven - 1 < cells; proven *= 3) ++rounds;
  return rounds;
}

void in_parallel(const std::vector<Part*>& parts, const std::function<void(Part&)>& task) {
  static const size_t kCores = std::thread::hardware_concurrency();
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t index = next++; index < parts.size(); index = next++) task(*parts[index]);
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(parts.size(), kCores)) threads.emplace_back(work);
  work();
}

class FleetRoll {
 public:
  FleetRoll(const std::vector<CellLayout>& cells, const Inventory& inventory,
            const Figures& figures, uint64_t seed, const std::function<void(double)>& on_share_done)
      : inventory_(inventory),
        figures_(figures),
        seed_(seed),
        on_share_done_(on_share_done),
        keeps_in_step_(std::ranges::any_of(cells, &CellLayout::shares_a_budget)),
        random_(seed) {
    double bytes = 0;
    for (const CellLayout& cell : cells) {
      parts_.push_back({cell});
      racks_ += cell.racks.size();
      for (const CellLayout::Guest& guest : cell.guests) {
        guests_ += guest.is_in_job;
        if (guest.is_in_job) bytes += guest.spec.pages() * kPageBytes;
      }
    }
    move_s_ = bytes / std::max(guests_, 1.0) / figures.bytes_per_s(inventory.host_link_mbit());
    const auto is_large = [&](const CellLayout& cell) {
      return runs_side_by_side(cell, inventory);
    };
    if (std::ranges::none_of(cells, is_large)) {
      step_ = step_without_refusals();
      return;
    }
    shares_.emplace();
    for (const CellLayout& cell : cells) {
      for (const CellLayout::Guest& guest : cell.guests) {
        shares_->add_guest(fleet::treatment_of(inventory.rules(), guest.spec));
      }
    }
  }

  std::vector<Tally> run() {
    while (!std::ranges::all_of(parts_, &Part::has_ended)) {
      const bool is_on_trial = begin_those_due();
      std::vector<Part*> running;
      for (Part& part : parts_) {
        if (part.roll && !part.has_ended()) running.push_back(&part);
      }
      if (keeps_in_step_) {
        step(running);
      } else {
        in_parallel(running, [is_on_trial](Part& part) {
          part.roll->run_until(is_on_trial ? part.roll->next_event() + kStepOfATrial
                                           : Duration::max());
        });
      }
    }
    std::vector<Tally> tallies;
    for (const Part& part : parts_) {
      Tally& tally = tallies.emplace_back(part.roll->tally());
      tally.length = part.ended();
      tally.in_flight = delayed(tally.in_flight, part.began);
      tally.hosts_down = delayed(tally.hosts_down, part.began);
    }
    return tallies;
  }

 private:
  // Cells try the canary in turn until it has passed in one. Returns whether one is trying it.
  bool begin_those_due() {
    bool on_trial = inventory_.canary_hosts() > 0 && inventory_.evacuate().empty();
    Duration earliest{};
    Duration round{};
    size_t borrowers = 0;
    for (size_t index = 0; index < parts_.size(); ++index) {
      Part& part = parts_[index];
      const auto after = part.layout.after_cell;
      borrowers += !on_trial && !after && part.layout.job.request().hosts_size() > 0;
      if (!part.roll) {
        if (after && !parts_[*after].has_ended()) continue;
        begin(index,
              after ? std::max(earliest, parts_[*after].ended())
                    : earliest + rounds_to_open(borrowers, inventory_.canary_hosts()) * round,
              on_trial);
      }
      if (!on_trial) continue;
      const std::optional<double> passed_s = part.roll->tally().canary_passed_s;
      if (!passed_s && !part.has_ended()) return true;
      on_trial = !passed_s;
      round = from_seconds(passed_s.value_or(0));
      earliest = passed_s ? part.began + round : part.ended();
    }
    return false;
  }

  void begin(size_t index, Duration time, bool has_canary) {
    CellLayout cell = parts_[index].layout;
    cell.has_canary = has_canary;
    cell.begins_at = time;
    const double share = cell.racks.size() / racks_;
    parts_[index].began = time;
    parts_[index].roll =
        CellRoll::begin(std::move(cell), inventory_, figures_, share, seed_ + index, [this] {
          const std::lock_guard lock(mutex_);
          on_share_done_(std::min(++moved_ / guests_, 1.0));
        });
  }

  // Brings every cell to one time, just after the next event, and gives out places in the budgets.
  void step(std::vector<Part*> running) {
    const auto next_event = [](const Part* part) { return part->began + part->roll->next_event(); };
    const Duration length = std::max<Duration>(kClaimIntervalPerCell * std::ssize(parts_), step_);
    // A cell that has only just begun may be behind the others.
    const Duration until = reached_ =
        std::max(reached_, next_event(std::ranges::min(running, {}, next_event)) + length);
    const auto advance = [&](Part& part) { part.roll->run_until(until - part.began); };
    std::vector<Part*> busy;
    for (Part* part : running) {
      next_event(part) <= until ? busy.push_back(part) : advance(*part);
    }
    in_parallel(busy, advance);

    std::erase_if(running, [](const Part* part) { return part->has_ended(); });
    std::ranges::shuffle(running, random_);
    step_ = shares_ ? deal_shares(running) : settle_claims(running);
  }

  // These two return how long the next step may be.
  Duration deal_shares(const std::vector<Part*>& running) {
    std::vector<BudgetShares::Use> uses;
    size_t moves = 0;
    for (const Part* part : running) {
      BudgetShares::Use& use = uses.emplace_back();
      use.cell = static_cast<size_t>(part - parts_.data());
      const api::BudgetPlaces held = part->roll->held_places();
      for (const auto& [group, places] : held.places()) use.moving[group] = places;
      use.awaited = part->roll->take_awaited_places();
      moves += part->roll->moves_in_flight();
      for (const auto& [group, guests] : use.awaited) moves += guests;
    }
    for (const BudgetShares::Share& share : shares_->deal(uses)) {
      parts_[share.cell].roll->set_share(share.group, share.places);
    }
    if (running.size() < 2) return Duration();
    return std::min<Duration>(shares_->slack(move_s_, moves) / 2,
                              kLongestStepInDelays * harmless_delay(inventory_));
  }

  Duration settle_claims(const std::vector<Part*>& running) const {
    bool is_any_refused = false;
    for (const Part* claimant : running) {
      is_any_refused |=
          !claimant->roll->claim_places([&] { return held_by_others(running, claimant); });
    }
    return is_any_refused ? Duration() : step_without_refusals();
  }

  Duration step_without_refusals() const {
    return std::min(from_seconds(kLongestStepInMoves * move_s_), harmless_delay(inventory_));
  }

  static api::BudgetPlaces held_by_others(const std::vector<Part*>& running, const Part* claimant) {
    api::BudgetPlaces sum;
    for (const Part* other : running) {
      if (other == claimant) continue;
      const api::BudgetPlaces held = other->roll->held_places();
      for (const auto& [group, places] : held.places()) (*sum.mutable_places())[group] += places;
    }
    return sum;
  }

  const Inventory& inventory_;
  const Figures& figures_;
  const uint64_t seed_;
  const std::function<void(double)>& on_share_done_;
  // Cells that share no budget can't affect each other once they have begun.
  const bool keeps_in_step_;
  std::mt19937_64 random_;
  std::vector<Part> parts_;
  std::optional<BudgetShares> shares_;  // none if each leader claims its places
  double move_s_ = 0;                   // on average
  Duration step_{};
  Duration reached_{};
  double racks_ = 0;
  double guests_ = 0;
  std::mutex mutex_;
  double moved_ = 0;
};

}  // namespace

std::vector<Tally> roll_fleet(const std::vector<CellLayout>& cells, const Inventory& inventory,
                              const Figures& figures, uint64_t seed,
                              const std::function<void(double)>& on_share_done) {
  return FleetRoll(cells, inventory, figures, seed, on_share_done).run();
}

}  // namespace ferry::forecast
