#include "fleet/adoption.h"

#include "fleet/events.h"
#include "fleet/jobs.h"
#include "fleet/progress.h"
#include "fleet/verdicts.h"

namespace ferry::fleet {
namespace {

constexpr size_t kRefusalsAnnounced = 100;  // for each host, in one term

using Guest = wire::GuestReport;
using Outcome = wire::Outcome;

bool is_sound(const wire::MigrationSpec& spec, wire::Role role, const Host& host) {
  return is_valid_name(spec.id()) && is_valid_name(spec.vm().vm()) &&
         is_valid_name(wire::name_of(spec.vm())) && is_valid_name(spec.source()) &&
         is_valid_name(spec.destination()) && spec.source() != spec.destination() &&
         (role == wire::SOURCE ? spec.source() : spec.destination()) == host.record.name();
}

bool has_started(const Guest& guest) {
  return guest.state() != Guest::BOOTING && guest.state() != Guest::INCOMING &&
         guest.state() != Guest::ORPHANED;
}

// Replaces what one host last said with what it says now, and then reviews all that either touches.
class Adoption {
 public:
  Adoption(Inventory& inventory, Host& host) : inventory_(inventory), host_(host) {}

  void replace_report(wire::Report newest) {
    forget_report();
    const wire::Report& report = host_.report = std::move(newest);
    host_.hypervisor_digest = digest_of(report.hypervisor());
    for (const Guest& guest : report.guests()) list_copy(guest);
    // Outcomes come first, so that a migration known only by its outcome is still adopted.
    for (const Outcome& outcome : report.outcomes()) absorb(outcome);
    for (const Guest& guest : report.guests()) absorb(guest);
    for (const wire::MigrationReport& migration : report.migrations()) absorb(migration);

    for (const Migration* migration : host_.migrations) touch(migration->spec().vm().vm());
    for (Vm* vm : host_.vms) touched_.insert(*vm);
    for (Vm* vm : touched_) review(inventory_, *vm);
  }

 private:
  Vm* touch(const std::string& name) {
    Vm* vm = inventory_.find_vm(host_, name);
    if (vm) touched_.insert(*vm);
    return vm;
  }

  // Null if the report names a migration of that id which this host has no part in.
  Migration::Side* own_side(Migration& migration, wire::Role role) const {
    Migration::Side& side = role == wire::SOURCE ? migration.source : migration.destination;
    return side.host == &host_ ? &side : nullptr;
  }

  void forget_report() {
    for (const Guest& guest : host_.report.guests()) {
      Vm* vm = touch(guest.spec().vm());
      if (vm) std::erase_if(vm->copies, [&](const Copy& copy) { return copy.host == &host_; });
    }
    host_.listed_pages = 0;
    host_.listed_labels.clear();
    for (const wire::MigrationReport& report : host_.report.migrations()) {
      Migration* migration = inventory_.find_migration(host_, report.spec().id());
      Migration::Side* side = migration ? own_side(*migration, report.role()) : nullptr;
      if (side) side->listed.reset();
    }
  }

  void list_copy(const Guest& guest) {
    host_.listed_pages += guest.spec().pages();
    if (const Label label = label_of(guest.spec().anti_affinity())) {
      host_.listed_labels.push_back(label);
    }
    if (!is_valid_name(guest.spec().vm()) || !is_valid_name(wire::name_of(guest.spec()))) return;
    if (is_refused(guest)) return;
    Vm* known = inventory_.find_vm(host_, guest.spec().vm());
    Vm& vm = known ? *known : inventory_.add_vm(guest.spec());
    vm.copies.push_back({&host_, guest.generation(), guest.state(), guest.condition().trouble()});
    touched_.insert(vm);
    if (known) return;
    // An image that has not started proves nothing of its own generation.
    inventory_.place(vm, host_, host_.record.incarnation(),
                     has_started(guest) ? guest.generation() : 0);
  }

  bool refuse(const wire::VmSpec& vm) {
    if (host_.refused.size() < kRefusalsAnnounced && host_.refused.insert(vm.vm()).second) {
      api::Event& event = inventory_.announce(
          "audit", "refused",
          host_.record.name() + " reports on " + wire::name_of(vm) + ", in which it has no part");
      event.set_host(host_.record.name());
      event.set_vm(wire::name_of(vm));
      event.set_vm_uid(vm.vm());
    }
    return true;
  }

