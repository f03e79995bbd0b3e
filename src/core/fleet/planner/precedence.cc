#include "core/fleet/planner/precedence.h"

#include <tuple>

#include "core/fleet/planner/links.h"

namespace ferry::fleet {
namespace {

using Flow = Layout::Flow;
using Precedence = Flow::Precedence;

// Of its move's rate. The passes of a guest that writes so much level off before its rest is brief.
constexpr double kWritesThatSplit = 0.9;

bool may_wait(const Layout& layout, const Flow& flow) {
  return !flow.is_committed && flow.job != kNone && !layout.jobs[flow.job].fill &&
         !layout.jobs[flow.job].urgent && !layout.hosts[flow.source].under_test;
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
std::vector<Index> queue_flows(const Layout& layout) {
  std::vector<Index> queue;
  for (Index index = 0; index < layout.flows.size(); ++index) {
    const Flow& flow = layout.flows[index];
    if (flow.stage == Flow::Stage::kRunning && flow.takes_turns) queue.push_back(index);
  }
  std::ranges::stable_sort(queue, {}, [&](Index index) {
    const Flow& flow = layout.flows[index];
    return std::tuple(may_wait(layout, flow), flow.precedence, flow.started_at);
  });
  return queue;
}

void share_links(const Layout& layout, const std::vector<Index>& queue,
                 std::vector<Precedence>& precedence) {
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

// A move that yields gets no place here, or it and the one that it yields to could await each
// other.
void stagger_splits(const Layout& layout, std::vector<Index> queue,
                    std::vector<Precedence>& precedence) {
  std::erase_if(queue, [&](Index index) {
    const Flow& flow = layout.flows[index];
    return precedence[index] == Precedence::kYields || !outruns_its_links(layout, flow);
  });
  const auto count_in = [&](std::vector<uint32_t>& by_rack, const Flow& flow) {
    const Index from = layout.hosts[flow.source].rack;
    const Index to = layout.hosts[flow.destination].rack;
    ++by_rack[from];
    if (to != from) ++by_rack[to];
  };
  std::vector<uint32_t> all(layout.racks.size());
  for (const Index index : queue) count_in(all, layout.flows[index]);

  std::vector<uint32_t> going(layout.racks.size());
  const auto has_place = [&](Index host) {
    const Index rack = layout.hosts[host].rack;
    return 2 * going[rack] < all[rack];
  };
  for (const Index index : queue) {
    const Flow& flow = layout.flows[index];
    if (may_wait(layout, flow) && !(has_place(flow.source) && has_place(flow.destination))) {
      precedence[index] = Precedence::kAwaitsSplit;
    } else {
      count_in(going, flow);
    }
  }
}

}  // namespace

std::vector<Precedence> give_precedence(const Layout& layout) {
  std::vector<Precedence> precedence(layout.flows.size(), Precedence::kGoes);
  const std::vector<Index> queue = queue_flows(layout);
  if (queue.size() < 2) return precedence;
  share_links(layout, queue, precedence);
  stagger_splits(layout, queue, precedence);
  return precedence;
}

}  // namespace ferry::fleet
