#include "fleet/orders.h"

#include "fleet/proofs.h"
#include "fleet/verdicts.h"

namespace ferry::fleet {
namespace {

using wire::Orders;

constexpr Duration kResendAfter = 500ms;
// The agents normally finish by themselves; a relay is only for when they can't.
constexpr Duration kRelayDelay = 1s;

Orders::Service service_for(const Inventory& inventory, const Host& host) {
  const records::Host& record = host.record;
  if (record.quarantined()) return Orders::CORDONED;
  if (host.lift_cordon) return Orders::IN_SERVICE;
  const Job* job = inventory.job_of(host);
  const bool kept_empty = record.cordoned() || record.evacuated();
  if (job == nullptr || record.phase() >= Phase::DONE) {
    return kept_empty ? Orders::DRAINING : Orders::UNCHANGED;
  }
  if (job->is(api::JobRequest::evacuate)) return Orders::DRAINING;
  // A rolling job's host must not latch "safe to reboot" before its turn to go down.
  switch (record.phase()) {
    case Phase::WAITING:
      return kept_empty ? Orders::CORDONED : Orders::UNCHANGED;
    case Phase::EMPTYING:
      return Orders::CORDONED;
    default:
      return Orders::DRAINING;
  }
}

void add_guests(Inventory& inventory, const Host& host, Orders& orders) {
  for (const Vm* vm : host.vms) {
    // Only until the host has answered: a guest that died since must not be made again. And only to
    // the boot that was meant, for a later one may answer orders that lacked it.
    if (vm->record.life() == Life::CREATING && vm->asked_here && host.as_of < vm->placed_at &&
        vm->record.incarnation() == host.record.incarnation()) {
      Orders::Create& create = *orders.add_create();
      *create.mutable_spec() = vm->record.spec();
      create.set_workload(vm->workload);
    }
    if (!vm->verification_id.empty()) {
      Orders::Verify& verify = *orders.add_verify();
      verify.set_id(vm->verification_id);
      verify.set_vm(vm->id().value);
    }
  }
  if (host.record.quarantined()) return;  // it destroys nothing until an operator has looked
  for (const wire::GuestReport& guest : host.report.guests()) {
    const Vm* vm = inventory.find_vm(host, guest.spec().vm());
    if (vm == nullptr) continue;
    if (const auto completion = completion_of(*vm, guest)) {
      const Migration* migration = inventory.find_migration(host, guest.leaving_by());
      if (!migration || inventory.now >= migration->ended_at + kRelayDelay) {
        *orders.add_verdicts() = *completion;
      }
    }
    if (vm->record.life() == Life::DELETING && vm->asked_here) {
      Orders::Delete& remove = *orders.add_remove();
      remove.set_vm(guest.spec().vm());
      remove.set_generation(guest.generation());
    }
  }
}

// The ticket goes to a side only until it answers, so a late order can't bring a migration back.
void add_migration(const Inventory& inventory, const Host& host, Migration& migration,
                   Orders& orders) {
  if (migration.committed() || !migration.abort_reason.empty()) return;
  const bool is_source = migration.source.host == &host;
  Migration::Side& side = is_source ? migration.source : migration.destination;
  const uint64_t incarnation = is_source ? migration.spec().source_incarnation()
                                         : migration.spec().destination_incarnation();
  if (host.claimed.value != incarnation) return;
  if (!is_source && side.ordered_at == 0 && !migration.ticket.empty() && migration.source.listed) {
    side.ordered_at = inventory.stamp;
  }
  const bool offer = !migration.ticket.empty() && host.as_of < side.ordered_at;
  if (!offer && !(is_source && side.listed && migration.released)) return;

  Orders::Migrate& order = *orders.add_migrate();
  *order.mutable_spec() = migration.spec();
  if (offer) order.set_ticket(migration.ticket);
  order.set_wait(is_source && !migration.released);
}

Orders orders_for(Inventory& inventory, const Host& host) {
  Orders orders;
  orders.set_term(inventory.reign.term.value);
  orders.set_incarnation(host.claimed.value);
  // Until we know what this boot of the host has, we ask only for an echo.
  if (!host.heard() || host.dead() || host.claimed.value != host.record.incarnation()) {
    return orders;
  }

  orders.set_service(service_for(inventory, host));
  add_guests(inventory, host, orders);
  for (Migration* migration : host.migrations) add_migration(inventory, host, *migration, orders);
  for (const wire::MigrationReport& report : host.report.migrations()) {
    const Migration* migration = inventory.find_migration(host, report.spec().id());
    if (migration == nullptr) continue;
    const auto verdict = verdict_for(inventory, *migration, report.role());
    if (verdict && (!host.record.quarantined() || verdict->kind() == Orders::Verdict::ABORT)) {
      *orders.add_verdicts() = *verdict;
    }
  }
  for (const wire::Outcome& outcome : host.report.outcomes()) {
    orders.add_acknowledged_outcomes(outcome.id());
  }
  return orders;
}

}  // namespace

void issue_orders(Inventory& inventory) {
  for (const HostId& id : std::exchange(inventory.orders_due, {})) {
    Host& host = inventory.hosts.at(id);
    if (!host.connected || host.claimed == Incarnation()) continue;
    Orders orders = orders_for(inventory, host);
    std::string content = orders.SerializeAsString();
    // An echo is not enough: an agent that has just restarted drops what it is told about a guest
    // that has yet to answer it.
    const bool unfinished = host.as_of < host.sent || orders.migrate_size() > 0 ||
                            orders.verdicts_size() > 0 || orders.remove_size() > 0 ||
                            orders.acknowledged_outcomes_size() > 0;
    const bool repeat = unfinished && inventory.now - host.sent_at >= kResendAfter;
    if (content == host.last_orders && !host.must_echo && !repeat) continue;

    host.last_orders = std::move(content);
    host.must_echo = false;
    host.sent = inventory.stamp;
    host.sent_at = inventory.now;
    orders.set_sequence(inventory.stamp);
    inventory.outbox.orders.emplace_back(id, std::move(orders));
  }
  ++inventory.stamp;
}

}  // namespace ferry::fleet
