#include "core/fleet/planner/precedence.h"

#include <tuple>

#include "core/fleet/planner/links.h"

namespace ferry::fleet {
namespace {

using Flow = Layout::Flow;
using Precedence = Flow::Precedence;

// Of what its links claim. The passes of a guest that writes so much level off before its rest is
// brief: one at 0.71 goes whole, and one at 0.81 is split.
constexpr double kWritesThatSplit = 0.8;

bool may_wait(const Layout& layout, const Flow& flow) {
  return !flow.is_committed && !flow.window_closes && flow.job != kNone &&
         !layout.jobs[flow.job].fill && !layout.jobs[flow.job].urgent &&
         !layout.hosts[flow.source].under_test;
}

// This goes by what the links claim. A move that awaits its split goes on copying, so behind a slow
// host it would take half of the little that there is from the guest that is split.
bool outruns_its_links(const Layout& layout, const Flow& flow) {
  const double cap = flow.job == kNone ? 0 : layout.jobs[flow.job].bandwidth_mbit;
  const double mbit = slower(slower(layout.mbit_of(layout.hosts[flow.source]),
                                    layout.mbit_of(layout.hosts[flow.destination])),
                             cap);
  return flow.written_mbit >= kWritesThatSplit * mbit;
}

// Those that can't wait come first. One that has its turn keeps it, and then the oldest is next.
auto place_in_queue(const Layout& layout, const Flow& flow) {
  return std::tuple(may_wait(layout, flow), flow.precedence, flow.started_at);
}

std::vector<Index> flows_where(const Layout& layout, const auto& is_wanted) {
  std::vector<Index> flows;
  for (Index index = 0; index < layout.flows.size(); ++index) {
    if (is_wanted(index)) flows.push_back(index);
  }
  return flows;
}

void share_links(const Layout& layout, std::vector<Precedence>& precedence) {
  std::vector<Index> queue = flows_where(layout, [&](Index index) {
    return layout.flows[index].stage == Flow::Stage::kRunning && layout.flows[index].takes_turns;
  });
  if (queue.size() < 2) return;
  std::ranges::stable_sort(
      queue, {}, [&](Index index) { return place_in_queue(layout, layout.flows[index]); });
  Links links(layout);
  for (const Index index : queue) {
    const Flow& flow = layout.flows[index];
    const Links::Crossing crossing = Links::Crossing::of(flow);
    if (may_wait(layout, flow) && !links.spares_writers(crossing)) {
      precedence[index] = Precedence::kYields;
    } else {
      links.add(crossing);
    }
  }
}

// How many guests behind each switch must be split, and how many of those may be now.
class Splits {
 public:
  explicit Splits(const Layout& layout)
      : layout_(layout), all_(layout.racks.size()), going_(layout.racks.size()) {}

  void add(const Flow& flow) { count_in(all_, flow); }
  void let_go(const Flow& flow) { count_in(going_, flow); }
  bool has_place_for(const Flow& flow) const {
    return has_place(rack_of(flow.source)) && has_place(rack_of(flow.destination));
  }

 private:
  Index rack_of(Index host) const { return layout_.hosts[host].rack; }
  bool has_place(Index rack) const { return 2 * going_[rack] < all_[rack]; }
  void count_in(std::vector<uint32_t>& by_rack, const Flow& flow) const {
    ++by_rack[rack_of(flow.source)];
    if (rack_of(flow.destination) != rack_of(flow.source)) ++by_rack[rack_of(flow.destination)];
  }

  const Layout& layout_;
  std::vector<uint32_t> all_;
  std::vector<uint32_t> going_;
};

// A move that yields gets no place here, or it and the one that it yields to could await each
// other. One that is cut off or about to end keeps its place, since its guest is still at risk.
//
// Nobody waits for a move that takes no turns. But after a long outage all are such, and they come
// back together. So they share what places the others have left, and those that are cut off last.
void stagger_splits(const Layout& layout, std::vector<Precedence>& precedence) {
  Splits splits(layout);
  for (const bool takes_turns : {true, false}) {
    std::vector<Index> queue = flows_where(layout, [&](Index index) {
      const Flow& flow = layout.flows[index];
      return flow.takes_turns == takes_turns && flow.stage != Flow::Stage::kParked &&
             precedence[index] != Precedence::kYields && outruns_its_links(layout, flow);
    });
    std::ranges::stable_sort(queue, {}, [&](Index index) {
      const Flow& flow = layout.flows[index];
      const bool is_long_cut = !takes_turns && flow.stage == Flow::Stage::kStalled;
      return std::pair(is_long_cut, place_in_queue(layout, flow));
    });
    for (const Index index : queue) splits.add(layout.flows[index]);
    for (const Index index : queue) {
      const Flow& flow = layout.flows[index];
      if (may_wait(layout, flow) && !splits.has_place_for(flow)) {
        precedence[index] = Precedence::kAwaitsSplit;
      } else {
        splits.let_go(flow);
      }
    }
  }
}

}  // namespace

std::vector<Precedence> give_precedence(const Layout& layout) {
  std::vector<Precedence> precedence(layout.flows.size(), Precedence::kGoes);
  share_links(layout, precedence);
  stagger_splits(layout, precedence);
  return precedence;
}

}  // namespace ferry::fleet
