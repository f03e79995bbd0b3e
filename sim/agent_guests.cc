#include "sim/agent.h"
#include "sim/world.h"

namespace ferry::sim {

using migration::DestinationPhase;
using migration::SourcePhase;
using wire::GuestReport;

GuestReport::State Agent::Tenant::state() const {
  if (!known) return GuestReport::BOOTING;
  switch (guest->block.inbound.phase) {
    case DestinationPhase::kStarted:
    case DestinationPhase::kLost:
      return GuestReport::SPLIT;
    case DestinationPhase::kPrepared:
    case DestinationPhase::kRefused:
    case DestinationPhase::kAborted:
      return GuestReport::INCOMING;
    default:
      break;
  }
  const SourcePhase out = guest->block.outbound.phase;
  if (out == SourcePhase::kCommitted || out == SourcePhase::kCompleted) return GuestReport::FROZEN;
  if (out == SourcePhase::kKept) return GuestReport::KEPT;
  return attached ? GuestReport::RUNNING : GuestReport::BOOTING;
}

void Agent::Tenant::tell_of_death() const {
  if (inbound) inbound->step([&](Time) { inbound->side().on_guest_died(); });
  if (outbound) outbound->step([&](Time) { outbound->side().on_guest_died(); });
}

void Agent::adopt_guests() {
  std::erase_if(machine_.guests, [this](const auto& entry) {
    Guest& guest = *entry.second;
    if (guest.process.alive()) {
      watch(guest, /*known=*/false);
    } else if (!guest.epitaph.id().empty()) {
      machine_.save(guest.epitaph);
    }
    return !guest.process.alive();
  });
}

Agent::Tenant* Agent::find(const std::string& vm, uint64_t generation) {
  const auto found = guests_.find({vm, generation});
  return found == guests_.end() ? nullptr : &found->second;
}

bool Agent::has_room(const wire::VmSpec& spec) const {
  uint64_t pages = spec.pages();
  for (const auto& [key, tenant] : guests_) pages += tenant.guest->spec.pages();
  return !machine_.state.cordoned() && pages <= machine_.memory_pages;
}

void Agent::create(const wire::VmSpec& spec) {
  const auto has_vm = [&](const auto& entry) { return entry.first.first == spec.vm(); };
  const auto ended_vm = [&](const auto& entry) { return entry.second.vm() == spec.vm(); };
  if (std::ranges::any_of(guests_, has_vm) || std::ranges::any_of(machine_.outcomes, ended_vm)) {
    return;
  }
  if (!has_room(spec)) {
    wire::Outcome outcome;
    outcome.set_id(fmt::format("died-{:x}", world_.random.word()));
    outcome.set_result(wire::Outcome::DIED);
    outcome.set_vm(spec.vm());
    outcome.set_generation(1);
    return add_outcome(outcome);
  }
  Guest& guest = machine_.spawn(spec, 1);
  world_.trace("{} is created, with {} pages", guest.name(), spec.pages());
  guest.boot();
  machine_.may_crash(CrashPoint::kHostWork);
  set_epitaph(guest, nullptr);
  watch(guest, /*known=*/true);
}

Agent::Tenant& Agent::watch(Guest& guest, bool known) {
  machine_.await_answer(guest, [this, &guest] {
    Tenant* tenant = find(guest.spec.vm(), guest.generation);
    if (tenant && tenant->guest == &guest) on_attached(*tenant);
  });
  report_soon();
  return guests_[{guest.spec.vm(), guest.generation}] = {.guest = &guest, .known = known};
}

void Agent::on_attached(Tenant& tenant) {
  ControlBlock& block = tenant.guest->block;
  const bool found = !std::exchange(tenant.known, true);
  const bool incoming = block.inbound.phase != DestinationPhase::kNone;
  const bool outgoing = block.outbound.phase != SourcePhase::kNone;
  if (found && (incoming || outgoing)) world_.referee.on_ledger_broken(tenant.guest->spec.vm());
  if (block.inbound.phase == DestinationPhase::kStarted) world_.reach("agent found a split guest");
  if (block.outbound.phase == SourcePhase::kCommitted) {
    world_.reach("agent found a committed source");
  }

  tenant.attached = true;
  if (incoming) {
    if (found) tenant.inbound = &begin_inbound(block, tenant.guest);
    tenant.inbound->on_attached();
  }
  if (outgoing) begin_outbound(tenant);
  report_soon();
}

void Agent::set_epitaph(Guest& guest, Migration* migration) {
  wire::Outcome& epitaph = guest.epitaph;
  epitaph.Clear();
  epitaph.set_id(fmt::format("died-{:x}", world_.random.word()));
  epitaph.set_result(wire::Outcome::DIED);
  epitaph.set_vm(guest.spec.vm());
  epitaph.set_generation(guest.generation);
  if (migration == nullptr) return;
  epitaph.set_id(migration->side().spec().id());
  *epitaph.mutable_migration() = migration->side().spec();
  epitaph.set_role(migration->role());
}

void Agent::on_exit(Guest& guest) {
  Tenant* tenant = find(guest.spec.vm(), guest.generation);
  if (tenant == nullptr || tenant->guest != &guest) return;
  const GuestReport::State state = tenant->state();
  const bool had_all = state == GuestReport::RUNNING || state == GuestReport::BOOTING;
  tenant->tell_of_death();
  if (had_all || (!tenant->inbound && !tenant->outbound)) {
    if (tenant->known) set_epitaph(guest, nullptr);
    if (!guest.epitaph.id().empty()) add_outcome(guest.epitaph);
  }
  let_go(*tenant);
}

void Agent::destroy(Tenant& tenant, const wire::Outcome& epitaph) {
  Guest& guest = *tenant.guest;
  guest.epitaph = epitaph;
  world_.trace("{} is destroyed", guest.name());
  if (guest.process.alive()) world_.referee.on_destroyed(guest);
  guest.process.kill();
  machine_.may_crash(CrashPoint::kHostWork);
  tenant.tell_of_death();
  let_go(tenant);
}

void Agent::let_go(Tenant& tenant) {
  const Machine::GuestKey key(tenant.guest->spec.vm(), tenant.guest->generation);
  machine_.guests.erase(key);
  guests_.erase(key);
  report_soon();
}

void Agent::remove(const wire::Orders::Delete& order) {
  Tenant* tenant = find(order.vm(), order.generation());
  if (!tenant || !tenant->known || tenant->state() == GuestReport::FROZEN) return;
  world_.reach("guest deleted");
  destroy(*tenant, {});
}

}  // namespace ferry::sim
