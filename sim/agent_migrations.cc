#include "sim/agent.h"
#include "sim/world.h"

namespace ferry::sim {

void Agent::migrate(const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const bool is_source = spec.source() == machine_.name;
  const bool known = migrations_.contains(spec.id()) || machine_.outcomes.contains(spec.id()) ||
                     acknowledged_.contains(spec.id());
  if (!known && !order.ticket().empty()) is_source ? offer(order) : prepare(order);

  const Tenant* tenant = is_source ? find(spec.vm().vm(), spec.generation()) : nullptr;
  Outbound* outbound = tenant ? tenant->outbound : nullptr;
  if (outbound && outbound->side().spec().id() == spec.id() && !order.wait()) {
    outbound->step([&](Time) { outbound->side().allow_handover(); });
  }
}

void Agent::offer(const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  Tenant* tenant = find(spec.vm().vm(), spec.generation());
  if (tenant && !tenant->known) return;
  if (!tenant || tenant->state() != wire::GuestReport::RUNNING || tenant->outbound ||
      tenant->guest->block.outbound.spec().id() == spec.id()) {
    wire::Outcome outcome;
    outcome.set_id(spec.id());
    outcome.set_result(wire::Outcome::ABORTED);
    outcome.set_vm(spec.vm().vm());
    outcome.set_generation(spec.generation());
    *outcome.mutable_migration() = spec;
    outcome.set_reason("the guest is not at rest here");
    return add_outcome(outcome);
  }
  if (tenant->inbound) world_.reach("moved on before its last source had heard");
  ControlBlock& block = tenant->guest->block;
  std::ranges::fill(block.copied.words, 0);
  migration::Source::offer(block.outbound, order);
  machine_.may_crash(CrashPoint::kHostWork);
  begin_outbound(*tenant);
  world_.nemesis.on_milestone(spec);
}

void Agent::begin_outbound(Tenant& tenant) {
  Outbound& outbound = outbounds_.emplace_back(world_, machine_, *tenant.guest);
  migrations_[outbound.side().spec().id()] = tenant.outbound = &outbound;
  set_epitaph(*tenant.guest, &outbound);
  tenant.guest->wake();
  outbound.step();
  report_soon();
}

void Agent::reopen(Tenant& tenant) {
  world_.reach("kept image served again");
  world_.referee.on_ledger_broken(tenant.guest->spec.vm());
  tenant.kept = false;
  migration::Source::reopen(tenant.guest->block.outbound);
  begin_outbound(tenant);
}

void Agent::prepare(const wire::Orders::Migrate& order) {
  const wire::VmSpec& spec = order.spec().vm();
  const uint64_t generation = order.spec().generation() + 1;
  if (find(spec.vm(), generation)) return;

  const uint64_t receiver = world_.random.word() | 1;
  if (!has_room(spec)) {
    world_.reach("refused for want of room");
    ControlBlock& block = guestless_blocks_.emplace_back(spec.pages());
    migration::Destination::prepare(block.inbound, order, receiver);
    Inbound& inbound = begin_inbound(block, nullptr);
    return inbound.step([&](Time) { inbound.side().refuse("no room"); });
  }
  machine_.may_crash(CrashPoint::kHostWork);
  Guest& guest = machine_.spawn(spec, generation);
  migration::Destination::prepare(guest.block.inbound, order, receiver);
  world_.referee.on_incoming(guest);
  machine_.may_crash(CrashPoint::kHostWork);
  Inbound& inbound = begin_inbound(guest.block, &guest);
  set_epitaph(guest, &inbound);
  watch(guest, /*known=*/true).inbound = &inbound;
}

Inbound& Agent::begin_inbound(ControlBlock& block, Guest* guest) {
  Inbound& inbound = inbounds_.emplace_back(world_, machine_, block, guest);
  migrations_[inbound.side().spec().id()] = &inbound;
  report_soon();
  return inbound;
}

void Agent::on_end(const wire::Outcome& outcome) {
  const Migration* migration = migrations_.extract(outcome.id()).mapped();
  const bool is_source = outcome.role() == wire::SOURCE;
  const bool completed = outcome.result() == wire::Outcome::COMPLETED;
  add_outcome(outcome);

  Tenant* tenant = find(outcome.vm(), outcome.generation());
  if (!tenant || (tenant->outbound != migration && tenant->inbound != migration)) return;
  if (is_source) tenant->outbound = nullptr;
  if (!is_source) tenant->inbound = nullptr;
  ControlBlock& block = tenant->guest->block;
  if (is_source == completed) {
    destroy(*tenant, outcome);
  } else if (outcome.result() == wire::Outcome::LOST) {
    tenant->kept = true;
  } else {
    if (is_source) block.outbound.phase = migration::SourcePhase::kNone;
    if (!is_source) block.inbound.phase = migration::DestinationPhase::kNone;
    machine_.may_crash(CrashPoint::kHostWork);
    set_epitaph(*tenant->guest, tenant->outbound);
  }
}

Socket& Agent::accept_lane(Machine& caller) {
  Socket& theirs = world_.network.connect(Socket::Use::kLane, caller.node, caller.process,
                                          machine_.node, machine_.process);
  theirs.peer().on_packet = [this, &socket = theirs.peer()](const Packet& packet) {
    if (std::holds_alternative<Handshake>(packet)) socket.send(Handshake{});
    if (const auto* parcel = std::get_if<Parcel>(&packet)) on_first_frame(socket, parcel->frame);
  };
  return theirs;
}

void Agent::on_first_frame(Socket& socket, const wire::Frame& frame) {
  socket.on_packet = [](Packet&) {};
  const wire::Hello& hello = frame.message.hello();
  const auto found = migrations_.find(hello.migration());
  if (found != migrations_.end()) {
    return static_cast<Outbound*>(found->second)->greet(socket, frame);
  }

  for (auto& [key, tenant] : guests_) {
    if (tenant.kept && tenant.guest->block.outbound.receiver == hello.receiver()) {
      reopen(tenant);
      return socket.close();
    }
    if (!tenant.known && key.first == hello.vm()) {
      world_.reach("farewell withheld");
      return socket.close();
    }
  }
  world_.reach("farewell from an agent with no record");
  say_farewell(socket, frame.epoch);
}

void Agent::replay_hello() {
  if (!inbounds_.empty()) inbounds_.back().replay_hello();
}

}  // namespace ferry::sim