  // The guest is here, or a migration that we or its source vouch for has an end here.
  bool is_party_to(const Vm& vm) const {
    const auto has_end_here = [&](const std::string& id) {
      const Migration* migration = find(inventory_.migrations, id);
      return migration &&
             (migration->source.host == &host_ || migration->destination.host == &host_) &&
             (migration->ours() || migration->source.seen || id == vm.arrived_by ||
              migration->view().state() == api::Migration::lost);
    };
    return vm.host == &host_ || std::ranges::any_of(vm.record.lost_in(), has_end_here) ||
           std::ranges::any_of(vm.migrations, has_end_here, &MigrationId::value);
  }

  // Once we have seen a guest, it goes nowhere without our knowing. So a host that is no party to
  // it may speak only of its past, or of room that the host has reserved.
  bool is_refused(const Guest& guest) {
    const Vm* vm = inventory_.find_vm(host_, guest.spec().vm());
    if (vm == nullptr || !vm->tracked || guest.generation() < vm->record.generation()) return false;
    if (guest.state() == Guest::BOOTING || guest.state() == Guest::INCOMING) return false;
    return !is_party_to(*vm) && refuse(vm->record.spec());
  }

  bool is_refused(const wire::MigrationSpec& spec, wire::Role role, bool started) {
    if (const Migration* known = inventory_.find_migration(host_, spec.id())) {
      if (known->spec().SerializeAsString() != spec.SerializeAsString()) return refuse(spec.vm());
      if (known->ended()) return false;
    }
    const Vm* vm = inventory_.find_vm(host_, spec.vm().vm());
    if (vm == nullptr || !vm->tracked || is_party_to(*vm) || spec.id() == vm->arrived_by) {
      return false;
    }
    const uint64_t latest = vm->record.generation();
    if (spec.generation() < latest && (!started || spec.generation() + 1 < latest)) return false;
    // A destination that was merely prepared claims only that the source had every page.
    const bool prepared = role == wire::DESTINATION && !started && spec.generation() == latest &&
                          latest <= vm->whole_generation && spec.source() == vm->record.host();
    return !prepared && refuse(vm->record.spec());
  }

  void absorb(const Guest& guest) {
    Vm* vm = inventory_.find_vm(host_, guest.spec().vm());
    if (vm == nullptr || !has_started(guest)) return;
    const uint64_t generation = guest.generation();
    if (is_refused(guest)) return;
    const bool runs = guest.state() == Guest::RUNNING || guest.state() == Guest::SPLIT;
    note_started(inventory_, *vm, host_, host_.record.incarnation(), generation,
                 guest.arrived_by());
    if (guest.state() != Guest::SPLIT) note_whole(*vm, generation);
    if (!runs || generation != vm->record.generation()) return;

    const Copy* owner = vm->copy_on(*vm->host, generation);
    if (owner == nullptr || (owner->host != &host_ && owner->state == Guest::INCOMING)) {
      inventory_.place(*vm, host_, host_.record.incarnation(), generation);
    }
    vm->tracked = true;
    const Life::Life life = vm->record.life();
    const bool deleting = life == Life::DELETING && vm->asked_here;
    if (life != Life::ALIVE && !deleting && guest.state() == Guest::RUNNING) {
      note_alive(inventory_, *vm);
    }
  }

  Migration& adopt(const wire::MigrationSpec& spec) {
    Migration* known = inventory_.find_migration(host_, spec.id());
    Migration& migration = known ? *known : inventory_.add_migration(spec);
    // Only a guest with all of its pages is moved.
    if (Vm* vm = touch(migration.spec().vm().vm()); vm && !migration.ended()) {
      note_started(inventory_, *vm, *migration.source.host, spec.source_incarnation(),
                   spec.generation());
      note_whole(*vm, spec.generation());
    }
    return migration;
  }

