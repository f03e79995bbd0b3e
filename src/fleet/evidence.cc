#include "fleet/evidence.h"

#include "fleet/census.h"

namespace ferry::fleet {
namespace {

using Guest = wire::GuestReport;

// A frozen image can't once a later generation has started.
bool could_run(const Vm& vm, const Copy& copy) {
  return !is_kept(copy.state) && copy.generation >= vm.record.generation();
}

// Of the hosts that we know it to have been on or bound for, none has more than a frozen image.
bool trail_has_ended(const Inventory& inventory, const Vm& vm) {
  const auto could_prepare = [&](const MigrationId& id) {
    return !destination_gone(inventory.migrations.at(id), &vm);
  };
  const auto holds_it = [&](const Copy& copy) {
    return copy.state != Guest::FROZEN && could_run(vm, copy);
  };
  return std::ranges::none_of(vm.copies, holds_it) &&
         std::ranges::none_of(vm.migrations, could_prepare) && host_has_answered(vm);
}

const Host* overdue_host(const Inventory& inventory, const Vm& vm) {
  const auto overdue = [&](const Host* host) {
    return inventory.silence(*host) >= inventory.settings.presume_lost_after;
  };
  for (const MigrationId& id : vm.migrations) {
    const Migration& migration = inventory.migrations.at(id);
    if (overdue(migration.source.host)) return migration.source.host;
    const bool may_be_there = migration.committed() || source_gone(migration, &vm);
    if (may_be_there && overdue(migration.destination.host)) return migration.destination.host;
  }
  return overdue(vm.host) ? vm.host : nullptr;
}

std::string silence_of(const Host& host) {
  return host.record.name() + (host.record.declared_dead()
                                   ? " was declared dead to an earlier leader, but may be back"
                                   : " has long been silent");
}

}  // namespace

std::string why_gone(const Host& host, uint64_t incarnation) {
  const std::string& name = host.record.name();
  if (host.record.declared_dead()) return name + " was declared dead";
  if (host.proven_off) return name + " has no power";
  if (host.lost_boot(incarnation)) return name + " has rebooted";
  return name + " no longer has the image";
}

// The source had the image before the migration existed, so any believed report will do.
bool source_gone(const Migration& migration, const Vm* vm) {
  const Host& host = *migration.source.host;
  if (host.lost_boot(migration.spec().source_incarnation())) return true;
  return host.heard() && !migration.source.listed &&
         !(vm && vm->copy_on(host, migration.spec().generation()));
}

bool destination_gone(const Migration& migration, const Vm* vm) {
  const Migration::Side& side = migration.destination;
  if (side.host->lost_boot(migration.spec().destination_incarnation())) return true;
  const Copy* copy = vm ? vm->copy_on(*side.host, migration.spec().generation() + 1) : nullptr;
  // An orphan carries on as soon as it reaches its source.
  const bool given_up = copy && copy->state == Guest::ORPHANED && source_gone(migration, vm);
  if (side.listed || (copy && !given_up)) return false;
  if (migration.ours() && side.ordered_at == 0) return migration.ticket.empty();
  return side.host->heard() &&
         side.host->as_of >= std::max(side.ordered_at, migration.committed_at);
}

bool source_gave_up(const Migration& migration, const Vm& vm) {
  const Migration::Side& side = migration.source;
  const Copy* copy = vm.copy_on(*side.host, migration.spec().generation());
  return copy && copy->state == Guest::RUNNING && !side.listed &&
         side.host->as_of >= side.ordered_at;
}

bool host_has_answered(const Vm& vm) {
  const Host& host = *vm.host;
  if (host.dead()) return host.proven_dead();
  return host.heard() && host.as_of >= vm.placed_at;
}

bool is_accounted_for(const Inventory& inventory, const Vm& vm) {
  const bool given_up = vm.record.life() == Life::DELETING && vm.asked_here;
  return vm.tracked || given_up || vm.record.life() == Life::LOST ||
         (inventory.census_done && inventory.hosts_are_listed);
}

bool is_beyond_hope(const Inventory& inventory, const Vm& vm) {
  return std::ranges::none_of(vm.copies, [&](const Copy& copy) { return could_run(vm, copy); }) &&
         trail_has_ended(inventory, vm) && is_accounted_for(inventory, vm);
}

bool has_both_halves(const Vm& vm) {
  const Copy* running = vm.copy_on(*vm.host, vm.record.generation());
  return running && running->state == Guest::SPLIT &&
         std::ranges::any_of(vm.copies, [&](const Copy& copy) {
           return copy.generation + 1 == running->generation &&
                  (copy.state == Guest::FROZEN || copy.state == Guest::KEPT);
         });
}

bool has_vanished(const Inventory& inventory, const Vm& vm) {
  const bool unwanted = vm.record.life() == Life::DELETING && vm.migrations.empty();
  return !is_accounted_for(inventory, vm) && !vm.is_settled() && !unwanted &&
         (inventory.census_done || inventory.census_overdue) && trail_has_ended(inventory, vm);
}

std::string why_presumed_lost(const Inventory& inventory, const Vm& vm) {
  if (has_vanished(inventory, vm)) {
    const Host* host = inventory.hosts_are_listed ? uncounted_host(inventory) : nullptr;
    return "no host that answers has it, but " +
           (host ? silence_of(*host) : "without a hosts file there may be others");
  }
  const Host* host = vm.is_settled() ? nullptr : overdue_host(inventory, vm);
  return host ? silence_of(*host) + "; the guest will carry on if it returns" : "";
}

}  // namespace ferry::fleet
