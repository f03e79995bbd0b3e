#include "tests/sim/tenant.h"

#include "tests/sim/agent.h"
#include "tests/sim/world.h"

namespace ferry::sim {

using migration::DestinationPhase;
using migration::SourcePhase;

Tenant::Tenant(World& world, Machine& machine, sim::Guest& guest, bool found)
    : host::Guest(guest.spec, Generation(guest.generation)),
      world_(world),
      machine_(machine),
      guest_(guest),
      found_(found) {}

bool Tenant::open_image() {
  guest_.lose_dirty_bits();
  note_what_was_found();
  link_ =
      std::make_shared<GuestLink>(world_, machine_, guest_, guest_.connect(), wire::GuestStatus());
  return true;
}

Result<> Tenant::launch() {
  world_.trials.on_guest_sent(machine_);
  uint64_t pages = machine_.pages_being_freed + spec().pages();
  for (const auto& [key, guest] : machine_.guests) pages += guest->spec.pages();
  demand(pages <= machine_.memory_pages, "room", "{} overfills its host", guest_.name());
  const bool written = machine_.write([&] {
    guest_.is_in_folder = true;
    machine_.guests[{spec().vm(), guest_.generation}] = &guest_;
    world_.disks.on_launch(guest_, arrived_by());
    if (workload().empty()) return world_.checker.on_incoming(guest_);
    world_.trace("{} is created, with {} pages", guest_.name(), spec().pages());
    guest_.boot();
  });
  return written ? Result<>() : fail("the disk is full");
}

void Tenant::attach() {
  wire::GuestCommand command;
  command.mutable_attach();
  const uint64_t connection = guest_.connect();
  machine_.ask(guest_, connection, command,
               [connection, weak = weak_from_this()](wire::GuestStatus status) {
                 const std::shared_ptr<Tenant> self = weak.lock();
                 if (!self || !self->is_ours()) return;
                 if (self->found_) self->note_what_was_found();
                 self->link_ = std::make_shared<GuestLink>(
                     self->world_, self->machine_, self->guest_, connection, std::move(status));
                 self->link_->open();
                 self->machine_.agent->host().on_attached(self);
               });
}

void Tenant::supervise() { link_->tick(); }

wire::GuestCondition Tenant::supervised_condition() const { return link_->condition(); }

void Tenant::note_what_was_found() {
  const DestinationPhase in = inbound_record().phase;
  const SourcePhase out = outbound_record().phase;
  if (in != DestinationPhase::kNone || out != SourcePhase::kNone) {
    world_.checker.on_ledger_broken(spec().vm());
  }
  if (in == DestinationPhase::kStarted) world_.reach("agent found a split guest");
  if (out == SourcePhase::kCommitted) world_.reach("agent found a committed source");
}

void Tenant::kill() {
  machine_.record([&] {
    world_.trace("{} is destroyed", guest_.name());
    if (guest_.is_in_folder && guest_.has_image()) world_.checker.on_destroyed(guest_);
    guest_.process.kill();
  });
}

bool Tenant::save_tombstone(const wire::Outcome& tombstone) {
  return machine_.write([&] { guest_.tombstone = tombstone; });
}

void Tenant::erase_tombstone() { guest_.tombstone.Clear(); }

void Tenant::erase() {
  machine_.record([&] {
    if (guest_.is_in_folder && guest_.has_image()) world_.checker.on_destroyed(guest_);
    machine_.guests.erase({spec().vm(), guest_.generation});
    machine_.remove_image(guest_);
  });
}

void Tenant::clear_copied() {
  if (inbound_record().phase != DestinationPhase::kNone) {
    world_.reach("moved on before its last source had heard");
  }
  machine_.record([&] { std::ranges::fill(guest_.block.copied.words, 0); });
}

host::MigrationPtr Tenant::make_outbound() {
  // It takes up a move of which it has no ledger.
  if (outbound_record().phase == SourcePhase::kCommitted) {
    world_.checker.on_ledger_broken(spec().vm());
  }
  const std::shared_ptr<Outbound> outbound = machine_.agent->make_outbound(guest_);
  outbound->link = link_;
  return outbound;
}

host::MigrationPtr Tenant::make_inbound() { return machine_.agent->make_inbound(guest_); }

void Tenant::introduce_to(host::Migration& inbound) {
  static_cast<Inbound&>(inbound).link = link_;
  static_cast<Inbound&>(inbound).on_attached();
}

}  // namespace ferry::sim