  void absorb(const wire::MigrationReport& report) {
    if (!is_sound(report.spec(), report.role(), host_)) return;
    if (is_refused(report.spec(), report.role(), report.committed())) return;
    Migration& migration = adopt(report.spec());
    Migration::Side* side = own_side(migration, report.role());
    if (side == nullptr) return;
    side->listed = report;
    migration.source.host->note_wait();
    migration.destination.host->note_wait();
    if (!std::exchange(side->seen, true)) inventory_.changed = true;
    if (report.committed() && !migration.committed()) {
      migration.committed_at = inventory_.ask(*migration.destination.host);
    }
    if (migration.ended()) return;

    Vm& vm = inventory_.vms.at(migration.vm());
    const wire::MigrationSpec& spec = migration.spec();
    if (report.role() == wire::DESTINATION && report.committed()) {
      note_started(inventory_, vm, host_, spec.destination_incarnation(), spec.generation() + 1,
                   spec.id());
      if (report.state() == wire::FINISHING) note_whole(vm, spec.generation() + 1);
    }
    note_figures(inventory_, migration, report);
  }

  void absorb(const Outcome& outcome) {
    Vm* vm = find(inventory_.vms, VmId(outcome.vm()));
    if (outcome.result() >= Outcome::VERIFIED) {
      if (vm == nullptr || vm->verification_id != outcome.id()) return;
      vm->host == &host_ ? note_verification(*vm, outcome) : void(refuse(vm->record.spec()));
    } else if (outcome.has_migration()) {
      absorb_end(outcome, vm);
    } else if (vm && outcome.result() == Outcome::DIED) {
      note_death(*vm, outcome);
    }
  }

  void absorb_end(const Outcome& outcome, const Vm* known_vm) {
    const wire::MigrationSpec& spec = outcome.migration();
    if (!is_sound(spec, outcome.role(), host_)) return;
    const bool never_started = outcome.result() == Outcome::ABORTED;
    // An old disk repeats outcomes from long ago, perhaps of a guest that has since been deleted.
    const bool outdated = known_vm ? known_vm->tracked && known_vm->migrations.empty() &&
                                         spec.generation() < known_vm->record.generation()
                                   : host_.in_store;
    if (outdated && !inventory_.migrations.contains(MigrationId(spec.id()))) return;
    if (is_refused(spec, outcome.role(), !never_started)) return;

    Migration& migration = adopt(spec);
    Migration::Side* side = own_side(migration, outcome.role());
    if (side == nullptr || std::exchange(side->ended, true)) return;
    if (outcome.has_last_report()) note_figures(inventory_, migration, outcome.last_report());
    if (outcome.result() == Outcome::LOST) note_missing(inventory_, migration, outcome);
    if (migration.ended()) return;

    Vm& vm = inventory_.vms.at(migration.vm());
    const uint64_t next = spec.generation() + 1;
    const bool at_destination = outcome.role() == wire::DESTINATION;
    const bool stopped = at_destination &&
                         (outcome.result() == Outcome::LOST ||
                          (outcome.result() == Outcome::DIED && outcome.last_report().committed()));
    if (stopped || outcome.result() == Outcome::COMPLETED) {
      note_started(inventory_, vm, *migration.destination.host, spec.destination_incarnation(),
                   next, spec.id());
    }
    if (stopped && vm.record.generation() == next) vm.tracked = true;  // it can't have moved on

    if (outcome.result() == Outcome::COMPLETED) {
      note_whole(vm, next);
      end_migration(inventory_, migration, api::Migration::completed, "");
    } else if (outcome.result() == Outcome::ABORTED && !at_destination) {
      end_migration(inventory_, migration, api::Migration::aborted, outcome.reason());
    } else if (outcome.result() == Outcome::ABORTED) {
      abort_migration(inventory_, migration, "the destination refused: " + outcome.reason());
    } else {
      vm.death = host_.record.name() + " says: " + outcome.reason();
    }
  }

  void note_death(Vm& vm, const Outcome& outcome) {
    if (vm.copy_on(host_) || outcome.generation() < vm.record.generation()) return;
    if (vm.host != &host_) {
      if (vm.tracked && outcome.generation() == vm.record.generation()) refuse(vm.record.spec());
      return;
    }
    vm.death = host_.record.name() + " says: " + outcome.reason();
    if (vm.is_alive()) vm.record.set_shut_down(outcome.shut_down());
    if (vm.migrations.empty()) vm.tracked = true;
    touched_.insert(vm);
  }

