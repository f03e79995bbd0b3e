// Rivals race for each name in several cells, under fake time. Messages and writes are delayed or
// lost, leaders change, and clocks are misread. Only NameClaims and the pauses are the real code.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "base/scheduler.h"
#include "core/requests/name_claims.h"

namespace ferry::requests {
namespace {

constexpr size_t kCells = 4;
constexpr size_t kNames = 2000;
constexpr Duration kBetweenNames = 500ms;
constexpr uint64_t kSeeds = 3;

enum class Flaw { kNone, kContestSparesClaim, kSearchSparesClaim, kAdmitsAnyUnclaimed };

struct Conditions {
  bool has_faults = false;
  uint64_t reserving_percent = 0;  // of the requests; the others claim
  Flaw flaw = Flaw::kNone;
};

class Race {
 public:
  Race(Conditions conditions, uint64_t seed) : conditions_(conditions), random_(seed) {
    for (Cell& cell : cells_) elect(cell);
    for (size_t number = 0; number < kNames; ++number) {
      const Duration start = kBetweenNames * static_cast<int64_t>(number + 1);
      for (size_t cell = 0; cell < kCells; ++cell) {
        time_.after(start + up_to(20ms), [this, number, cell] { send(number, cell); });
      }
      if (!conditions.has_faults) continue;
      time_.after(start + up_to(100ms), [this] { elect(cells_[random_() % kCells]); });
    }
    while (time_.next_at() != Time::max()) time_.run_next();
  }

  // How many names so many cells have stored.
  size_t names_in(size_t fewest_cells) const {
    std::map<std::string, size_t> cells;
    for (const Cell& cell : cells_) {
      for (const std::string& name : cell.stored) ++cells[name];
    }
    const auto counts = [&](const auto& entry) { return entry.second >= fewest_cells; };
    return static_cast<size_t>(std::ranges::count_if(cells, counts));
  }

 private:
  struct Cell {
    std::optional<NameClaims> claims;
    Time elected_at;
    std::set<std::string> unstored, stored;

    bool has(const std::string& name) const {
      return unstored.contains(name) || stored.contains(name);
    }
  };
  struct Request {
    std::string name;
    size_t cell;
    Time seems_sent_at;
    bool reserves;
    NameClaims::Ticket ticket = 0;
    int failures = 0;
    size_t awaited = 0;
    bool is_taken = false;
  };
  using RequestPtr = std::shared_ptr<Request>;

  Duration up_to(Duration most) {
    return Duration(1 + static_cast<int64_t>(random_() % static_cast<uint64_t>(most.count())));
  }

  // For a message or a write.
  void deliver(Scheduler::Task task) {
    const uint64_t luck = conditions_.has_faults ? random_() % 100 : 100;
    if (luck > 0) time_.after(up_to(luck < 10 ? 300ms : 3ms), std::move(task));
  }

  // The cell's fence keeps out the writes of earlier terms.
  void elect(Cell& cell) {
    cell.claims.emplace(random_(), time_.now());
    cell.elected_at = time_.now();
    cell.unstored.clear();
  }

  void send(size_t number, size_t cell) {
    const Duration error = conditions_.has_faults ? up_to(kLargestClockError) : Duration();
    const auto request =
        std::make_shared<Request>(Request{std::to_string(number), cell, time_.now() + error,
                                          random_() % 100 < conditions_.reserving_percent});
    if (!request->reserves) return claim(request);
    // No reservation is released, so only the first of these goes on.
    deliver([this, request] {
      if (reserved_.insert(request->name).second) ask_others(request);
    });
  }

  void claim(const RequestPtr& request) {
    deliver([this, request] {
      const auto ticket = cells_[request->cell].claims->claim(request->name, time_.now());
      request->ticket = ticket.value_or(0);
      deliver([this, request] { request->ticket != 0 ? ask_others(request) : try_again(request); });
    });
  }

  void try_again(const RequestPtr& request) {
    const auto pause = pause_before_next_claim(++request->failures);
    if (pause) time_.after(*pause / 2 + up_to(*pause), [this, request] { claim(request); });
  }

  void ask_others(const RequestPtr& request) {
    request->awaited = kCells - 1;
    for (size_t other = 0; other < kCells; ++other) {
      if (other != request->cell) deliver([this, request, other] { ask(cells_[other], request); });
    }
  }

  void ask(Cell& cell, const RequestPtr& request) {
    const Flaw sparing = request->reserves ? Flaw::kSearchSparesClaim : Flaw::kContestSparesClaim;
    const std::string name = conditions_.flaw == sparing ? "another" : request->name;
    request->reserves ? cell.claims->handle_search(name, time_.now())
                      : cell.claims->handle_contest(name, time_.now());
    request->is_taken |= cell.has(request->name);
    deliver([this, request] {
      if (--request->awaited > 0 || request->is_taken) return;
      deliver([this, request] { create(cells_[request->cell], request); });
    });
  }

  void create(Cell& cell, const RequestPtr& request) {
    if (request->seems_sent_at < cell.elected_at) return;  // see fleet/jobs/fence.h
    if (!request->reserves && !cell.claims->holds(request->name, request->ticket)) {
      return deliver([this, request] { try_again(request); });
    }
    if (request->reserves && conditions_.flaw != Flaw::kAdmitsAnyUnclaimed &&
        !cell.claims->admits_unclaimed(request->seems_sent_at)) {
      return;
    }
    cell.unstored.insert(request->name);
    deliver([&cell, request, term = cell.elected_at] {
      if (cell.elected_at == term) cell.stored.insert(request->name);
    });
  }

  const Conditions conditions_;
  std::mt19937_64 random_;
  Scheduler time_;
  std::array<Cell, kCells> cells_;
  std::set<std::string> reserved_;
};

TEST(NameRaces, GiveEveryNameOnceIfNothingFails) {
  const Race race(Conditions(), 0);
  EXPECT_EQ(race.names_in(1), kNames);
  EXPECT_EQ(race.names_in(2), 0u);
}

TEST(NameRaces, GiveNoNameTwiceWhateverFails) {
  for (const uint64_t reserving_percent : {0u, 30u, 70u}) {
    for (uint64_t seed = 0; seed < kSeeds; ++seed) {
      const Race race({.has_faults = true, .reserving_percent = reserving_percent}, seed);
      EXPECT_GT(race.names_in(1), kNames / 4) << reserving_percent << " " << seed;
      EXPECT_EQ(race.names_in(2), 0u) << reserving_percent << " " << seed;
    }
  }
}

TEST(NameRaces, ShowEachFlawInTheRules) {
  for (const Flaw flaw :
       {Flaw::kContestSparesClaim, Flaw::kSearchSparesClaim, Flaw::kAdmitsAnyUnclaimed}) {
    size_t twice = 0;
    for (uint64_t seed = 0; seed < kSeeds; ++seed) {
      twice += Race({.has_faults = true, .reserving_percent = 30, .flaw = flaw}, seed).names_in(2);
    }
    EXPECT_GT(twice, 0u) << static_cast<int>(flaw);
  }
}

}  // namespace
}  // namespace ferry::requests
