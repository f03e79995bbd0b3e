#include "tests/sim/controller.h"

#include "core/fleet/testing/invariants.h"
#include "tests/sim/world.h"
#include "wire/receipt.h"

namespace ferry::sim {
namespace {

constexpr Duration kLease = 2s;
// Longer than the lease, so that two replicas may both believe that they lead.
constexpr Duration kPatienceForStore = 4s;

}  // namespace

void Store::apply(const fleet::Write& write) {
  if (write.record) contents.records[write.key] = *write.record;
  if (!write.record) contents.records.erase(write.key);
  log.emplace_back(contents.term, write);
}

void Store::roll_back(size_t writes_kept) {
  log.resize(writes_kept);
  contents = {};
  for (const auto& [term, write] : std::exchange(log, {})) {
    contents.term = term;
    apply(write);
  }
  lease_id = 0;
  ++rollbacks;
  rolled_back = true;
}

Controller::Controller(World& world, Node node)
    : node(node), process(world.scheduler), world_(world) {}

void Controller::start() {
  if (process.alive()) return;
  process.start();
  process.after(world_.random.up_to(100ms), [this] { keep_seat(); });
}

void Controller::kill() {
  step_down("it was killed");
  process.kill();
  highest_term_ = 0;
}

const fleet::Cell* Controller::leading_cell() const {
  return cell_ && lease_id_ == world_.store.lease_id && !process.frozen() ? &*cell_ : nullptr;
}

bool Controller::reaches_store() const { return world_.network.connects(node, world_.store_node); }

void Controller::keep_seat() {
  process.after(200ms + world_.random.up_to(300ms), [this] { keep_seat(); });
  Store& store = world_.store;
  if (!reaches_store()) {
    if (process.now() - store_heard_at_ > kPatienceForStore) step_down("the store is out of reach");
    return;
  }
  store_heard_at_ = process.now();
  if (!cell_) {
    if (world_.scheduler.now() >= store.lease_ends_at) take_lease();
  } else if (store.lease_id == lease_id_) {
    store.lease_ends_at = world_.scheduler.now() + kLease;
  } else {
    later(world_.random.up_to(1s), [this] { step_down("another replica has the lease"); });
  }
}

void Controller::take_lease() {
  Store& store = world_.store;
  for (const Controller& replica : world_.controllers) {
    if (replica.reaches_store()) highest_term_ = std::max(highest_term_, replica.highest_term_);
  }
  highest_term_ = store.contents.term = std::max(store.contents.term, highest_term_) + 1;
  lease_id_ = store.lease_id = world_.random.word() | 1;
  store.lease_ends_at = world_.scheduler.now() + kLease;
  if (std::exchange(store.rolled_back, false)) {
    world_.conduct.on_amnesia();
    world_.trials.on_store_forgot();
    world_.reach("leader from a rolled-back or empty store");
  }
  world_.trials.on_new_leader();
  std::vector<records::Record> records;
  for (const auto& [key, record] : store.contents.records) records.push_back(record);
  world_.trace("c{} leads in term {}, from {} records", node, highest_term_, records.size());

  const auto check = [this, check_soaks = SoakCheck(world_),
                      check_places = PlacementCheck(world_)](const fleet::Model& model) mutable {
    fleet::check_invariants(model);
    world_.widths.on_look(model);
    check_soaks(model);
    check_places(model);
  };
  // Its wall clock may be wrong by minutes, either way.
  const double unix_s = 1e9 + to_seconds(world_.scheduler.elapsed() + world_.random.up_to(600s));
  cell_.emplace(fleet::Leadership{CellId("default"), Term(highest_term_), process.now(), unix_s,
                                  [&random = world_.random] { return random.word(); },
                                  world_.restores ? store.rollbacks + 1 : 0},
                fleet::Settings{.power_probe = world_.mix.power_probe,
                                .patch_command = world_.patch_command.exists(),
                                .health_command = world_.patch_command.exists(),
                                .check = check},
                records);
  std::vector<fleet::ListedHost> hosts;
  for (const Machine& machine : world_.machines) {
    hosts.push_back({machine.name, machine.state.rack()});
  }
  cell_->set_hosts(hosts);
  read_rules();
  world_.conduct.on_new_leader(*cell_);
  poll_due_ = false;
  tick();
}

void Controller::read_rules() {
  if (cell_) cell_->set_rules(world_.conduct.rules());
}

void Controller::step_down(std::string_view reason) {
  if (!cell_) return;
  world_.trace("c{} steps down: {}", node, reason);
  cell_.reset();
  seen_running_.clear();
  sought_deletions_.clear();
  losses_.clear();
  lease_id_ = 0;
  links_.clear();
  world_.network.close_all(node);
}

void Controller::later(Duration delay, Task task) {
  process.after(delay, [this, lease_id = lease_id_, task = std::move(task)] {
    if (lease_id == lease_id_) task();
  });
}

Socket* Controller::accept(Machine& host, bool fallback) {
  if (!process.alive() || process.frozen() || !world_.network.connects(host.node, node, fallback)) {
    return nullptr;
  }
  highest_term_ = std::max(highest_term_, host.state.highest_term());
  if (!cell_) return nullptr;
  Socket& theirs = world_.network.connect(Socket::Use::kControl, host.node, host.process, node,
                                          process, {fallback});
  theirs.peer().on_packet = [this, &host, &socket = theirs.peer()](const Packet& packet) {
    on_packet(HostId(host.name), socket, packet);
  };
  return &theirs;
}

void Controller::on_packet(const HostId& host, Socket& socket, const Packet& packet) {
  const Time now = process.now();
  if (const auto* report = std::get_if<wire::Report>(&packet)) {
    if (world_.tracing) world_.trace("      c{} hears {}", node, report->ShortDebugString());
    hear(*report, now);
  } else if (std::holds_alternative<Handshake>(packet)) {
    if (links_.contains(host)) links_[host].socket->close();
    links_[host] = {&socket, now};
    socket.send(Handshake{});
    cell_->handle_connected(host, now);
  } else if (links_.contains(host) && links_[host].socket == &socket) {
    links_.erase(host);
    cell_->handle_disconnected(host, now);
  }
  if (std::exchange(poll_due_, true)) return;
  later(world_.random.up_to(5ms), [this] {
    poll_due_ = false;
    poll();
  });
}

// A leader that has yet to see a guest can't tell a false claim to it from a move that its store
// has forgotten. So a liar is given a guest's id only while this leader, having seen that guest
// run, has not deleted it. An insider has them all, and the checker demands less of the API.
void Controller::hear(wire::Report report, Time now) {
  const Machine& host = world_.machine(report.host());
  std::erase_if(seen_running_, [&](const std::string& id) { return !cell_->vm(VmId(id)); });
  for (const wire::Outcome& outcome : report.outcomes()) {
    const bool had_process = outcome.has_migration() || outcome.has_spec();
    if (outcome.result() == outcome.LOST || (outcome.result() == outcome.DIED && had_process)) {
      // Either of these would make the host forget it.
      losses_[{host.name, outcome.id()}] = outcome.vm();
      losses_[{host.name, wire::receipt_for(outcome)}] = outcome.vm();
    }
  }
  if (host.liars > 0) {
    const wire::Report claims = world_.liar.claims(host, *cell_, seen_running_);
    if (world_.tracing) world_.trace("      and the lies {}", claims.ShortDebugString());
    world_.checker.on_lies(claims, seen_running_);
    report.MergeFrom(claims);
  }
  cell_->handle_report(std::move(report), now);
  for (const auto& [key, guest] : host.guests) {
    if (seen_running_.contains(key.first)) continue;
    const std::optional<api::Vm> vm = cell_->vm(VmId(key.first));
    if (vm && vm->state() == api::Vm::running) {
      seen_running_.insert(key.first);
    }
  }
}

void Controller::command(const api::Command& command) {
  if (world_.tracing) world_.trace("c{} is asked: {}", node, command.ShortDebugString());
  if (command.has_uncordon_host() &&
      world_.patch_command.is_running(world_.machine(command.uncordon_host()))) {
    return;  // the real controller refuses it while the host's lock is held
  }
  world_.trials.on_command(command);
  cell_->handle_command(fleet::CommandId(), command, process.now());
  if (const std::string& name = command.delete_vm(); world_.checker.knows(name)) {
    const std::optional<api::Vm> vm = cell_->vm(VmId(name));
    const api::CellStatus status = cell_->status();
    const auto names_it = [&](const api::Concern& concern) {
      return concern.kind() == api::Concern::guest_presumed_lost &&
             std::ranges::count(concern.subjects(), vm->id()) > 0;
    };
    // The deletion of a guest that is still sought counts only once the store has it.
    if (vm && std::ranges::any_of(status.concerns(), names_it)) {
      sought_deletions_.insert(name);
    } else if (!vm || vm->state() == api::Vm::deleting) {
      world_.checker.on_delete_accepted(name);
    }
  }
  poll();
}

void Controller::tick() {
  later(100ms, [this] { tick(); });
  const Time now = process.now();
  std::erase_if(links_, [&](auto& entry) {
    auto& [host, link] = entry;
    if (now - link.heard_at < 2s || link.socket->hears_peer()) return false;
    link.socket->close();
    cell_->handle_disconnected(host, now);
    return true;
  });
  for (auto& [host, link] : links_) {
    if (link.socket->hears_peer()) link.heard_at = now;
  }
  poll();
}

void Controller::poll() {
  fleet::Effects effects = cell_->poll(process.now());
  if (effects.superseded_by) {
    world_.reach("leader superseded by a host's term");
    highest_term_ = std::max(highest_term_, effects.superseded_by->value);
    return step_down("a host has obeyed another");
  }
  if (leading_cell()) {
    world_.conduct.on_effects(*cell_, effects);
    world_.trials.on_poll(*cell_, effects);
  }
  for (const api::Event& event : effects.events) {
    world_.trace("c{} announces {} {}: {}", node, event.kind(), event.state(), event.message());
    world_.checker.on_event(event);
    world_.person.on_event(event);
  }
  for (const auto& [id, reply] : effects.replies) {
    if (reply.has_error()) world_.trace("c{} answers: {}", node, reply.error().message());
  }
  for (auto& [host, orders] : effects.orders) {
    for (const std::string& receipt : orders.acknowledged_outcomes()) {
      const auto loss = losses_.find({host.value, receipt});
      if (loss != losses_.end()) world_.checker.on_loss_acknowledged(loss->second, *cell_);
    }
    if (links_.contains(host)) links_[host].socket->send(std::move(orders));
  }
  for (const fleet::Probe& asked : effects.probes) probe(asked);
  for (const fleet::Patch& patch : effects.patches) {
    Machine& host = world_.machine(patch.host.value);
    if (leading_cell() && patch.step == fleet::Patch::Step::kPatch &&
        host.state.incarnation() == patch.incarnation.value) {
      world_.checker.on_called_safe(host.node);
    }
    if (world_.patch_command.exists()) run_command(patch);
  }
  if (!effects.writes.empty()) write(std::move(effects.writes));
}

void Controller::note_recorded(const records::Record& record) {
  if (record.has_vm()) world_.checker.on_recorded(record.vm());
  const std::string& deleted =
      record.vm().deletion_asked() ? record.vm().spec().vm() : record.deletion().vm();
  if (sought_deletions_.erase(deleted) > 0) world_.checker.on_delete_accepted(deleted);
}

// Splits the writes into transactions at random, so that a leader may be deposed between any two.
void Controller::write(std::vector<fleet::Write> writes) {
  later(world_.random.up_to(world_.mix.store_latency),
        [this, writes = std::move(writes)]() mutable {
          if (!reaches_store()) return later(200ms, [this, writes] { write(writes); });
          if (world_.store.lease_id != lease_id_) {
            world_.reach("leader's writes cut short");
            return step_down("a write was refused");
          }
          const auto count = world_.random.percent(20) ? 1 : std::ssize(writes);
          for (const fleet::Write& one : std::span(writes).first(count)) {
            world_.store.apply(one);
            if (one.record) note_recorded(*one.record);
          }
          writes.erase(writes.begin(), writes.begin() + count);
          if (!writes.empty()) return write(std::move(writes));
          later(world_.random.up_to(world_.mix.store_latency), [this] {
            cell_->handle_written();
            poll();
          });
        });
}

// The answer is true when it is given, and may be stale when it arrives.
// As in the real controller, it waits for the host's lock, and then confirms the order again.
void Controller::run_command(const fleet::Patch& patch) {
  later(world_.random.up_to(500ms), [this, patch] {
    using Step = fleet::Patch::Step;
    Machine& host = world_.machine(patch.host.value);
    PatchCommand& command = world_.patch_command;
    const auto done = [this, patch, &host, lease_id = lease_id_](const std::string& failure) {
      if (lease_id != lease_id_) return;
      later(0s, [=, this, &host] {
        if (patch.step == Step::kPatch && failure.empty()) {
          world_.trials.on_patch_seen_to_succeed(host);
        }
        cell_->handle_patched(patch, failure, process.now(), /*is_settled=*/true);
      });
    };
    if (patch.step == Step::kCheckHealth) return done(command.draw_failure());
    if (command.is_running(host) || !leading_cell()) return run_command(patch);
    if (!cell_->confirm_patch(patch, process.now())) return;
    if (host.closed && host.patch_level == "new") world_.reach("patch run again");
    world_.trials.on_patch_begun(host, patch.job);
    command.run(host, done);
  });
}

void Controller::probe(const fleet::Probe& probe) {
  later(world_.random.scale(1ms, 500ms), [this, probe] {
    fleet::Power power = fleet::Power::kUnknown;
    if (world_.random.percent(90)) {
      power = world_.machine(probe.host.value).powered ? fleet::Power::kOn : fleet::Power::kOff;
    }
    later(world_.random.scale(1ms, 2s), [this, probe, power] {
      if (power == fleet::Power::kOff) {
        world_.trace("c{} learns that {} was off", node, probe.host.value);
        world_.reach("probe found a host off");
      }
      cell_->handle_probe(probe, power, process.now());
    });
  });
}

}  // namespace ferry::sim
