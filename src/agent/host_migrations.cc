// The beginnings and ends of this host's migrations. All between is the two agents' own business.
#include "agent/host.h"
#include "migration/orders.h"

namespace ferry::agent {

void Host::migrate(const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const bool is_source = spec.source() == runtime_.name.value;
  if (!is_source && spec.destination() != runtime_.name.value) {
    return refuse_order("a migration between other hosts");
  }
  // An order without a ticket only speaks of a migration that has begun.
  const bool known = migrations_.contains(MigrationId(spec.id())) || outcomes_.knows(spec.id());
  if (!known && !order.ticket().empty()) {
    const Result<> valid = migration::check_order(order);
    if (!valid) return refuse_order(valid.error());
    is_source ? offer(order) : prepare(order);
  }

  const GuestPtr guest = is_source ? find_guest(spec.vm().vm(), spec.generation()) : nullptr;
  if (guest && guest->outbound && guest->outbound->spec().id() == spec.id() && !order.wait()) {
    guest->outbound->allow_handover();
  }
}

void Host::offer(const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const GuestPtr guest = find_guest(spec.vm().vm(), spec.generation());
  // It may have this very migration in its control block; the order will be repeated.
  if (guest && !guest->memory) return;

  const auto check = [&]() -> Result<> {
    if (!guest) return fail("the guest is not on this host");
    if (guest->state() != wire::GuestReport::RUNNING || guest->outbound || guest->verifying) {
      return fail("the guest is not at rest");
    }
    // Its destination may have warm copies from before, of which the new record would know nothing.
    if (guest->memory->control_block().outbound().spec().id() == spec.id()) {
      return fail("it has ended here before");
    }
    if (guest->spec.SerializeAsString() != spec.vm().SerializeAsString()) {
      return fail("the order describes another guest");
    }
    return {};
  };
  if (const Result<> movable = check(); !movable) {
    wire::Outcome outcome;
    outcome.set_id(spec.id());
    outcome.set_result(wire::Outcome::ABORTED);
    outcome.set_vm(spec.vm().vm());
    outcome.set_generation(spec.generation());
    *outcome.mutable_migration() = spec;
    outcome.set_reason(movable.error());
    return add_outcome(outcome);
  }

  const memory::ControlBlock& block = guest->memory->control_block();
  migration::PageSet copied = block.copied();
  for (const migration::PageRange& range : copied.present(copied.all())) copied.erase(range);
  migration::Source::offer(block.outbound(), order);
  begin_outbound(guest);
  log_info("offered", guest->outbound->log_fields());
}

void Host::begin_outbound(const GuestPtr& guest) {
  guest->outbound = std::make_shared<Outbound>(runtime_, guest->memory, guest->link, listener());
  migrations_[MigrationId(guest->outbound->spec().id())] = guest->outbound;
  guest->set_epitaph(runtime_, guest->outbound.get());
  switchboard_.add(guest->outbound);
  guest->outbound->begin(migrations_.size() - 1);
  report_soon();
}

void Host::keep(const GuestPtr& guest) {
  guest->kept = true;
  switchboard_.keep_image_for(guest->memory->control_block().outbound().receiver,
                              [this, weak = std::weak_ptr(guest)] {
                                runtime_.host.post([this, weak] { reopen(weak.lock()); });
                              });
}

// Its destination was called dead by mistake. Both halves are there, so the move can go on.
void Host::reopen(const GuestPtr& guest) {
  if (!is_ours(guest) || !std::exchange(guest->kept, false)) return;
  migration::SourceRecord& record = guest->memory->control_block().outbound();
  migration::Source::reopen(record);
  begin_outbound(guest);
  switchboard_.drop_image_for(record.receiver);
  log_info("reopened", guest->outbound->log_fields());
}

void Host::prepare(const wire::Orders::Migrate& order) {
  const wire::VmSpec& spec = order.spec().vm();
  const Generation generation(order.spec().generation() + 1);
  // An earlier attempt is still ending here, or this one was found and has yet to answer.
  if (find_guest(spec.vm(), generation.value)) return;

  const auto memory = reserve(spec);
  if (!memory) {
    // The source is told why, through a control block that has no guest.
    Result<memory::ControlBlock> block = memory::ControlBlock::create(spec.pages());
    if (!block) return refuse_order(block.error());
    migration::Destination::prepare(block->inbound(), order, random_name());
    return begin_inbound(std::make_shared<memory::ControlBlock>(std::move(*block)), nullptr)
        ->refuse(memory.error());
  }
  const memory::ControlBlock& block = (*memory)->control_block();
  migration::Destination::prepare(block.inbound(), order, random_name());
  const std::shared_ptr<Inbound> inbound = begin_inbound({*memory, &block}, *memory);
  const Result<GuestPtr> guest = Guest::spawn(runtime_, spec, generation, "", *memory);
  if (!guest) return inbound->refuse(guest.error());
  (*guest)->inbound = inbound;
  (*guest)->set_epitaph(runtime_, inbound.get());
  watch(*guest);
}

std::shared_ptr<Inbound> Host::begin_inbound(std::shared_ptr<const memory::ControlBlock> block,
                                             std::shared_ptr<memory::GuestMemory> memory) {
  auto inbound =
      std::make_shared<Inbound>(runtime_, std::move(block), std::move(memory), listener());
  migrations_[MigrationId(inbound->spec().id())] = inbound;
  report_soon();
  return inbound;
}

Migration::Listener Host::listener() {
  return {.on_change = [this] { report_soon(); },
          .on_end =
              [this](const wire::Outcome& outcome) {
                runtime_.host.post([this, outcome] { on_end(outcome); });
              },
          .on_hold =
              [this](const std::shared_ptr<Migration>& migration, migration::HoldPoint point) {
                runtime_.host.post([this, migration, point] { holds_.hold(migration, point); });
              }};
}

void Host::on_end(const wire::Outcome& outcome) {
  const std::shared_ptr<Migration> migration =
      migrations_.extract(MigrationId(outcome.id())).mapped();
  const bool is_source = outcome.role() == wire::SOURCE;
  const bool completed = outcome.result() == wire::Outcome::COMPLETED;
  add_outcome(outcome);

  const GuestPtr guest = find_guest(outcome.vm(), outcome.generation());
  if (guest && (guest->outbound == migration || guest->inbound == migration)) {
    const memory::ControlBlock& block = guest->memory->control_block();
    is_source ? guest->outbound.reset() : guest->inbound.reset();
    if (is_source == completed) {
      destroy(guest, outcome);
    } else if (outcome.result() == wire::Outcome::LOST) {
      keep(guest);
    } else {
      // The guest runs here. With the outcome saved, the block need not tell of it again.
      if (is_source) block.outbound().phase = migration::SourcePhase::kNone;
      if (!is_source) block.inbound().phase = migration::DestinationPhase::kNone;
      guest->set_epitaph(runtime_, guest->outbound.get());
    }
  }
  if (is_source) {
    switchboard_.remove(MigrationId(outcome.id()));
  } else {
    std::static_pointer_cast<Inbound>(migration)->retire();
  }
}

}  // namespace ferry::agent