  void note_verification(Vm& vm, const Outcome& outcome) {
    const auto result = outcome.result() == Outcome::VERIFIED  ? api::Verification::verified
                        : outcome.result() == Outcome::CORRUPT ? api::Verification::corrupt
                                                               : api::Verification::unverified;
    end_verification(inventory_, vm, result, outcome.reason());
  }

  Inventory& inventory_;
  Host& host_;
  Members<Vm> touched_;
};

// A link that has just come back may be flapping, above all if it was down only briefly.
void note_outage(const Inventory& inventory, Host& host) {
  const Settings& settings = inventory.settings;
  const Duration outage = inventory.silence(host);
  if (!host.heard() || outage < settings.quiet_limit) return;
  const bool again = host.outage_ended_at > host.heard_at - 2 * settings.flap_memory;
  const bool brief = outage < 2 * settings.flap_memory;
  host.outage_ended_at = inventory.now;
  host.unsteady_until = inventory.now + (again   ? settings.flap_memory
                                         : brief ? settings.flap_memory / 2
                                                 : settings.flap_memory / 10);
}

void note_identity(Inventory& inventory, Host& host, const wire::Report& report) {
  records::Host& record = host.record;
  const bool rebooted = record.incarnation() != report.incarnation();
  if (!rebooted && !host.dead() && record.rack() == report.rack() &&
      record.memory_pages() == report.memory_pages()) {
    return;
  }
  if (record.declared_dead() || (host.proven_off && !rebooted && host.heard())) {
    record.set_quarantined(true);
  }
  record.set_declared_dead(false);
  host.proven_off = host.declared_here = host.doubted = false;
  if (rebooted) {
    record.set_evacuated(false);
    host.unsteady_until = inventory.now;
    note_reboot(inventory, host, report);
  }
  record.set_incarnation(report.incarnation());
  record.set_rack(report.rack());
  record.set_memory_pages(report.memory_pages());
  inventory.save(host);
}

bool differs_for_planner(const wire::Report& before, const wire::Report& after) {
  const auto same_state = [](const Guest& a, const Guest& b) { return a.state() == b.state(); };
  return before.cordoned() != after.cordoned() ||
         before.safe_to_reboot() != after.safe_to_reboot() ||
         before.migrations_size() != after.migrations_size() ||
         !std::ranges::equal(before.guests(), after.guests(), same_state);
}

}  // namespace

void absorb_report(Inventory& inventory, wire::Report report) {
  if (!is_valid_name(report.host())) return;
  Host& host = inventory.host(report.host());
  const Term term(report.highest_term());
  const bool our_term = term == inventory.reign.term;
  if (term > inventory.reign.term || (our_term && report.orders_sequence() > host.sent)) {
    inventory.outbox.superseded_by = term;
    return;
  }
  // A reboot wipes its term, but its disk may still tell of an earlier leader's work.
  const auto of_a_job = [](const Outcome& outcome) { return !outcome.migration().job().empty(); };
  const bool was_led =
      (term.value > 0 && !our_term) || std::ranges::any_of(report.outcomes(), of_a_job);
  inventory.store_forgot |= !host.in_store && !host.heard() && was_led;

  host.connected = true;
  inventory.review_orders(host);
  if (host.claimed != Incarnation(report.incarnation())) {
    host.claimed = Incarnation(report.incarnation());
    host.believe_from = inventory.ask(host);
  }
  if (!our_term || report.orders_sequence() < std::max(host.believe_from, host.as_of)) return;

  const bool first = !host.heard();
  note_outage(inventory, host);
  note_identity(inventory, host, report);
  host.as_of = report.orders_sequence();
  host.heard_at = inventory.now;
  ++host.reports;
  if (host.as_of >= host.lift_stamp && !report.cordoned()) host.lift_cordon = false;
  inventory.changed |= first || differs_for_planner(host.report, report);

  Adoption(inventory, host).replace_report(std::move(report));
  if (first) join_covering_job(inventory, host);
}

void absorb_death(Inventory& inventory, Host& host) {
  // Whatever it said before is not enough to bring it back.
  host.believe_from = inventory.ask(host);
  host.doubted = false;
  inventory.changed = true;
  announce_if_changed(inventory, host);
  Adoption(inventory, host).replace_report({});
}

}  // namespace ferry::fleet
