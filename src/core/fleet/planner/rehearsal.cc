#include "core/fleet/planner/rehearsal.h"

#include <numeric>
#include <ranges>
#include <utility>

#include "core/fleet/planner/make_room.h"
#include "core/fleet/planner/packing.h"
#include "core/fleet/planner/spread.h"
#include "core/fleet/planner/trial.h"
#include "core/fleet/planner/waves.h"

namespace ferry::fleet {
namespace {

using Stage = Layout::Host::Stage;

// If a canary's usual guests leave no way on, so many of the smallest are each tried alone.
constexpr size_t kLoneGuestsTried = 6;

class Rehearser {
 public:
  // With `lone_guest`, a canary gets only the guest of that rank by size.
  Rehearser(Layout layout, Index job, std::vector<Layout::Guest> bystanders,
            std::optional<size_t> lone_guest)
      : layout_(std::move(layout)),
        job_(job),
        bystanders_(std::move(bystanders)),
        original_bystander_(bystanders_.size()),
        lone_guest_(lone_guest) {
    Layout::Job& rules = layout_.jobs[job];
    rules = {.max_hosts_down = rules.max_hosts_down,
             .max_hosts_down_per_rack = rules.max_hosts_down_per_rack,
             .fill = true,
             .rolling = rules.rolling,
             .urgent = rules.urgent};
    layout_.max_in_flight = 0;
    layout_.stragglers.clear();
    for (Layout::Host& host : layout_.hosts) {
      if (host.job != job) host.untried_kind = 0;
      host.is_canary = layout_.stays_untried(host) || (host.is_canary && host.untried_kind);
    }
    for (const Layout::Flow& flow : std::exchange(layout_.flows, {})) {
      std::erase(layout_.hosts[flow.source].labels, flow.label);
    }
    std::iota(original_bystander_.begin(), original_bystander_.end(), layout_.guests.size());
    for (Index index = 0; index < layout_.guests.size(); ++index) {
      const Layout::Guest& guest = layout_.guests[index];
      if (guest.job == job) original_.push_back(index);
      if (guest.job != job && layout_.is_due(guest)) others_.push_back(guest);
    }
    for (Layout::Guest& guest : others_) guest.movable = false;
    std::erase_if(layout_.guests, [&](const Layout::Guest& guest) { return guest.job != job; });
    for (std::vector<Layout::Guest>* guests : {&layout_.guests, &bystanders_}) {
      for (Layout::Guest& guest : *guests) {
        guest.movable = true;
        guest.under_notice = false;
        guest.barred.clear();
        guest.budgets.clear();  // budgets change only how long the job takes
      }
    }
  }

  Rehearsal run() && {
    const bool is_rolling = layout_.jobs[job_].rolling;
    const bool has_hosts = std::ranges::count(layout_.hosts, job_, &Layout::Host::job) > 0;
    // The bound only guards against hosts being given back and begun again for ever.
    for (size_t rounds_left = 6 * layout_.hosts.size() + 4;; --rounds_left) {
      bool stuck = false;
      const bool turned = is_rolling && turn_hosts(stuck);
      Moves moves = plan();
      bool lacks_room = is_rolling ? stuck : has_hosts && fits_nowhere(layout_, job_, moves);
      const auto owes_step = [](const Layout::Guest& guest) { return guest.owed_step != kNone; };
      const bool goes_on = !is_rolling && std::ranges::any_of(bystanders_, owes_step);
      if ((lacks_room || goes_on) && rounds_left > 0 && let_guests_step_aside(lacks_room)) {
        lacks_room = true;
        moves = plan();
      }
      if ((!turned && moves.starts.empty()) || rounds_left == 0) {
        list_unplaced(moves, stuck);
        return std::move(rehearsal_);
      }
      for (const Moves::Start& start : moves.starts)
        move(start.guest, start.destination, lacks_room);
      // What remains of a plan for making room is kept, as a leader keeps it.
      for (Layout::Guest& guest : layout_.guests) {
        if (lacks_room) guest.owed_step = std::exchange(guest.destination, kNone);
      }
      // A job for one guest has no hosts.
      if (has_hosts || !moves.starts.empty()) release_placed_guests();
    }
  }

