#include "tests/sim/liar.h"

#include "tests/sim/world.h"
#include "wire/vm.h"

namespace ferry::sim {
namespace {

// The victim's real migration with the liar put in, or one that never was.
wire::MigrationSpec invent_migration(World& world, const Machine& liar, const Guest& victim,
                                     const wire::VmSpec& vm, wire::Role role) {
  Random& random = world.random;
  wire::MigrationSpec spec = victim.block.outbound.spec();
  if (spec.id().empty() || is_made_up(vm.vm()) || random.percent(50))
    spec.set_id(fmt::format("made-up-{}", random.word()));
  *spec.mutable_vm() = vm;
  spec.set_generation(victim.generation + random.below(3) - 1);
  const Machine& other =
      random.percent(70) ? world.machines[victim.node] : random.pick(world.machines);
  const Machine& source = role == wire::SOURCE ? liar : other;
  const Machine& destination = role == wire::SOURCE ? other : liar;
  spec.set_source(source.name);
  spec.set_source_incarnation(source.state.incarnation());
  spec.set_destination(destination.name);
  spec.set_destination_incarnation(destination.state.incarnation());
  return spec;
}

void add_claim(World& world, const Machine& liar, const Guest& victim, const wire::VmSpec& vm,
               wire::Report& claims) {
  Random& random = world.random;
  const wire::Role role = random.one_of({wire::SOURCE, wire::DESTINATION});
  const wire::MigrationSpec spec = invent_migration(world, liar, victim, vm, role);
  const uint64_t kind = random.below(3);
  if (kind == 0) {
    wire::GuestReport& guest = *claims.add_guests();
    *guest.mutable_spec() = vm;
    guest.set_generation(victim.generation + random.below(4) - 1);
    guest.set_state(random.one_of({guest.RUNNING, guest.RUNNING, guest.RUNNING, guest.SPLIT,
                                   guest.FROZEN, guest.INCOMING, guest.KEPT, guest.ORPHANED}));
    guest.set_arrived_by(spec.id());
    guest.add_proofs(std::string(victim.block.outbound.lock.view()));
  } else if (kind == 1) {
    wire::MigrationReport& migration = *claims.add_migrations();
    *migration.mutable_spec() = spec;
    migration.set_role(role);
    migration.set_committed(random.percent(75));
    migration.set_state(migration.committed() ? random.one_of({wire::TRANSFERRING, wire::FINISHING})
                                              : wire::PREPARING);
  } else {
    wire::Outcome& outcome = *claims.add_outcomes();
    outcome.set_id(spec.id());
    outcome.set_vm(vm.vm());
    outcome.set_generation(victim.generation);
    outcome.set_result(
        random.one_of({outcome.COMPLETED, outcome.ABORTED, outcome.LOST, outcome.DIED}));
    outcome.set_role(role);
    *outcome.mutable_migration() = spec;
  }
}

}  // namespace

Liar::Liar(World& world) : world_(world), constancy_percent_(world.random.one_of({0, 70, 97})) {}

wire::Report Liar::claims(const Machine& host, const fleet::Cell& leader,
                          const std::set<std::string>& known_ids) {
  wire::Report claims;
  for (const Machine& machine : world_.machines) {
    for (const auto& [key, guest] : machine.guests) {
      const auto moves = leader.migrations({.host = host.name, .vm = key.first});
      const bool sent_there = std::ranges::any_of(moves, [](const api::Migration& move) {
        return move.state() != move.completed && move.state() != move.aborted;
      });
      if (sent_there || !world_.checker.is_stranger_to(key.first, host.node)) continue;
      wire::VmSpec vm = guest->spec;
      if (!known_ids.contains(vm.vm()) && !world_.mix.insider) {
        vm.set_name(wire::name_of(guest->spec));
        vm.set_vm("made-up-" + vm.name());
      }
      const auto [story, is_new] = stories_.try_emplace({host.node, vm.vm()});
      if (is_new || !world_.random.percent(constancy_percent_)) {
        story->second.Clear();
        for (uint64_t count = world_.random.between(1, 2); count > 0; --count) {
          add_claim(world_, host, *guest, vm, story->second);
        }
      }
      claims.MergeFrom(story->second);
    }
  }
  return claims;
}

}  // namespace ferry::sim
