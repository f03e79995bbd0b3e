// The lives of guests: found, created, verified, ended.
#include <fmt/format.h>

#include <algorithm>

#include "host/host.h"
#include "migration/orders.h"

namespace ferry::host {
namespace {

constexpr Generation kFirstGeneration{1};
// Long enough for a death to be seen for what it is.
constexpr Duration kReattachDelay = 1s;

}  // namespace

void Host::adopt(const GuestPtr& guest, wire::Outcome epitaph) {
  guest->epitaph_ = std::move(epitaph);
  guest->unheard_ = true;
  switchboard_.withhold_farewell(guest->key().first);
  take_in(guest);
}

void Host::bury(const wire::Outcome& epitaph) {
  if (is_valid_name(epitaph.id())) add_outcome(epitaph);
}

GuestPtr Host::find_guest(const std::string& vm, uint64_t generation) const {
  const auto found = guests_.find({VmId(vm), Generation(generation)});
  return found == guests_.end() ? nullptr : found->second;
}

Result<GuestPtr> Host::reserve(const wire::VmSpec& spec, Generation generation) {
  if (state_.cordoned()) return fail("the host is cordoned");
  uint64_t free_pages = state_.memory_pages();
  for (const auto& [key, guest] : guests_)
    free_pages -= std::min(free_pages, guest->spec().pages());
  if (spec.pages() <= free_pages) return machine_.reserve(spec, generation);
  return fail(fmt::format("no room: {} MiB needed, {} free", spec.pages() * kPageBytes / kMiB,
                          free_pages * kPageBytes / kMiB));
}

void Host::create(const wire::Orders::Create& order) {
  const std::string& vm = order.spec().vm();
  if (const Result<> valid = migration::check_spec(order.spec()); !valid) {
    return refuse_order(valid.error());
  }
  const auto has_vm = [&](const auto& entry) { return entry.first.first.value == vm; };
  const auto ended_vm = [&](const auto& entry) { return entry.second.vm() == vm; };
  if (std::ranges::any_of(guests_, has_vm) ||
      std::ranges::any_of(outcomes_.unacknowledged(), ended_vm)) {
    return;
  }

  const Result<GuestPtr> guest = reserve(order.spec(), kFirstGeneration);
  const std::string workload = order.workload().empty() ? "{}" : order.workload();
  const Result<> launched = guest ? (*guest)->launch(workload) : fail(guest.error());
  if (!launched) return add_outcome(death_of(vm, kFirstGeneration, launched.error()));
  set_epitaph(**guest, nullptr);
  take_in(*guest);
}

void Host::take_in(const GuestPtr& guest) {
  guests_[guest->key()] = guest;
  guest->ours_ = true;
  report_soon();
  guest->attach();
}

void Host::on_attached(const GuestPtr& guest) {
  if (!guest->ours_) return;
  const bool found = std::exchange(guest->unheard_, false);
  guest->attached_ = true;
  const std::string arrived_by = guest->inbound_record().spec().id();
  if (is_valid_name(arrived_by)) guest->arrived_by_ = arrived_by;
  if (guest->inbound_record().phase != migration::DestinationPhase::kNone) {
    if (found) begin_inbound(*guest);
    guest->introduce_to(*guest->inbound_);
  }
  if (found && guest->outbound_record().phase != migration::SourcePhase::kNone) {
    begin_outbound(*guest);
  }
  if (found) switchboard_.allow_farewell(guest->key().first);
  report_soon();
}

// A guest that won't attach can't be moved or stopped; but its memory is its owner's, so it is left
// running.
void Host::on_unreachable(std::weak_ptr<Guest> weak, std::string reason) {
  machine_.after(kReattachDelay, [this, weak = std::move(weak), reason = std::move(reason)] {
    const GuestPtr guest = weak.lock();
    if (!guest || !guest->ours_) return;
    machine_.note(Level::kError, "guest_unreachable",
                  {{"vm", wire::name_of(guest->spec())}, {"reason", reason}});
    if (guest->inbound_) return guest->inbound_->refuse(reason);
    guest->attach();  // we may only have been short of descriptors
  });
}

void Host::supervise(const GuestPtr& guest) {
  guest->supervise();
  const wire::GuestCondition now = guest->condition();
  const wire::GuestCondition before = std::exchange(guest->noted_condition_, now);
  if (now.trouble() == before.trouble()) return;
  if (now.trouble() == wire::GuestCondition::NONE) {
    machine_.note(Level::kInfo, "guest_recovered", {{"vm", wire::name_of(guest->spec())}});
  } else {
    machine_.note(Level::kError, "guest_trouble",
                  {{"vm", wire::name_of(guest->spec())}, {"reason", now.reason()}});
  }
  report_soon();
}

wire::Outcome Host::death_of(const std::string& vm, Generation generation, std::string reason) {
  wire::Outcome outcome;
  outcome.set_id(fmt::format("died-{:x}", machine_.random_name()));
  outcome.set_result(wire::Outcome::DIED);
  outcome.set_vm(vm);
  outcome.set_generation(generation.value);
  outcome.set_reason(std::move(reason));
  return outcome;
}

// From now on its death is that migration's business; or nobody's, if there is none.
void Host::set_epitaph(Guest& guest, const MigrationPtr& migration) {
  wire::Outcome& epitaph = guest.epitaph_;
  epitaph = death_of(guest.spec().vm(), guest.generation(), "the guest's process ended");
  if (migration) {
    epitaph.set_id(migration->spec().id());
    *epitaph.mutable_migration() = migration->spec();
    epitaph.set_role(migration->role());
  }
  guest.replace_epitaph(epitaph);
}

void Host::on_exit(const GuestPtr& guest, const std::string& cause) {
  if (!guest->ours_) return;
  machine_.note(Level::kWarning, "guest_died",
                {{"vm", wire::name_of(guest->spec())}, {"reason", cause}});

  // A migration that has ended, but whose outcome we have yet to take, gets no say.
  const wire::GuestReport::State state = guest->state();
  const bool had_all = state == wire::GuestReport::RUNNING || state == wire::GuestReport::BOOTING;
  if (guest->inbound_) guest->inbound_->refuse(cause);
  if (guest->inbound_) guest->inbound_->on_guest_died();
  if (guest->outbound_) guest->outbound_->on_guest_died();
  if (had_all || (!guest->inbound_ && !guest->outbound_)) {
    if (!guest->unheard_) set_epitaph(*guest, nullptr);
    guest->epitaph_.set_reason(cause);
    bury(guest->epitaph_);
  }
  let_go(guest);
}

// If we die between these steps, the next agent reports the same outcome.
void Host::destroy(const GuestPtr& guest, const wire::Outcome& epitaph) {
  guest->replace_epitaph(epitaph);
  guest->kill();
  if (guest->inbound_) guest->inbound_->on_guest_died();
  if (guest->outbound_) guest->outbound_->on_guest_died();
  let_go(guest);
}

void Host::let_go(const GuestPtr& guest) {
  if (guest->unheard_) switchboard_.allow_farewell(guest->key().first);
  if (guest->kept_) switchboard_.drop_image_for(guest->outbound_record().receiver);
  guest->erase();
  guest->ours_ = false;
  guests_.erase(guest->key());
  report_soon();
}

void Host::remove(const wire::Orders::Delete& order) {
  const GuestPtr guest = find_guest(order.vm(), order.generation());
  if (!guest) return;
  if (guest->unheard_ || guest->state() == wire::GuestReport::FROZEN) {
    return refuse_order("an image that a destination may need can't be deleted");
  }
  machine_.note(Level::kInfo, "guest_deleted", {{"vm", wire::name_of(guest->spec())}});
  destroy(guest, {});
}

void Host::verify(const wire::Orders::Verify& order) {
  if (!is_valid_name(order.id())) return refuse_order("a verification's id is not valid");
  if (outcomes_.knows(order.id()) || verifications_.contains(order.id())) return;
  const auto answer = [this, order](uint64_t generation, wire::Outcome::Result result,
                                    std::string reason) {
    wire::Outcome outcome;
    outcome.set_id(order.id());
    outcome.set_vm(order.vm());
    outcome.set_generation(generation);
    outcome.set_result(result);
    outcome.set_reason(std::move(reason));
    add_outcome(outcome);
  };

  const auto found = std::ranges::find_if(guests_, [&](const auto& entry) {
    const Guest& guest = *entry.second;
    return guest.spec().vm() == order.vm() && guest.state() == wire::GuestReport::RUNNING &&
           !guest.outbound_ && !guest.verifying_;
  });
  if (found == guests_.end()) {
    return answer(0, wire::Outcome::UNVERIFIED, "it is not at rest on this host");
  }
  const GuestPtr guest = found->second;
  if (const wire::GuestCondition now = guest->condition(); now.trouble() != now.NONE) {
    return answer(0, wire::Outcome::UNVERIFIED, now.reason());
  }
  const Result<> begun = guest->verify(
      [this, guest, answer, id = order.id()](wire::Outcome::Result result, std::string reason) {
        guest->verifying_ = false;
        verifications_.erase(id);
        answer(guest->generation().value, result, std::move(reason));
      });
  if (!begun) return answer(0, wire::Outcome::UNVERIFIED, begun.error());
  guest->verifying_ = true;
  verifications_.insert(order.id());
}

}  // namespace ferry::host
