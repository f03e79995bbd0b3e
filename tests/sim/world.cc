#include "tests/sim/world.h"

#include "tests/sim/agent.h"

namespace ferry::sim {
namespace {

constexpr uint64_t kMostSteps = 5'000'000;
constexpr Duration kResumeLimit = 10s;
// Longer than any of the controller's waits. The longest is for a host that was never heard.
constexpr Duration kRestLimit = 600s;

}  // namespace

World::World(uint64_t seed, Setup setup) : Stage(seed, setup) {
  for (Node node = 0; node < mix.hosts; ++node) {
    const uint64_t guests = mix.roomy ? 4 * kMostGuests : random.between(1, 2);
    machines.emplace_back(*this, node, guests * kMostPages);
  }
  for (Node node = mix.hosts; node < store_node; ++node) controllers.emplace_back(*this, node);
}

const fleet::Cell* World::leading_cell() const {
  for (const Controller& controller : controllers) {
    if (controller.leading_cell()) return controller.leading_cell();
  }
  return nullptr;
}

void World::command(const api::Command& command) {
  for (Controller& controller : controllers) {
    if (controller.leading_cell()) return controller.command(command);
  }
}

void World::place_guests() {
  for (size_t index = 0; index < mix.guests; ++index) {
    wire::Orders orders;
    wire::VmSpec& spec = *orders.add_create()->mutable_spec();
    spec.set_vm(fmt::format("first{}", index));
    spec.set_name(fmt::format("vm{}", index));
    spec.set_pages(random.percent(30) ? random.one_of({1, 2, 63, 64, 65, 128, 129})
                                      : random.between(1, kMostPages));
    spec.set_vcpus(random.between(1, 3));
    spec.set_huge_pages(random.percent(50));
    if (has_disks) {
      spec.mutable_disks()->set_pool("local");
      spec.mutable_disks()->add_blocks(random.between(1, kMostPages));
    }
    random.pick(machines).agent->host().obey(orders);
  }
}

void World::run_for(Duration length) {
  bool over = false;
  scheduler.after(length, [&over] { over = true; });
  while (!over) {
    try {
      scheduler.run_next();
    } catch (const Crash& crash) {
      fault_injector.on_crash(*crash.machine);
    }
    demand(scheduler.steps() < kMostSteps, "no busy loop", "the run does not end");
  }
}

void World::trace_views(const fleet::Cell& leader) const {
  for (const api::Host& host : leader.hosts()) trace("HOST {}", host.ShortDebugString());
  for (const api::Vm& vm : leader.vms()) trace("VM {}", vm.ShortDebugString());
  for (const api::Job& job : leader.jobs({.active = true})) {
    trace("JOB {}", leader.job(JobId(job.id()))->ShortDebugString());
  }
}

void World::await(std::string_view check,
                  const std::function<std::string(const fleet::Cell&)>& unsettled) {
  const Time limit = scheduler.now() + kRestLimit;
  while (true) {
    if (scheduler.now() >= next_look_at_) {
      checker.demand_progress();
      next_look_at_ = scheduler.now() + kResumeLimit;
    }
    const fleet::Cell* leader = leading_cell();
    const std::string what = leader && leader->ready() ? unsettled(*leader) : "there is no leader";
    if (what.empty()) return;
    if (scheduler.now() >= limit && leader) trace_views(*leader);
    demand(scheduler.now() < limit, check, "{}", what);
    run_for(500ms);
  }
}

std::string World::unsettled(const fleet::Cell& leader) const {
  for (const Machine& machine : machines) {
    if (fault_injector.is_gone(machine)) continue;
    const std::optional<api::Host> view = leader.host(HostId(machine.name));
    if (!machine.agent || !view || !view->reachable()) return machine.name + " is not back";
    if (machine.agent->host().report().migrations_size() > 0) {
      return machine.name + " still has a migration";
    }
  }
  for (const api::Job& job : leader.jobs({.active = true})) return job.id() + " does not end";
  for (const api::Migration& migration : leader.migrations({.active = true})) {
    return migration.id() + " does not end";
  }
  return checker.unsettled(leader);
}

// One more evacuation shows that no guest has settled in a state from which it can never move.
void World::demand_last_job() {
  placements.drop_policies();
  for (Controller& controller : controllers) controller.read_rules();
  await("back in service",
        [this](const fleet::Cell&) { return person.reopen_hosts() ? "" : "a host stays out"; });
  const std::string id = person.order_last_job();
  if (id.empty()) return;
  fault_injector.plan_lasting_cut();
  await("nothing stranded", [&](const fleet::Cell& leader) {
    return leader.job(JobId(id)) ? unsettled(leader) : "the last job was not taken";
  });
  const api::Job job = *leading_cell()->job(JobId(id));
  const Machine& host = machine(job.request().hosts(0));
  const bool emptied =
      std::ranges::none_of(host.guests, [](const auto& entry) { return entry.second->running(); });
  const bool possible = mix.roomy && std::ranges::count_if(machines, &Machine::powered) > 1;
  // A reboot would destroy the image that it keeps of a lost guest.
  const auto is_kept = [](const wire::GuestReport& image) {
    return image.state() == image.KEPT || image.state() == image.ORPHANED;
  };
  const bool is_done =
      emptied && std::ranges::none_of(host.agent->host().report().guests(), is_kept);
  demand(is_done == (job.state() == api::Job::completed) && (emptied || !possible),
         "nothing stranded", "the last job is {}, and {} is{} empty",
         api::Job::State_Name(job.state()), host.name, emptied ? "" : " not");
}

void World::run_storm() {
  place_guests();
  run_for(kLeadIn);
  person.begin();
  fault_injector.begin();
  while (!fault_injector.is_spent()) run_for(10ms + (storming() ? mix.storm : 90ms));
}

void World::run() {
  for (Machine& machine : machines) machine.power_on();
  for (Controller& controller : controllers) controller.start();
  mix.grey ? grey_hosts_.emplace(*this).run() : run_storm();

  trace("CALM");
  // A notice runs by the clock of the leader that gave it, which may have been far ahead.
  scheduler.after(60s, [this] {
    placements.drop_notices();
    for (Controller& controller : controllers) controller.read_rules();
  });
  await("nothing stranded", [this](const fleet::Cell& leader) { return unsettled(leader); });
  trace("REST");
  demand_last_job();
}

}  // namespace ferry::sim
