#include "tests/sim/fault_injector.h"

#include "tests/sim/agent.h"
#include "tests/sim/world.h"

namespace ferry::sim {

using Disk = Machine::Disk;

constexpr Duration kNoticeable = 4s;  // longer than it takes to call a guest or a host silent

FaultInjector::FaultInjector(World& world)
    : world_(world),
      mean_gap_(world.random.scale(200ms, 6s)),
      longest_(world.random.percent(3) ? 100s : world.random.scale(500ms, 8s)),
      ambush_percent_(world.random.one_of({0, 5, 15, 30})) {
  const std::initializer_list<Kind> every_kind = {
      {"cut host", &FaultInjector::cut_host},
      {"cut pair", &FaultInjector::cut_pair},
      {"cut control", &FaultInjector::cut_control},
      {"flap", &FaultInjector::flap},
      {"reboot switch", &FaultInjector::reboot_switch},
      {"reset", &FaultInjector::reset},
      {"hang", &FaultInjector::hang},
      {"black hole", &FaultInjector::black_hole},
      {"renumber", &FaultInjector::renumber},
      {"repeat packet", &FaultInjector::repeat_packet},
      {"replay", &FaultInjector::replay},
      {"freeze", &FaultInjector::freeze},
      {"jump clock", &FaultInjector::jump_clock},
      {"crash agent", &FaultInjector::crash_agent},
      {"crash point", &FaultInjector::arm_crash},
      {"crash point", &FaultInjector::arm_crash},
      {"exhaust memory", &FaultInjector::exhaust_memory},
      {"fill disk", &FaultInjector::fill_disk},
      {"kill guest", &FaultInjector::kill_guest},
      {"misstamp", &FaultInjector::misstamp},
      {"disobey", &FaultInjector::disobey},
      {"upset guest", &FaultInjector::upset_guest},
      {"lose prepared", &FaultInjector::lose_prepared},
      {"power off", &FaultInjector::power_off},
      {"crash controller", &FaultInjector::crash_controller},
      {"freeze controller", &FaultInjector::freeze_controller},
      {"cut controller", &FaultInjector::cut_controller},
      {"roll back store", &FaultInjector::roll_back_store},
      {"lie", &FaultInjector::lie},
      {"misjudge", &FaultInjector::misjudge},
      {"forget host", &FaultInjector::forget_host},
      {"bury alive", &FaultInjector::bury_alive},
  };
  const std::initializer_list<Kind> chances_for_a_liar = {
      {"ambush new leader", &FaultInjector::ambush_new_leader},
      {"ambush new leader", &FaultInjector::ambush_new_leader},
      {"bury alive", &FaultInjector::bury_alive},
      {"kill guest", &FaultInjector::kill_guest},
      {"power off", &FaultInjector::power_off},
  };
  for (const Kind& kind : chances_for_a_liar) {
    if (world.mix.intruder && world.random.percent(70)) kinds_.insert(kinds_.end(), 2, kind);
  }
  if (world.mix.bad_firmware) {
    flaw_ = world.random.one_of<Fault>({&FaultInjector::hang_guests, &FaultInjector::kill_guest,
                                        &FaultInjector::panic, &FaultInjector::power_off,
                                        &FaultInjector::break_card});
    spares_old_hardware_ = world.random.percent(50);
  }
  const uint64_t share =
      world.mix.intruder || world.mix.bad_firmware ? 10 : world.random.one_of({15, 30, 60});
  for (const Kind& kind : every_kind) {
    if (world.random.percent(share)) kinds_.insert(kinds_.end(), world.random.between(1, 3), kind);
  }
  if (world.forwarding && world.random.percent(50)) {
    kinds_.insert(kinds_.end(), 3,
                  {"cut pair and fail third", &FaultInjector::cut_pair_and_fail_third});
  }
  if (!world.mix.roomy && world.random.percent(50)) {
    kinds_.push_back({"take room", &FaultInjector::take_room});
  }
  for (Node node = 0; node <= world.store_node; ++node) every_node_.push_back(node);
}

void FaultInjector::begin() {
  strike_now_and_then();
  if (!world_.mix.intruder) return;
  intruder_ = &world_.random.pick(world_.machines);
  world_.trace("FAULT intrude: {}", intruder_->name);
  ++intruder_->liars;
  undo_after(world_.mix.storm + a_while(), [this] { --intruder_->liars; });
}

bool FaultInjector::is_spent() const { return !world_.storming() && unended_ == 0; }

void FaultInjector::strike_now_and_then() {
  world_.scheduler.after(world_.random.up_to(2 * mean_gap_), [this] {
    if (!world_.storming()) return;
    Machine& host = world_.random.pick(world_.machines);
    strike(host, world_.random.pick(world_.machines));
    strike_now_and_then();
  });
}

void FaultInjector::on_milestone(const wire::MigrationSpec& spec) {
  Random& random = world_.random;
  if (!world_.storming() || !random.percent(ambush_percent_)) return;
  Machine* host = &world_.machine(spec.source());
  Machine* other = &world_.machine(spec.destination());
  if (random.percent(50)) std::swap(host, other);
  const Duration delay = random.percent(30) ? 0ns : random.up_to(4 * world_.mix.latency);
  world_.scheduler.after(delay, [this, host, other] { strike(*host, *other); });
}

void FaultInjector::on_commit(const wire::MigrationSpec& spec) {
  if (!world_.forwarding || !std::exchange(plans_lasting_cut_, false)) return;
  if (std::ranges::count_if(world_.machines, &Machine::powered) < 3) return;
  world_.trace("FAULT lasting cut: {}, {}", spec.source(), spec.destination());
  world_.checker.on_fault();
  move_behind_cut_ = spec.id();
  world_.scheduler.after(world_.random.up_to(4 * world_.mix.latency),
                         [this, spec] { cut_apart(spec, 1); });
}

void FaultInjector::on_end(const wire::Outcome& outcome) {
  if (outcome.id() != move_behind_cut_ || outcome.role() != wire::DESTINATION) return;
  if (!outcome.last_report().forwarder().empty()) world_.reach("finished round a lasting cut");
  move_behind_cut_.clear();
  world_.scheduler.after(4 * world_.mix.latency, [this, spec = outcome.migration()] {
    cut_apart(spec, -1);
    world_.network.wake_stalled();
  });
}

void FaultInjector::cut_apart(const wire::MigrationSpec& spec, int change) {
  const Node source = world_.machine(spec.source()).node;
  const Node destination = world_.machine(spec.destination()).node;
  for (const bool fallback : {false, true}) {
    world_.network.cut(source, destination, fallback, change);
    world_.network.cut(destination, source, fallback, change);
  }
}

void FaultInjector::on_flashed(Machine& host) {
  if (!flaw_ || !world_.storming() || (spares_old_hardware_ && host.hardware() == "gen1")) return;
  undo_after(world_.random.scale(1s, 12s), [this, &host] {
    world_.trace("FAULT firmware: {}", host.name);
    world_.reach("bad firmware struck");
    (this->*flaw_)(host, host);
  });
}

void FaultInjector::hang_guests(Machine& host, Machine& /*other*/) {
  std::vector<Process*> processes;
  for (const auto& [key, guest] : host.guests) processes.push_back(&guest->process);
  freeze_all(processes, kNoticeable + a_while());
}

void FaultInjector::panic(Machine& host, Machine& /*other*/) {
  std::vector<Process*> processes = {&host.process};
  for (const auto& [key, guest] : host.guests) processes.push_back(&guest->process);
  freeze_all(processes, kNoticeable + a_while());
}

void FaultInjector::break_card(Machine& host, Machine& /*other*/) {
  sever({host.node}, every_node_, false, kNoticeable + a_while(), Networks::kMain);
}

void FaultInjector::strike(Machine& host, Machine& other) {
  if (kinds_.empty() || !world_.storming()) return;
  const Kind& kind = world_.random.pick(kinds_);
  world_.trace("FAULT {}: {}, {}", kind.name, host.name, other.name);
  world_.checker.on_fault();
  (this->*kind.bring_on)(host, other);
}

Duration FaultInjector::a_while() {
  return world_.random.percent(50) ? world_.random.up_to(longest_)
                                   : world_.random.scale(1ms, longest_);
}

void FaultInjector::undo_after(Duration delay, Task undo) {
  world_.trace("  for {:.6f} s", to_seconds(delay));
  ++unended_;
  world_.scheduler.after(delay, [this, undo = std::move(undo)] {
    --unended_;
    undo();
  });
}

FaultInjector::Networks FaultInjector::some_networks() {
  if (!world_.mix.fallback) return Networks::kMain;
  return world_.random.one_of(
      {Networks::kMain, Networks::kMain, Networks::kFallback, Networks::kBoth});
}

void FaultInjector::sever(const std::vector<Node>& from, const std::vector<Node>& to, bool one_way,
                          Duration length, Networks networks) {
  const auto change = [=, this](int cuts) {
    for (const Node a : from) {
      for (const Node b : to) {
        for (const bool fallback : {false, true}) {
          if (networks == (fallback ? Networks::kMain : Networks::kFallback)) continue;
          world_.network.cut(a, b, fallback, cuts);
          if (!one_way) world_.network.cut(b, a, fallback, cuts);
        }
      }
    }
  };
  change(1);
  undo_after(length, [this, change] {
    change(-1);
    world_.network.wake_stalled();
  });
}

void FaultInjector::cut_host(Machine& host, Machine& /*other*/) {
  const bool one_way = world_.random.percent(40);
  const Duration length = a_while();
  const Networks networks = some_networks();
  world_.random.percent(50) ? sever({host.node}, every_node_, one_way, length, networks)
                            : sever(every_node_, {host.node}, one_way, length, networks);
}

void FaultInjector::cut_pair(Machine& host, Machine& other) {
  const bool one_way = world_.random.percent(40);
  sever({host.node}, {other.node}, one_way, a_while(), some_networks());
}

void FaultInjector::cut_control(Machine& host, Machine& /*other*/) {
  std::vector<Node> controllers;
  for (const Controller& controller : world_.controllers) controllers.push_back(controller.node);
  const bool one_way = world_.random.percent(40);
  sever({host.node}, controllers, one_way, a_while(), some_networks());
}

void FaultInjector::flap(Machine& host, Machine& /*other*/) {
  const Duration down = world_.random.scale(10ms, 2s);
  const Duration up = world_.random.scale(1ms, 500ms);
  for (int turn = 0; turn < 4; ++turn) {
    undo_after(turn * (down + up),
               [=, this, &host] { sever({host.node}, every_node_, false, down, some_networks()); });
  }
}

void FaultInjector::reboot_switch(Machine& host, Machine& /*other*/) {
  std::vector<Node> rack;
  for (const Machine& machine : world_.machines) {
    if (machine.state.rack() == host.state.rack()) rack.push_back(machine.node);
  }
  sever(rack, every_node_, false, a_while(), some_networks());
}

void FaultInjector::reset(Machine& host, Machine& /*other*/) { world_.network.reset(host.node); }

void FaultInjector::hang(Machine& host, Machine& /*other*/) {
  const Duration length = a_while();
  undo_after(length, world_.network.hang(host.node));
}

void FaultInjector::black_hole(Machine& host, Machine& /*other*/) {
  world_.network.drop_large_packets(host.node, 1);
  undo_after(a_while(), [this, &host] {
    world_.network.drop_large_packets(host.node, -1);
    world_.network.wake_stalled();
  });
}

// The agent is restarted with another address, and nothing answers at the old one.
void FaultInjector::renumber(Machine& host, Machine& /*other*/) {
  on_crash(host);
  ++host.renumberings;
}

void FaultInjector::repeat_packet(Machine& host, Machine& /*other*/) {
  world_.checker.on_garbled();
  world_.network.stutter(host.node);
}

void FaultInjector::replay(Machine& host, Machine& /*other*/) {
  if (host.agent) {
    world_.random.percent(50) ? host.agent->replay_hello() : host.agent->replay_orders();
  }
}

void FaultInjector::freeze_all(const std::vector<Process*>& processes, Duration length) {
  for (Process* process : processes) process->freeze();
  undo_after(length, [this, processes] {
    for (Process* process : processes) process->thaw();
    if (world_.forwarding) world_.network.wake_stalled();
  });
}

void FaultInjector::freeze(Machine& host, Machine& /*other*/) {
  const uint64_t share = world_.random.one_of({50, 100});
  std::vector<Process*> processes;
  if (world_.random.percent(share)) processes.push_back(&host.process);
  for (const auto& [key, guest] : host.guests) {
    if (world_.random.percent(share)) processes.push_back(&guest->process);
  }
  freeze_all(processes, a_while());
}

void FaultInjector::jump_clock(Machine& host, Machine& /*other*/) {
  Process& process = world_.random.percent(60) ? host.process : some_controller().process;
  process.jump_clock(world_.random.scale(100ms, 1h));
}

void FaultInjector::crash_agent(Machine& host, Machine& /*other*/) { on_crash(host); }

void FaultInjector::on_crash(Machine& host) {
  if (!host.agent) return;
  host.kill_agent();
  if (world_.random.percent(30)) {  // its keeper dies too
    for (const auto& [key, guest] : host.guests) {
      if (!std::exchange(guest->digest_words, {}).empty()) {
        world_.reach("digests died with their agent");
      }
    }
  }
  host.swap_disk(world_.random.one_of({Disk::kKept, Disk::kKept, Disk::kOld, Disk::kEmpty}));
  undo_after(a_while(), [&host] { host.start_agent(); });
}

void FaultInjector::arm_crash(Machine& host, Machine& /*other*/) {
  const auto point = static_cast<CrashPoint>(world_.random.below(5));
  host.arm_crash(point, world_.random.below(point == CrashPoint::kEffect ? 8 : 4));
  undo_after(2s, [&host] { host.disarm_crash(); });
}

void FaultInjector::exhaust_memory(Machine& host, Machine& /*other*/) {
  ++host.failing_installs;
  undo_after(1s, [&host] { host.failing_installs = 0; });
}

// An operator starts a guest at the host, perhaps in room that the leader has just given away.
void FaultInjector::take_room(Machine& host, Machine& /*other*/) {
  if (!host.agent || world_.patch_command.exists() || std::exchange(has_taken_room_, true)) return;
  wire::Orders orders;
  wire::VmSpec& spec = *orders.add_create()->mutable_spec();
  spec.set_vm(kLocalGuest);
  spec.set_name("squatter");
  spec.set_pages(World::kMostPages);
  spec.set_vcpus(1);
  host.process.after(0ns, [&host, orders] { host.agent->host().obey(orders); });
}

void FaultInjector::fill_disk(Machine& host, Machine& /*other*/) {
  ++host.disk_fillers;
  undo_after(a_while(), [&host] { --host.disk_fillers; });
}

void FaultInjector::kill_guest(Machine& host, Machine& /*other*/) {
  if (!host.guests.empty()) host.kill_guest(*world_.random.pick(host.guests).second);
}

void FaultInjector::misstamp(Machine& /*host*/, Machine& /*other*/) {
  world_.checker.on_garbled();
  ++world_.misstamping;
  undo_after(a_while(), [this] { --world_.misstamping; });
}

void FaultInjector::disobey(Machine& /*host*/, Machine& /*other*/) {
  ++world_.disobedience;
  undo_after(a_while(), [this] { --world_.disobedience; });
}

void FaultInjector::upset_guest(Machine& host, Machine& /*other*/) {
  for (const auto& [key, guest] : host.guests) {
    if (world_.random.percent(30)) guest->stop_by_itself();
    if (world_.random.percent(10)) guest->shut_down();
    if (guest->hang_up && world_.random.percent(60)) guest->hang_up();
  }
}

// The agent dies before the leader has heard from it, so that the leader gives the same order
// again.
void FaultInjector::lose_prepared(Machine& host, Machine& /*other*/) {
  const Duration length = world_.random.up_to(1s);
  for (const Controller& controller : world_.controllers) {
    sever({host.node}, {controller.node}, true, length);
  }
  undo_after(length, [this, &host] {
    on_crash(host);
    for (const auto& [key, guest] : host.guests) {
      if (!guest->awaits_pages()) continue;
      host.kill_guest(*guest);
      guest->tombstone.Clear();
    }
  });
}

void FaultInjector::power_off(Machine& host, Machine& /*other*/) {
  if (!host.powered) return;
  host.power_off();
  host.swap_disk(world_.random.one_of({Disk::kKept, Disk::kOld, Disk::kEmpty}));
  if (gone_ == nullptr && world_.random.percent(20)) {
    gone_ = &host;
  } else {
    undo_after(a_while(), [&host] { host.power_on(); });
  }
}

Controller& FaultInjector::some_controller() {
  for (Controller& controller : world_.controllers) {
    if (controller.leading_cell() && world_.random.percent(80)) return controller;
  }
  return world_.random.pick(world_.controllers);
}

void FaultInjector::crash_controller(Machine& /*host*/, Machine& /*other*/) {
  Controller& controller = some_controller();
  controller.kill();
  undo_after(a_while(), [&controller] { controller.start(); });
}

void FaultInjector::freeze_controller(Machine& /*host*/, Machine& /*other*/) {
  Process& process = some_controller().process;
  freeze_all({&process}, a_while());
}

void FaultInjector::cut_controller(Machine& host, Machine& /*other*/) {
  const Node node = some_controller().node;
  const std::vector<Node> from = world_.random.one_of<std::vector<Node>>(
      {{world_.store_node}, {world_.store_node, host.node}, every_node_});
  sever({node}, from, false, a_while());
}

// Often just after a write that later ones undid: a move not yet ended, or a host called dead.
size_t FaultInjector::moment_to_restore() {
  const auto& log = world_.store.log;
  if (world_.random.percent(30)) return 0;
  const bool seeks_death = world_.random.percent(50);
  std::vector<size_t> moments;
  for (size_t count = 1; count <= log.size(); ++count) {
    const std::optional<records::Record>& record = log[count - 1].second.record;
    if (!record) continue;
    const bool planned = record->has_migration() && record->migration().view().ended_at() == 0;
    if (seeks_death ? record->host().declared_dead() : planned) moments.push_back(count);
  }
  return moments.empty() || world_.random.percent(30) ? world_.random.below(log.size() + 1)
                                                      : world_.random.pick(moments);
}

void FaultInjector::roll_back_store(Machine& host, Machine& other) {
  Store& store = world_.store;
  store.roll_back(moment_to_restore());
  world_.checker.on_rollback();
  world_.trace("  to {} writes", store.log.size());
  // A host that the store calls dead again would soon show that it is not, unless it is silent.
  for (Machine& machine : world_.machines) {
    const auto record = store.contents.records.find("host/" + machine.name);
    if (record == store.contents.records.end() || !record->second.host().declared_dead()) continue;
    if (world_.random.percent(70)) bury_alive(machine, other);
  }
  // Replicas that restart with it remember no term either.
  if (world_.random.percent(50)) return crash_controller(host, other);
  if (world_.random.percent(50)) return;
  for (Controller& controller : world_.controllers) {
    controller.kill();
    undo_after(a_while(), [&controller] { controller.start(); });
  }
}

// One host stays silent for minutes, while the store and the other hosts forget that it exists.
void FaultInjector::forget_host(Machine& host, Machine& other) {
  sever({host.node}, every_node_, false, world_.random.scale(5s, 90s));
  for (Machine& machine : world_.machines) {
    if (&machine != &host && world_.random.percent(80)) power_off(machine, other);
  }
  roll_back_store(host, other);
  // As if it had joined since that moment.
  if (world_.random.percent(70)) world_.store.apply({"host/" + host.name});
}

// Cut off for so long that a careless operator will declare it dead.
void FaultInjector::bury_alive(Machine& host, Machine& /*other*/) {
  sever({host.node}, every_node_, false, 4s + world_.random.up_to(4s));
}

// The intruder lets a new leader hear the others first, so that it can lie in its first report.
void FaultInjector::ambush_new_leader(Machine& host, Machine& other) {
  world_.random.percent(50) ? roll_back_store(host, other) : some_controller().kill();
  undo_after(world_.random.up_to(1s), [this] {
    for (Controller& controller : world_.controllers) controller.start();
  });
  sever({intruder_->node}, every_node_, false, 2s + world_.random.up_to(6s));
}

// Each other host may fail while it forwards for these two.
void FaultInjector::cut_pair_and_fail_third(Machine& host, Machine& other) {
  const Duration length = 500ms + a_while();
  sever({host.node}, {other.node}, world_.random.percent(40), length);
  for (Machine& third : world_.machines) {
    if (&third == &host || &third == &other || world_.random.percent(40)) continue;
    const auto fault = world_.random.one_of<Fault>(
        {&FaultInjector::crash_agent, &FaultInjector::freeze, &FaultInjector::power_off,
         &FaultInjector::cut_pair, &FaultInjector::renumber});
    undo_after(world_.random.up_to(length), [=, this, &third, &host] {
      world_.trace("FAULT of a third host: {}", third.name);
      (this->*fault)(third, host);
    });
  }
}

void FaultInjector::lie(Machine& host, Machine& /*other*/) {
  ++host.liars;
  undo_after(a_while(), [&host] { --host.liars; });
}

// A controller with a bug gives a host any verdict at all about each of its migrations.
void FaultInjector::misjudge(Machine& host, Machine& /*other*/) {
  if (!host.agent) return;
  using Verdict = wire::Orders::Verdict;
  wire::Orders orders;
  for (const auto& [key, guest] : host.guests) {
    Verdict& verdict = *orders.add_verdicts();
    verdict.set_kind(world_.random.one_of(
        {Verdict::COMPLETED, Verdict::COMPLETED, Verdict::SOURCE_DEAD, Verdict::DESTINATION_DEAD}));
    const bool inbound = verdict.kind() == Verdict::SOURCE_DEAD;
    const wire::MigrationSpec spec =
        inbound ? guest->block.inbound.spec() : guest->block.outbound.spec();
    verdict.set_migration(spec.id());
    verdict.set_proof(std::string(guest->block.outbound.lock.view()));
    if (verdict.kind() == Verdict::COMPLETED || spec.id().empty()) continue;
    world_.checker.on_false_declaration(
        world_.machine(inbound ? spec.source() : spec.destination()).node);
  }
  host.process.after(0ns, [&host, orders] { host.agent->host().obey(orders); });
}

}  // namespace ferry::sim
