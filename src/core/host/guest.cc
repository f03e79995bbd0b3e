#include "core/host/guest.h"

#include "core/host/supervisor.h"
#include "wire/texts.h"

namespace ferry::host {
namespace {

using Stage = Guest::Stage;

bool may_follow(Stage next, Stage now) {
  switch (next) {
    case Stage::kNew:
      return false;
    case Stage::kFound:
    case Stage::kAdmitted:
      return now == Stage::kNew;
    case Stage::kLaunched:
      return now == Stage::kAdmitted || now == Stage::kFound;
    case Stage::kAttached:
      return now == Stage::kFound || now == Stage::kLaunched || now == Stage::kVerifying ||
             now == Stage::kKept;
    case Stage::kVerifying:
    case Stage::kKept:
      return now == Stage::kAttached;
    case Stage::kGone:
      return now != Stage::kNew && now != Stage::kGone;
  }
  return false;
}

}  // namespace

void Guest::enter(Stage next) {
  FERRY_CHECK(may_follow(next, stage_));
  FERRY_CHECK(next != Stage::kVerifying || is_at_rest());
  FERRY_CHECK(next != Stage::kKept || !outbound_);
  if (stage_ == Stage::kFound && next == Stage::kAttached) {
    // The record keeps the last arrival's id even after its phase has been cleared.
    const std::string id = inbound_record().spec().id();
    if (is_valid_name(id)) arrived_by_ = id;
  }
  stage_ = next;
}

bool Guest::is_at_rest() const {
  return stage_ == Stage::kAttached && state() == wire::GuestReport::RUNNING && !outbound_;
}

bool Guest::is_handed_over() const {
  using enum migration::SourcePhase;
  const migration::SourcePhase phase = outbound_record().phase;
  return phase == kCommitted || phase == kCompleted || phase == kKept;
}

bool Guest::may_owe_refusal() const {
  using enum migration::DestinationPhase;
  const migration::DestinationPhase phase = inbound_record().phase;
  return (phase == kPrepared || phase == kRefused) && inbound_record().may_be_committed;
}

wire::GuestReport::State Guest::state() const {
  using migration::DestinationPhase;
  using migration::SourcePhase;
  if (stage_ == Stage::kFound) return wire::GuestReport::BOOTING;
  const DestinationPhase in = inbound_record().phase;
  const SourcePhase out = outbound_record().phase;
  if (inbound_record().orphaned) return wire::GuestReport::ORPHANED;
  if (in == DestinationPhase::kStarted || in == DestinationPhase::kLost) {
    return wire::GuestReport::SPLIT;
  }
  if (in == DestinationPhase::kPrepared || in == DestinationPhase::kRefused ||
      in == DestinationPhase::kAborted) {
    return wire::GuestReport::INCOMING;
  }
  if (out == SourcePhase::kCommitted || out == SourcePhase::kCompleted) {
    return wire::GuestReport::FROZEN;
  }
  if (out == SourcePhase::kKept) return wire::GuestReport::KEPT;
  return stage_ < Stage::kAttached ? wire::GuestReport::BOOTING : wire::GuestReport::RUNNING;
}

void Guest::tick() {
  if (stage_ == Stage::kFound || (stage_ == Stage::kLaunched && ticks_unheard_ > 0)) {
    ++ticks_unheard_;
  } else if (stage_ >= Stage::kAttached && has_process()) {
    supervise();
  }
}

wire::GuestCondition Guest::condition() const {
  wire::GuestCondition condition;
  // The phase is read twice, since a guest that has just been given back is marked as it runs.
  if (stage_ >= Stage::kAttached && is_handed_over() && has_run_mark() && is_handed_over()) {
    condition.set_trouble(wire::GuestCondition::NOT_STOPPED);
    condition.set_reason("the guest has run here since it was handed over");
    return condition;
  }
  if (!has_process()) return condition;
  if (stage_ >= Stage::kAttached) return supervised_condition();
  if (inbound_ && inbound_->spec().has_disks()) return condition;  // it waits for those
  if (ticks_unheard_ >= Supervisor::kQueryTicks + Supervisor::kUnresponsiveTicks) {
    condition.set_trouble(wire::GuestCondition::UNRESPONSIVE);
    condition.set_reason("the guest has not answered since its agent started");
  }
  return condition;
}

wire::Pins Guest::pins() const {
  const wire::GuestCondition now = condition();
  wire::Pins pins = now.has_machine() ? now.machine().pins() : seating_.pins;
  pins.set_are_shared(seating_.pins.are_shared());
  pins.set_may_be_shared(seating_.pins.may_be_shared());
  return pins;
}

void Guest::share_cpus() {
  if (!seating_.pins.are_shared()) save_sharing();
  seating_.pins.set_are_shared(true);
}

wire::GuestReport Guest::report() const {
  wire::GuestReport report;
  *report.mutable_spec() = spec_;
  report.set_generation(generation_.value);
  report.set_state(state());
  report.set_arrived_by(arrived_by_);
  if (const wire::GuestCondition now = condition(); now.ByteSizeLong() > 0) {
    *report.mutable_condition() = now;
  }
  if (stage_ == Stage::kFound) return report;
  if (report.state() == wire::GuestReport::FROZEN || report.state() == wire::GuestReport::KEPT) {
    const std::string id = outbound_record().spec().id();
    if (is_valid_name(id)) report.set_leaving_by(id);
    report.set_lock(std::string(outbound_record().lock.view()));
  }
  std::string proofs = inbound_record().proofs();
  report.set_withholds_proof(inbound_record().seen_running ==
                             migration::DestinationRecord::kWithholdsProof);
  // An earlier one may have been withheld. Until this disk has the VM's files, the copy that it
  // came from shows the others.
  if (spec_.has_machine() && inbound_record().seen_running != 1) {
    const std::string_view own = inbound_record().secret.view();
    proofs = proofs.ends_with(own) && !report.withholds_proof() ? own : "";
  }
  for (size_t at = 0; at < proofs.size(); at += wire::kProofBytes) {
    report.add_proofs(proofs.substr(at, wire::kProofBytes));
  }
  return report;
}

const MigrationPtr& Guest::begin_inbound() {
  FERRY_CHECK(!inbound_ &&
              (stage_ == Stage::kNew || stage_ == Stage::kLaunched || stage_ == Stage::kAttached));
  inbound_ = make_inbound();
  arrived_by_ = inbound_->spec().id();
  return inbound_;
}

const MigrationPtr& Guest::begin_outbound() {
  FERRY_CHECK(!outbound_ && stage_ == Stage::kAttached);
  return outbound_ = make_outbound();
}

bool Guest::end_migration(const MigrationPtr& migration) {
  FERRY_CHECK(migration != nullptr);
  MigrationPtr& own = migration->role() == wire::SOURCE ? outbound_ : inbound_;
  if (own != migration) return false;
  own.reset();
  return true;
}

// If the save fails, erase the old tombstone. It could make a later agent report that the guest
// died here, when in fact it has moved away.
void Guest::replace_tombstone(wire::Outcome tombstone) {
  tombstone_ = std::move(tombstone);
  tombstone_.set_reason(wire::plain_text(tombstone_.reason()));
  if (!save_tombstone(tombstone_)) erase_tombstone();
}

}  // namespace ferry::host
