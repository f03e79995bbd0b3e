#include "tests/sim/grey_hosts.h"

#include "tests/sim/agent.h"
#include "tests/sim/world.h"

namespace ferry::sim {
namespace {

constexpr std::string_view kCheck = "grey hosts";
const JobId kJob("grey");

api::JobRequest in_mode(api::Mode mode) {
  api::JobRequest request;
  request.set_mode(mode);
  return request;
}

}  // namespace

GreyHosts::GreyHosts(World& world)
    : world_(world), source_(world.machines[0]), grey_(world.machines[1]) {}

void GreyHosts::place_guests() {
  for (size_t index = 0; index < World::kMostGuests; ++index) {
    wire::Orders orders;
    wire::VmSpec& spec = *orders.add_create()->mutable_spec();
    spec.set_vm(fmt::format("first{}", index));
    spec.set_name(fmt::format("vm{}", index));
    spec.set_pages(World::kMostPages);
    spec.set_vcpus(1);
    source_.agent->host().obey(orders);
  }
}

void GreyHosts::run() {
  place_guests();
  world_.run_for(5s);  // for the election, and for the guests to boot
  world_.checker.on_fault();
  (this->*world_.random.one_of({&GreyHosts::slow_destination, &GreyHosts::slow_source,
                                &GreyHosts::shared_destination, &GreyHosts::flapping_destination,
                                &GreyHosts::cut_pair, &GreyHosts::refusing_destinations}))();
  is_mended_ = true;
  world_.person.begin();
  world_.network.wake_stalled();
}

size_t GreyHosts::Outcome::sent_to(const Machine& host) const {
  return std::ranges::count(moves, host.name, &api::Migration::destination);
}

size_t GreyHosts::Outcome::aborted() const {
  return std::ranges::count(moves, api::Migration::aborted, &api::Migration::state);
}

size_t GreyHosts::Outcome::most_aborts_of_one_guest() const {
  std::map<std::string, size_t> aborts;
  size_t most = 0;
  for (const api::Migration& move : moves) {
    if (move.state() == move.aborted) most = std::max(most, ++aborts[move.vm()]);
  }
  return most;
}

Duration GreyHosts::time_on_sound_links() const {
  return world_.mix.page_time * int64_t{World::kMostGuests * World::kMostPages};
}

GreyHosts::Outcome GreyHosts::evacuate(api::JobRequest request, Duration limit) {
  request.add_hosts(source_.name);
  api::Command command;
  command.mutable_submit_job()->set_id(kJob.value);
  *command.mutable_submit_job()->mutable_request() = request;
  world_.command(command);

  Outcome outcome;
  const fleet::Cell& leader = *world_.leading_cell();
  while (leader.job(kJob)->state() != api::Job::completed) {
    demand(outcome.took < limit, kCheck, "the evacuation takes over {:.0f} s", to_seconds(limit));
    world_.run_for(500ms);
    outcome.took += 500ms;
    if (leader.job(kJob)->vms().moved() == 0) outcome.first_arrival = outcome.took;
    const api::CellStatus status = leader.status();
    for (const api::Concern& concern : status.concerns()) {
      if (concern.kind() != api::Concern::hosts_slow) continue;
      outcome.called_slow.insert(concern.subjects().begin(), concern.subjects().end());
    }
  }
  outcome.moves = leader.migrations();
  return outcome;
}

void GreyHosts::slow_destination() {
  // Sound links are thin here already, and on a hundredth of one a page takes a second.
  const int64_t times = world_.random.one_of({10, 20, 40});
  const bool is_hybrid = world_.random.percent(70);
  world_.trace("GREY {} is {} times slower", grey_.name, times);
  world_.network.slow_down(grey_.node, times);
  // A guest that has been handed over must go on, but only that one.
  const Duration crawl = is_hybrid ? 0s : times * time_on_sound_links() / World::kMostGuests;
  const Outcome outcome = evacuate(in_mode(is_hybrid ? api::hybrid : api::postcopy),
                                   2 * time_on_sound_links() + 30s + crawl * 5 / 4);
  demand(outcome.called_slow == std::set{grey_.name}, kCheck, "{} is slow, and [{}] are called so",
         grey_.name, fmt::join(outcome.called_slow, ", "));
  demand(outcome.first_arrival < 30s, kCheck, "a slow destination holds up the other guests");
  demand(outcome.most_aborts_of_one_guest() <= 1, kCheck, "a guest bounces");
  if (outcome.aborted() > 0) world_.reach("slow destination left");
  world_.network.slow_down(grey_.node, 1);
}

void GreyHosts::slow_source() {
  const int64_t times = world_.random.one_of({10, 20});
  world_.trace("GREY {} is {} times slower", source_.name, times);
  world_.network.slow_down(source_.node, times);
  world_.checker.forget_written_pages();
  const Duration page_time = times * world_.mix.page_time;
  const Duration one_copy = times * time_on_sound_links();
  const Outcome outcome = evacuate(in_mode(api::hybrid), one_copy * 5 / 2);
  // A page that is written after its copy must cross the link again.
  const auto written = static_cast<int64_t>(world_.checker.count_written_pages());
  demand(outcome.took <= one_copy * 3 / 2 + written * page_time, kCheck,
         "the evacuation takes {:.2f} times as long as one copy, with {} pages written",
         to_seconds(outcome.took) / to_seconds(one_copy), written);
  demand(outcome.called_slow == std::set{source_.name}, kCheck,
         "{} is slow, and [{}] are called so", source_.name, fmt::join(outcome.called_slow, ", "));
  demand(outcome.most_aborts_of_one_guest() <= 1, kCheck, "a guest bounces");
  world_.reach("slow source named");
  world_.network.slow_down(source_.node, 1);
}

// Each move gets a sixth of a sound link, or keeps to a cap. Nobody is slow for that.
void GreyHosts::shared_destination() {
  world_.trace("GREY nothing");
  api::JobRequest request = in_mode(api::hybrid);
  world_.random.percent(50) ? request.set_fill(true) : request.set_bandwidth_mbit(1);
  const Outcome outcome = evacuate(request, 10 * time_on_sound_links());
  demand(outcome.called_slow.empty() && outcome.aborted() == 0, kCheck,
         "a host that is only busy is taken for a slow one");
}

void GreyHosts::cut(const Machine& host, Node other, int change) {
  world_.network.cut(host.node, other, /*fallback=*/false, change);
  world_.network.cut(other, host.node, /*fallback=*/false, change);
  if (change < 0) world_.network.wake_stalled();
}

void GreyHosts::flap(Duration down, Duration up) {
  if (is_mended_) return;
  const auto cut_all = [this](int change) {
    for (Node other = 0; other <= world_.store_node; ++other) cut(grey_, other, change);
  };
  cut_all(1);
  world_.scheduler.after(down, [=] { cut_all(-1); });
  world_.scheduler.after(down + up, [=, this] { flap(down, up); });
}

void GreyHosts::flapping_destination() {
  const Duration down = 5s + world_.random.up_to(10s);
  const Duration up = 2 * down;
  world_.trace("GREY {} flaps", grey_.name);
  flap(down, up);
  world_.run_for(3 * (down + up) - world_.random.up_to(up / 2));
  const Outcome outcome = evacuate(in_mode(world_.random.one_of({api::hybrid, api::postcopy})),
                                   2 * time_on_sound_links());
  demand(outcome.sent_to(grey_) == 0, kCheck, "{} keeps flapping, and is sent guests", grey_.name);
  world_.reach("flapping host avoided");
}

void GreyHosts::cut_pair() {
  world_.trace("GREY {} can't reach {}", source_.name, grey_.name);
  cut(source_, grey_.node, 1);
  const Outcome outcome = evacuate(in_mode(world_.random.one_of({api::hybrid, api::postcopy})),
                                   2 * time_on_sound_links() + 15s);
  // One move is under way, and one is prepared behind it.
  demand(outcome.sent_to(grey_) <= 2, kCheck, "{} moves were sent over a dead path",
         outcome.sent_to(grey_));
  demand(outcome.first_arrival < 10s, kCheck, "a dead path holds up the other guests");
  world_.reach("dead path avoided");
  cut(source_, grey_.node, -1);
}

void GreyHosts::refusing_destinations() {
  world_.trace("GREY all hosts but the last refuse");
  const auto refuse = [this](int change) {
    for (size_t node = 1; node + 1 < world_.machines.size(); ++node) {
      world_.machines[node].disk_fillers += change;
    }
  };
  refuse(1);
  const Outcome outcome = evacuate(in_mode(api::hybrid), 2 * time_on_sound_links() + 60s);
  for (const Machine& host : world_.machines) {
    demand(&host == &world_.machines.back() || outcome.sent_to(host) <= 4, kCheck,
           "{} refuses every guest, and is sent {}", host.name, outcome.sent_to(host));
  }
  world_.reach("refusing hosts avoided");
  refuse(-1);
}

}  // namespace ferry::sim