 private:
  Moves plan() {
    layout_.guests.insert(layout_.guests.end(), others_.begin(), others_.end());
    Moves moves = plan_moves(layout_);
    layout_.guests.resize(original_.size());
    return moves;
  }

  void move(Index index, Index destination, bool steps_aside) {
    Layout::Guest& guest = layout_.guests[index];
    rehearsal_.moves.push_back({original_[index], guest.host, destination, steps_aside});
    guest.may_step_aside &= !steps_aside;
    carry(layout_, guest, destination);
    guest.destination = kNone;
  }

  void release_placed_guests() {
    for (Index index = 0; index < layout_.guests.size(); ++index) {
      Layout::Guest& guest = layout_.guests[index];
      const Layout::Host& host = layout_.hosts[guest.host];
      if (host.job == job_ && host.stage != Stage::kSettled) continue;
      bystanders_.push_back(guest);
      original_bystander_.push_back(original_[index]);
      guest.job = original_[index] = kNone;
    }
    std::erase(original_, kNone);
    std::erase_if(layout_.guests, [](const Layout::Guest& guest) { return guest.job == kNone; });
  }

  bool let_guests_step_aside(bool is_stuck) {
    const auto joined = make_room(layout_, job_, bystanders_, is_stuck);
    for (Layout::Guest& guest : bystanders_) guest.owed_step = kNone;
    if (!joined) return false;
    for (const Index index : *joined) original_.push_back(original_bystander_[index]);
    for (const Index index : *joined | std::views::reverse) {
      bystanders_.erase(bystanders_.begin() + index);
      original_bystander_.erase(original_bystander_.begin() + index);
    }
    return true;
  }

  void list_unplaced(const Moves& moves, bool stuck) {
    for (Index index = 0; index < layout_.guests.size(); ++index) {
      const Layout::Guest& guest = layout_.guests[index];
      Wait wait = moves.waits[index];
      if (stuck && wait == Wait::kHostsTurn) wait = why_no_turn(layout_, guest);
      rehearsal_.unplaced.push_back({original_[index], guest.host, wait});
    }
    std::ranges::stable_partition(rehearsal_.unplaced, [](const Rehearsal::Unplaced& guest) {
      return guest.wait != Wait::kHostStuck;
    });
  }

  bool turn_hosts(bool& stuck) {
    std::vector<bool> occupied(layout_.hosts.size());
    for (const Layout::Guest& guest : layout_.guests) occupied[guest.host] = true;
    bool changed = false;
    for (Index index = 0; index < layout_.hosts.size(); ++index) {
      Layout::Host& host = layout_.hosts[index];
      if (host.job != job_ || host.stage != Stage::kEmptying || occupied[index]) continue;
      rehearsal_.turns.push_back({index, rehearsal_.moves.size(), /*is_patched=*/true});
      host.stage = Stage::kSettled;
      host.open = !host.kept_closed;
      host.is_canary = host.is_soaking = host.untried_kind != 0;
      changed = true;
    }
    for (Index index = 0; index < layout_.hosts.size(); ++index) {
      if (layout_.hosts[index].untried_kind && layout_.hosts[index].is_soaking) soak(index);
    }
    allow_canaries();

    Wave wave = plan_wave(layout_, job_);
    apply(wave, layout_);
    if (wave.give_back != kNone) {
      rehearsal_.turns.push_back({wave.give_back, rehearsal_.moves.size(), /*is_patched=*/false});
    }
    const auto may_pass = [](const Layout::Host& host) {
      return host.untried_kind && host.gave_way && host.open;
    };
    const auto canary = std::ranges::find_if(layout_.hosts, may_pass);
    if (wave.awaits_canary && canary != layout_.hosts.end()) {
      pass(canary->untried_kind);
      changed = true;
    }
    stuck = wave.stuck;
    return changed || !wave.begin.empty() || wave.give_back != kNone;
  }

  // One host of each kind that is untried, and any number of the others.
  void allow_canaries() {
    std::vector<Label> kinds{0};
    std::vector<uint32_t>& allowed = layout_.jobs[job_].hosts_to_begin = {UINT32_MAX};
    for (Layout::Host& host : layout_.hosts) {
      host.hardware = std::ranges::find(kinds, host.untried_kind) - kinds.begin();
      host.would_be_canary = host.untried_kind != 0;
      if (host.hardware == kinds.size()) {
        kinds.push_back(host.untried_kind);
        allowed.push_back(1);
      }
      if (host.untried_kind && host.stage == Stage::kEmptying) allowed[host.hardware] = 0;
    }
  }

