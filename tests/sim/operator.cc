#include "tests/sim/operator.h"

#include "tests/sim/world.h"

namespace ferry::sim {
namespace {

const fleet::Query kActive{.active = true};

template <typename Fill>
api::Command command_to(Fill fill) {
  api::Command command;
  fill(command);
  return command;
}

}  // namespace

Operator::Operator(World& world)
    : world_(world),
      careless_(world.random.percent(world.mix.intruder ? 60 : 15)),
      hasty_(world.random.percent(30)),
      meddle_percent_(world.random.one_of({0, 10, 40})) {}

void Operator::tick() {
  world_.scheduler.after(100ms + world_.random.up_to(400ms), [this] { tick(); });
  const fleet::Cell* cell = world_.leading_cell();
  if (cell == nullptr) return;
  follow_runbook(*cell);
  if (world_.storming()) {
    if (cell->jobs(kActive).empty() || world_.random.percent(world_.mix.busy ? 25 : 5))
      submit_some_job(*cell);
    if (world_.random.percent(meddle_percent_)) meddle(*cell);
  }
  // Look the leader up only now, since any command may have deposed it.
  for (const api::Command& command : std::exchange(outbox_, {})) world_.command(command);
}

void Operator::send(const api::Command& command) { outbox_.push_back(command); }

void Operator::on_event(const api::Event& event) {
  if (event.kind() != "job") return;
  if (event.state() == "completed") world_.reach("job completed");
  if (event.state() == "cancelled") world_.reach("job cancelled");
  if (event.state() == "failed") world_.reach("job failed");
}

void Operator::follow_runbook(const fleet::Cell& cell) {
  for (const api::Host& view : cell.hosts()) {
    Machine& host = world_.machine(view.id());
    const bool same_boot = host.powered && view.incarnation() == host.state.incarnation();
    // This operator also meddles with a host that is safe only for its patch command.
    const bool is_safe = view.safe_to_reboot() || cell.is_ready_for_patch(HostId(view.id()));
    if (is_safe && same_boot) {
      world_.checker.on_called_safe(host.node);
      const bool is_due = view.state() == api::patching && !world_.patch_command.exists();
      if (is_due || (world_.storming() && world_.random.percent(20))) {
        reboot(host);
        continue;
      }
    }
    const bool reopen = view.state() == api::quarantined ||
                        (world_.storming() && (is_safe || view.state() == api::cordoned));
    if (reopen && world_.random.percent(50)) {
      send(command_to([&](auto& command) { command.set_uncordon_host(view.id()); }));
    }
    if (!view.reachable() && view.state() != api::dead) declare_dead(view);
  }
  if (!world_.storming() || world_.random.percent(20)) settle_conflicts(cell);
  if (world_.storming()) return;
  if (world_.fault_injector.is_spent()) settle_presumptions(cell);
  if (world_.fault_injector.is_spent()) confirm_guests_with_orphans(cell);
  if (last_job_ && !cell.job(JobId(last_job_->submit_job().id()))) send(*last_job_);
  for (const api::Job& job : cell.jobs(kActive)) {
    if (job.state() != api::Job::paused) continue;
    for (const api::Job::Failure& failure : job.failures()) {
      if (failure.skipped()) continue;
      send(command_to([&](auto& command) {
        world_.random.percent(50) ? command.set_retry_host(failure.host())
                                  : command.set_skip_host(failure.host());
      }));
    }
    send(command_to([&](auto& command) { command.set_resume_job(job.id()); }));
  }
}

// The operator looks at each host that claims the guest, and finds out where it last ran.
void Operator::settle_conflicts(const fleet::Cell& cell) {
  for (const api::Vm& vm : cell.vms({.states = {"conflict"}})) {
    std::string host = vm.host();
    for (const api::Vm::Claim& claim : vm.claims()) {
      if (world_.checker.is_owner(vm.uid(), world_.machine(claim.host()).node)) host = claim.host();
    }
    world_.reach("conflict settled");
    send(command_to([&](auto& command) {
      command.mutable_settle_vm()->set_vm(vm.uid());
      command.mutable_settle_vm()->set_host(host);
    }));
  }
}

// An orphan whose source is heard again, or is seen to have no power, must go without this help.
void Operator::confirm_guests_with_orphans(const fleet::Cell& cell) {
  const auto is_only_declared_dead = [&](const std::string& name) {
    const std::optional<api::Host> host = cell.host(HostId(name));
    return host && host->reason() == "an operator declared it dead";
  };
  for (const api::Vm& vm : cell.vms({.states = {"running"}})) {
    const auto sources = world_.checker.sources_of_forgotten_orphans(vm.uid());
    if (std::ranges::none_of(sources, is_only_declared_dead)) continue;
    if (!world_.checker.is_owner(vm.uid(), world_.machine(vm.host()).node)) continue;
    send(command_to([&](auto& command) {
      command.mutable_settle_vm()->set_vm(vm.uid());
      command.mutable_settle_vm()->set_host(vm.host());
    }));
  }
}

// Every host that will ever answer is back, or soon will be.
void Operator::settle_presumptions(const fleet::Cell& cell) {
  const api::CellStatus status = cell.status();
  if (std::ranges::count(status.concerns(), api::Concern::guest_presumed_lost,
                         &api::Concern::kind) == 0) {
    return;
  }
  for (const Machine& machine : world_.machines) {
    const std::optional<api::Host> host = cell.host(HostId(machine.name));
    if (!world_.fault_injector.is_gone(machine)) {
      if (!host || !host->reachable()) return;
    } else if (host && host->state() == api::dead) {
      declare_dead(*host);  // again, since this leader may have it only from the store
    }
  }
}

void Operator::reboot(Machine& host) {
  world_.reach("host rebooted when safe");
  host.flash();
  world_.scheduler.after(world_.random.scale(100ms, 4s), [&host] { host.power_on(); });
}

void Operator::declare_dead(const api::Host& host) {
  const Machine& machine = world_.machine(host.id());
  const bool truly = !machine.powered;
  const uint64_t chance = world_.storming()                        ? (careless_ || hasty_ ? 30 : 5)
                          : world_.fault_injector.is_gone(machine) ? 100
                                                                   : 0;
  if (!(truly || careless_) || !world_.random.percent(chance)) return;
  truly ? world_.reach("host declared dead") : world_.reach("live host declared dead");
  if (!truly) world_.checker.on_false_declaration(machine.node);
  send(command_to([&](auto& command) {
    command.mutable_declare_dead()->set_host(host.id());
    command.mutable_declare_dead()->set_incarnation(host.incarnation());
  }));
}

api::Command Operator::submission(const api::JobRequest& request) {
  api::Command command;
  command.mutable_submit_job()->set_id(fmt::format("job{}", ++names_));
  *command.mutable_submit_job()->mutable_request() = request;
  return command;
}

void Operator::submit_some_job(const fleet::Cell& cell) {
  Random& random = world_.random;
  const std::vector<api::Vm> vms = cell.vms();
  if (vms.empty()) return;
  const api::Vm& vm = random.pick(vms);
  if (vm.name_conflict()) world_.reach("two guests of one name");
  api::JobRequest request;
  request.set_kind(
      random.one_of({request.migrate, request.migrate, request.evacuate, request.rolling}));
  const bool rolls_all = world_.mix.bad_firmware && random.percent(70);
  if (rolls_all) request.set_kind(request.rolling);
  if (request.kind() == request.migrate) {
    request.set_vm(random.percent(50) ? vm.id() : vm.uid());
    if (random.percent(30)) request.set_destination(random.pick(world_.machines).name);
  } else {
    request.add_hosts(random.percent(70) ? vm.host() : world_.machine(vm.host()).state.rack());
    if (request.kind() == request.rolling && (rolls_all || random.percent(30)))
      request.set_hosts(0, "all");
    request.set_max_in_flight(random.below(3));
    request.set_fill(random.percent(50));
    request.set_over_fallback(random.percent(20));
  }
  if (world_.mix.policies && request.destination().empty() && random.percent(30)) {
    request.set_destination_selector(world_.placements.draw_selector());
  }
  request.set_whole_handover_ms(random.one_of({0, 0, 5, 100, 2000}));
  if (request.kind() == request.rolling) {
    request.set_max_hosts_down(random.below(3));
    if (random.percent(50)) request.set_patch_level("new");
    if (random.percent(50)) {
      request.set_canary_hosts(1);
      request.set_soak_s(random.one_of({0, 1, 1, 2, 4}));
      request.set_max_failed_hosts(random.below(2));
      request.set_patch_deadline_s(random.between(3, 60));
    } else {
      request.set_max_failed_hosts(-1);
    }
  }
  if (random.percent(world_.mix.hybrid_percent)) request.set_mode(api::hybrid);
  request.set_urgent(request.kind() == request.evacuate && random.percent(30));
  if (random.percent(10)) request.set_bandwidth_mbit(random.between(4, 50));
  send(submission(request));
}

void Operator::meddle(const fleet::Cell& cell) {
  Random& random = world_.random;
  const std::vector<api::Job> jobs = cell.jobs(kActive);
  if (random.percent(30) || jobs.empty()) return meddle_with_guests(cell);
  const std::string& job = random.pick(jobs).id();
  api::Command command;
  switch (random.below(8)) {
    case 0:
      command.set_pause_job(job);
      break;
    case 1:
      command.set_resume_job(job);
      break;
    case 2:
      command.mutable_cordon_host()->set_host(random.pick(world_.machines).name);
      break;
    case 3:
      command.mutable_change_job()->set_job(job);
      command.mutable_change_job()->mutable_change()->set_bandwidth_mbit(random.one_of({0, 4, 50}));
      break;
    case 4:
      for (const api::Migration& move : cell.migrations(kActive))
        command.set_abort_migration(move.id());
      break;
    default:
      command.set_cancel_job(job);
  }
  send(command);
}

void Operator::meddle_with_guests(const fleet::Cell& cell) {
  const std::vector<api::Vm> vms = cell.vms();
  if (vms.size() < World::kMostGuests && world_.random.percent(60)) {
    world_.reach("guest created");
    // The names of the first guests, which are free again if they were deleted or forgotten.
    const uint64_t number = world_.random.below(World::kMostGuests);
    const std::string name = fmt::format("vm{}", number);
    if (number < world_.mix.guests && std::ranges::count(vms, name, &api::Vm::id) == 0) {
      world_.reach("name used again");
    }
    world_.checker.on_create_asked(name);
    return send(command_to([&](auto& command) {
      command.mutable_create_vm()->set_id(name);
      command.mutable_create_vm()->set_memory_mib(1);
    }));
  }
  if (!vms.empty()) delete_vm(world_.random.pick(vms));
}

void Operator::delete_vm(const api::Vm& vm) {
  if (vm.state() == api::Vm::migrating || !world_.checker.knows(vm.uid())) return;
  send(command_to([&](auto& command) { command.set_delete_vm(vm.uid()); }));
}

bool Operator::reopen_hosts() {
  bool all_open = true;
  for (const api::Host& host : world_.leading_cell()->hosts()) {
    const Machine& machine = world_.machine(host.id());
    all_open &= !world_.patch_command.is_running(machine);
    if (!machine.powered) continue;
    // A leader shows a host in service as soon as it is asked to, and may die before it tells the
    // host.
    all_open &= host.state() == api::in_service && !machine.state.cordoned();
    if (host.state() == api::in_service) continue;
    send(command_to([&](auto& command) { command.set_uncordon_host(host.id()); }));
  }
  return all_open;
}

std::string Operator::order_last_job() {
  const std::vector<api::Vm> vms = world_.leading_cell()->vms({.states = {"running"}});
  if (vms.empty()) return "";
  api::JobRequest request;
  request.add_hosts(world_.random.pick(vms).host());
  if (world_.random.percent(world_.mix.hybrid_percent)) request.set_mode(api::hybrid);
  last_job_ = submission(request);
  return last_job_->submit_job().id();
}

}  // namespace ferry::sim