  void pass(Label kind) {
    for (Layout::Host& host : layout_.hosts) {
      if (host.untried_kind != kind) continue;
      host.untried_kind = 0;
      host.is_canary = false;
    }
  }

  // As jobs/soak.h does.
  void soak(Index canary) {
    load(canary);
    Layout::Host& host = layout_.hosts[canary];
    host.is_soaking = false;
    const auto runs_there = [&](const Layout::Guest& guest) {
      return guest.host == canary && !guest.is_at_rest;
    };
    for (Index other = 0; other < layout_.hosts.size() && !host.gave_way; ++other) {
      host.gave_way = layout_.hosts[other].untried_kind == host.untried_kind &&
                      (other == canary || layout_.hosts[other].stage != Stage::kSettled) &&
                      could_be_tried(layout_, job_, other, UINT64_MAX);
    }
    if (!host.gave_way || std::ranges::any_of(bystanders_, runs_there)) pass(host.untried_kind);
  }

  void load(Index canary) {
    const auto has =
        static_cast<uint32_t>(std::ranges::count(bystanders_, canary, &Layout::Guest::host));
    if (!layout_.hosts[canary].open || (lone_guest_ && has > 0)) return;
    if (lone_guest_) {
      choose_lone_guest(canary);
    } else {
      const TrialHost trial{.host = canary, .memory_pages = UINT64_MAX, .guests = has};
      plan_trial(layout_, job_, {&trial, 1});
    }
    for (Index index = 0; index < layout_.guests.size(); ++index) {
      if (layout_.guests[index].destination == canary) move(index, canary, /*steps_aside=*/false);
    }
    release_placed_guests();
  }

  void choose_lone_guest(Index canary) {
    const Packing packing(layout_);
    std::vector<Layout::Guest*> guests;
    for (Layout::Guest& guest : layout_.guests) {
      if (!guest.is_at_rest && layout_.hosts[guest.host].steady && packing.fits(guest, canary) &&
          packing.suits(guest, canary, Packing::Reach::kNarrowing)) {
        guests.push_back(&guest);
      }
    }
    std::ranges::stable_sort(guests, {}, &Layout::Guest::pages);
    if (!guests.empty()) guests[lone_guest_.value_or(0) % guests.size()]->destination = canary;
  }

  Layout layout_;
  const Index job_;
  std::vector<Layout::Guest> bystanders_;
  std::vector<Layout::Guest> others_;  // of other jobs: they stand still, but room is kept for them
  // Where each guest that is left in the layout, and each bystander, was at first.
  std::vector<Index> original_;
  std::vector<Index> original_bystander_;
  const std::optional<size_t> lone_guest_;
  Rehearsal rehearsal_;
};

}  // namespace

void carry(Layout& layout, Layout::Guest& guest, Index destination) {
  Layout::Host& from = layout.hosts[guest.host];
  Layout::Host& to = layout.hosts[destination];
  from.free_pages += guest.pages;
  to.free_pages -= guest.pages;
  from.used_vcpus -= std::min(from.used_vcpus, guest.vcpus);
  to.used_vcpus += guest.vcpus;
  from.nodes.take(guest.seats, -1);
  guest.seats = to.nodes.place(guest.seats);
  if (guest.label) {
    std::erase(from.labels, guest.label);
    to.labels.push_back(guest.label);
    move_member(layout, guest.label, guest.host, destination);
  }
  guest.host = destination;
}

Rehearsal rehearse(const Layout& layout, Index job, const std::vector<Layout::Guest>& bystanders) {
  Rehearsal usual = Rehearser(layout, job, bystanders, std::nullopt).run();
  const auto is_untried = [&](const Layout::Host& host) {
    return host.job == job && host.untried_kind;
  };
  if (usual.unplaced.empty() || std::ranges::none_of(layout.hosts, is_untried)) return usual;
  for (size_t rank = 0; rank < kLoneGuestsTried; ++rank) {
    Rehearsal other = Rehearser(layout, job, bystanders, rank).run();
    if (other.unplaced.empty()) return other;
  }
  return usual;
}

}  // namespace ferry::fleet
