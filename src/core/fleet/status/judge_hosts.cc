// A host's status, and the verdicts that it is to be told.
#include <fmt/format.h>

#include "core/fleet/model/guest_labels.h"
#include "core/fleet/status/judge.h"
#include "core/fleet/status/views.h"
#include "wire/proof.h"

namespace ferry::fleet {
namespace {

using wire::Orders;

// The two agents normally finish a move by themselves. The leader relays the completion proof only
// if they have not done so after this long.
constexpr double kRelayDelayS = 1;

Orders::Verdict verdict(const std::string& migration, Orders::Verdict::Kind kind,
                        const wire::Reason& reason) {
  Orders::Verdict verdict;
  verdict.set_migration(migration);
  verdict.set_kind(kind);
  wire::set_reason(verdict, reason);
  return verdict;
}

}  // namespace

HostStatus Judge::status_of(const Host& host) const {
  const HostObserved& seen = observed(host);
  const HostIntent& intent = *host.intent;
  const wire::Report& report = *host.report;
  const Heard* heard = std::get_if<Heard>(&seen.liveness);
  const Phase::Phase phase = host.phase();

  HostStatus status;
  status.recorded = static_cast<const HostFacts&>(seen);
  status.declared_dead = is<RememberedDead, DeclaredDead>(seen.liveness);
  status.powered_off = is<PoweredOff>(seen.liveness);
  status.missed = seen.silence >= Silence::kUnreachable;
  status.reachable = heard && !status.missed;
  status.steady = heard && seen.connected && seen.as_of >= seen.believe_from &&
                  seen.silence == Silence::kNone &&
                  (*host.heard_at >= heard->unsteady_until || model_.cell->isolated);
  const bool is_of_this_store = seen.store == 0 || seen.store == model_.leadership.store;
  const bool is_heard_by_store = seen.incarnation != 0 && is_of_this_store;
  // A host that is dead in a backup may have come back since.
  const bool is_dead = status.dead() && (!is<RememberedDead>(seen.liveness) || is_of_this_store);
  status.is_unaccounted = seen.listed && !is_dead && !heard && !is_heard_by_store;
  status.has_lied = !seen.refused.empty();
  const auto* dead = std::get_if<RememberedDead>(&seen.liveness);
  status.retired = !seen.listed && !status.reachable && host.vms->empty() &&
                   host.migrations->empty() && report.guests().empty() && !(dead && dead->is_named);
  status.addressee = seen.connected ? seen.claimed_incarnation : 0;
  status.as_of = seen.as_of;

  status.job = model_.job_of(host);
  status.done = status.job && phase == Phase::DONE;
  const bool in_roll = status.job && status.job->is(api::JobRequest::rolling);
  status.rebooted_for_patch =
      in_roll && phase == Phase::PATCHING && host.visit().boot != seen.incarnation;
  const bool is_tried_again = in_roll && phase != Phase::WAITING && phase != Phase::FAILED;
  status.out_for_failure = host.holds().has(Hold::kFailure) && !is_tried_again;
  status.takes_guests =
      !host.holds().any() && !status.dead() && !seen.quarantined && !report.cordoned() &&
      !report.safe_to_reboot() && seen.listed &&
      (!status.job ||
       (in_roll && (phase == Phase::WAITING || phase == Phase::DONE || phase == Phase::FAILED)));

  status.reopening = intent.reopen && seen.uncordoned_as_of < intent.reopened_at &&
                     (!report.stays_closed() || host.may_open_though_safe());
  const bool may_reopen = status.reopening || seen.as_of < intent.reopened_at;
  status.blocker = wire::reboot_blocker(report);
  if (status.blocker.empty()) status.blocker = keeps_only_files(host);
  status.has_unknown_domains = report.census().domains_size() > 0;
  status.says_safe = status.blocker.empty() && report.safe_to_reboot() && !may_reopen;
  const bool has_turn = phase >= Phase::PATCHING && model_.recorded_batch >= host.visit().batch;
  // A flash that has failed may have left firmware that doesn't boot.
  status.safe_to_reboot = status.reachable && seen.connected && status.says_safe &&
                          (!in_roll || has_turn) && phase != Phase::FAILED;

  count_guests(host, status);
  status.state = state_of(host, status);
  return status;
}

void Judge::count_guests(const Host& host, HostStatus& status) const {
  const auto add = [&](const wire::VmSpec& spec) {
    status.used_pages += wire::pages_beyond(host.report->census(), spec);
    status.used_vcpus += spec.vcpus();
    if (const Label label = label_of(group_of(spec))) status.labels.push_back(label);
  };
  const std::vector<const Vm*>& images = observed(host).images;
  status.used_pages = wire::pages_of(host.report->census());
  status.used_vcpus = 0;
  status.keeps_only_lost_images = !images.empty();
  for (size_t index = 0; const wire::GuestReport& image : host.report->guests()) {
    const Vm* vm = images[index++];
    add(image.spec());
    // Its host may have yet to hear of a new group.
    if (vm != nullptr && !group_of(*vm->spec).empty() &&
        group_of(*vm->spec) != group_of(image.spec()) && observed(*vm).place.host == &host) {
      status.labels.push_back(label_of(group_of(*vm->spec)));
    }
    status.has_disobedient_guest |= disobeys(image.condition());
    status.has_guest_orders |= vm == nullptr || vm->status->recorded.life == Life::DELETING ||
                               is_of_an_earlier_run(*vm, image);
    status.keeps_only_lost_images &=
        is_kept(image.state()) && vm && vm->status->recorded.life == Life::LOST;
  }
  for (const Migration* migration : *host.migrations) {
    if (migration->destination == &host && migration->status->needs_room) add(migration->spec.vm());
  }
  const bool is_to_be_emptied = status.job && host.phase() <= Phase::LATCHING;
  for (const Vm* vm : *host.vms) {
    status.has_guest_orders |= vm->status->awaits_creation || vm->status->verification.pending();
    // A source may tell that a move has completed before its destination has told of the guest.
    const Life::Life life = vm->status->recorded.life;
    const bool may_have_come = life == Life::ALIVE && status.reachable && !vm->status->moving;
    if ((life == Life::CREATING || may_have_come) && !contains(images, vm)) add(*vm->spec);
    const Label label = label_of(group_of(*vm->spec));
    if (label && (vm->status->is_alive() || life == Life::CONFLICT))
      status.members.push_back(label);
    if (!is_to_be_emptied || !vm->status->can_be_planned()) continue;
    ++status.waiting_guests;
    status.waiting_pages += pages_to_send(*vm);
  }
}

api::HostState Judge::state_of(const Host& host, const HostStatus& status) const {
  // Only the store says that it is dead. If anything waits on it, an operator must confirm that.
  if (const auto* dead = std::get_if<RememberedDead>(&observed(host).liveness)) {
    const auto waits = [](const Vm* vm) { return !vm->status->is_settled(); };
    const bool is_awaited =
        dead->is_named || !host.migrations->empty() || std::ranges::any_of(*host.vms, waits);
    return is_awaited ? api::unreachable : api::dead;
  }
  if (status.declared_dead) return api::dead;
  // Even in mid-patch, since its job can't go on with it until an operator has looked.
  if (status.recorded.quarantined && status.reachable) return api::quarantined;
  const Phase::Phase phase = host.phase();
  // A restored roll may be checking a host that has long had guests, and nobody must reboot that.
  const bool is_checked = phase == Phase::CHECKING && host.report->guests_size() == 0;
  if (status.job && (phase == Phase::PATCHING || is_checked)) return api::patching;
  // Its patch may be what has it off, and may go on though its job has ended.
  const bool failed_in_patch = host.may_have_patch() && !host.attempt().has_passed_its_check();
  if (status.out_for_failure && failed_in_patch) return api::cordoned;
  if (status.powered_off) return api::dead;
  if (!status.reachable) return api::unreachable;
  const bool stays_closed = host.status->state == api::patching && phase == Phase::DONE &&
                            host.holds().any() && host.report->guests_size() == 0;
  if ((status.safe_to_reboot || stays_closed) && model_.locked_hosts.contains(host.name())) {
    return api::patching;
  }
  if (status.safe_to_reboot) return api::safe_to_reboot;
  if (status.job && phase != Phase::WAITING && phase < Phase::DONE) return api::draining;
  if (status.out_for_failure) return api::cordoned;
  return status.takes_guests || status.reopening ? api::in_service : api::cordoned;
}

std::string Judge::explain(const Host& host) const {
  const std::string why = explain_state(host);
  std::string blocker = host.status->blocker;
  if (blocker.empty() && !host.report->reboot_hold().empty()) {
    blocker = "waits for the end of a hold on its reboot: " + host.report->reboot_hold();
  }
  // An operator's words come back exactly as they were given.
  const Hold& cordon = host.holds()[Hold::kOperator];
  if (blocker.empty() || (cordon.is_set && !why.empty() && why == cordon.reason)) return why;
  return fmt::format("{}{}it {}", why, why.empty() ? "" : "; ", blocker);
}

std::string Judge::explain_state(const Host& host) const {
  const HostStatus& status = *host.status;
  const api::HostState state = *status.state;
  if (state == api::dead) {
    return status.powered_off ? "the power probe says it is off" : "an operator declared it dead";
  }
  if (status.declared_dead) {
    return "it was declared dead to an earlier leader, but may be back; look again";
  }
  if (status.out_for_failure && state != api::quarantined) {
    return "it failed in a roll: " + host.holds()[Hold::kFailure].reason;
  }
  if (state == api::unreachable) {
    return fmt::format("silent for {:.0f} s{}", to_seconds(model_.silence(host)),
                       status.recorded.incarnation == 0 ? ", and its guests are not known" : "");
  }
  if (state == api::quarantined) {
    return "it came back after being called dead; look, then uncordon it";
  }
  if (!observed(host).listed) {
    return "it is not in the controller's hosts file";
  }
  if (host.holds().has(Hold::kOperator)) return host.holds()[Hold::kOperator].reason;
  if (state == api::patching && host.phase() == Phase::CHECKING)
    return "its health is being checked";
  if (state == api::patching && status.job && status.job->is_stopped() && status.safe_to_reboot &&
      !model_.settings.patch_command) {
    return "its roll has stopped, so don't patch it now";
  }
  if (state == api::cordoned && host.report->stays_closed()) {
    return "it has rebooted since it was called safe; uncordon it if it is ready for guests";
  }
  if (state == api::in_service && host.report->over_fallback()) {
    return "it is heard only over the fallback network";
  }
  if (state == api::in_service) return status.steady ? "" : "its link was down just now";
  if (state == api::patching || state == api::safe_to_reboot) return "";
  for (const wire::GuestReport& image : host.report->guests()) {
    if (!is_kept(image.state())) continue;
    const Vm* vm = find(model_.vms(), image.spec().vm());
    if (vm && vm->status->runs_whole && image.state() == wire::GuestReport::ORPHANED) {
      return fmt::format(
          "it keeps an orphan of {}; if that runs on {}, confirm it with 'ferry vm settle'",
          vm->name(), vm->host().id);
    }
    return "it keeps the image of " + wire::name_of(image.spec()) +
           ", which is lost, until that is deleted";
  }
  if (std::string why = explain_disks(host); !why.empty()) return why;
  if (host.report->guests_size() == 0) return "";
  return fmt::format("guests that need it: {}", host.report->guests_size());
}

std::string Judge::keeps_only_files(const Host& host) const {
  for (const wire::GuestReport& image : host.report->guests()) {
    const Vm* vm = image.lock().empty() ? nullptr : find(model_.vms(), image.spec().vm());
    if (vm == nullptr || !vm->spec->has_machine()) continue;
    const VmStatus::Recorded& recorded = vm->status->recorded;
    if (recorded.shut_down && image.generation() < recorded.generation) {
      return fmt::format("keeps an old image of {}, until that VM is started again or deleted",
                         vm->name());
    }
    for (const Copy& copy : observed(*vm).copies) {
      const wire::GuestReport& later = copy.host->report->guests(copy.index);
      if (!later.withholds_proof() || later.generation() != image.generation() + 1) continue;
      return fmt::format(
          "has the only saved TPM or UEFI variables of {}, until that VM moves on from {}",
          vm->name(), copy.host->id);
    }
  }
  return "";
}

// The source checks a completion proof itself (wire/proof.h), so nothing here has to be trusted.
std::optional<Orders::Verdict> Judge::completion_of(const Vm& vm, const wire::GuestReport& image) {
  if (image.lock().empty()) return std::nullopt;
  for (const Copy& copy : observed(vm).copies) {
    for (const std::string& proof : copy.host->report->guests(copy.index).proofs()) {
      if (!wire::opens(proof, image.lock())) continue;
      Orders::Verdict completed = verdict(image.leaving_by(), Orders::Verdict::COMPLETED, {});
      completed.set_proof(proof);
      return completed;
    }
  }
  return std::nullopt;
}

// The host may be lying about a move that we don't believe in, or may be the last to remember it.
// The verdict goes to that host alone, so it does no harm either way.
std::optional<Orders::Verdict> Judge::verdict_for(const Host& host,
                                                  const wire::MigrationReport& side) const {
  const wire::MigrationSpec& spec = side.spec();
  const bool at_source = side.role() == wire::SOURCE;
  const Migration* move = host.migrations->find(spec.id());
  if (move == nullptr) move = find(model_.migrations(), spec.id());
  if (move && (at_source ? move->progress->source : move->progress->destination) != &side)
    move = nullptr;
  const Vm* vm = move && *move->vm ? *move->vm : find(model_.vms(), spec.vm().vm());
  const Host* peer = !move ? find(model_.hosts(), at_source ? spec.destination() : spec.source())
                     : at_source ? move->destination
                                 : move->source;
  if (peer == nullptr) return std::nullopt;
  const uint64_t boot = at_source ? spec.destination_incarnation() : spec.source_incarnation();
  const bool is_gone = !move
                           ? has_no_part(*peer, spec, at_source ? wire::DESTINATION : wire::SOURCE)
                       : at_source ? destination_gone(*move)
                                   : source_gone(*move);

  if (!at_source && is_gone)
    return verdict(spec.id(), Orders::Verdict::SOURCE_DEAD, why_gone(*peer, boot));
  if (!side.committed()) {
    if (!move) {
      return verdict(spec.id(), Orders::Verdict::ABORT,
                     because(wire::WITHDRAWN, "its leader knows nothing of it"));
    }
    const MigrationStatus& status = *move->status;
    if (!status.ended() && status.abort_reason.empty()) return std::nullopt;
    return verdict(spec.id(), Orders::Verdict::ABORT,
                   status.ended() ? status.reason : status.abort_reason);
  }
  const auto is_proven_complete = [&](const wire::GuestReport& image) {
    return vm && image.leaving_by() == spec.id() && completion_of(*vm, image);
  };
  if (!is_gone || !(vm ? is_accounted_for(*vm) : model_.deletions->contains(spec.vm().vm())) ||
      std::ranges::any_of(host.report->guests(), is_proven_complete)) {
    return std::nullopt;
  }
  return verdict(spec.id(), Orders::Verdict::DESTINATION_DEAD, why_gone(*peer, boot));
}

// Whether the source took the guest back and sent it elsewhere, so that an orphaned image is
// useless. The host ignores the verdict if the image has ever run. Otherwise the image is the
// refusal that a committed source needs to resume the guest, so a third host's claim to run it is
// not enough, and nor is a declaration that the source is dead.
bool Judge::is_superseded(const Host& host, const Vm& vm, const wire::GuestReport& image) const {
  if (image.state() != wire::GuestReport::ORPHANED) return false;
  const Migration* move = find(model_.migrations(), image.arrived_by());
  // A source that has itself aborted the move needs no refusal, whatever became of its guest.
  // Nor does one whose guest died before it had committed.
  if (move && move->destination == &host && move->spec.vm().vm() == vm.id &&
      (observed(*move).source.result == wire::Outcome::ABORTED ||
       observed(*move).died_uncommitted() ||
       move->status->reason.cause == wire::DIED_BEFORE_COMMIT)) {
    return true;
  }
  if (!vm.status->runs_whole || vm.status->recorded.generation < image.generation()) return false;
  if (move && move->status->state == api::Migration::aborted) return true;
  return std::ranges::any_of(host.report->orphans(), [&](const wire::MigrationReport& side) {
    const Host* source = find(model_.hosts(), side.spec().source());
    return side.spec().id() == image.arrived_by() && source &&
           (!is<DeclaredDead>(observed(*source).liveness) ||
            observed(vm).confirmed_on == &vm.host()) &&
           has_no_part(*source, side.spec(), wire::SOURCE);
  });
}

// A quarantined host is told to free no image until an operator has looked at it.
std::vector<Orders::Verdict> Judge::verdicts_for(const Host& host) const {
  const HostObserved& seen = observed(host);
  std::vector<Orders::Verdict> verdicts;
  for (size_t index = 0; const wire::GuestReport& image : host.report->guests()) {
    const Vm* vm = seen.images[index++];
    if (vm == nullptr || seen.quarantined) continue;
    if (is_superseded(host, *vm, image)) {
      verdicts.push_back(verdict(image.arrived_by(), Orders::Verdict::SUPERSEDED, {}));
    }
    const auto completion = completion_of(*vm, image);
    if (!completion) continue;
    const Migration* migration = find(model_.migrations(), image.leaving_by());
    if (!migration || model_.unix_time() >= migration->status->ended_at + kRelayDelayS ||
        model_.unix_time() < migration->status->ended_at) {  // by an earlier leader's clock
      verdicts.push_back(*completion);
    }
  }
  // A source that has rebooted has no image, but its disks' mark has the same lock.
  for (const wire::DiskMark& mark : host.report->disks_in_doubt()) {
    const Vm* vm = find(model_.vms(), mark.vm());
    if (vm == nullptr || seen.quarantined) continue;
    wire::GuestReport image;
    image.set_leaving_by(mark.leaving_by());
    image.set_lock(mark.lock());
    if (const auto completion = completion_of(*vm, image)) verdicts.push_back(*completion);
  }
  for (const wire::MigrationReport& side : host.report->migrations()) {
    const auto verdict = verdict_for(host, side);
    if (verdict && (!seen.quarantined || verdict->kind() == Orders::Verdict::ABORT)) {
      verdicts.push_back(*verdict);
    }
  }
  return verdicts;
}

// A proof that was withheld ends with its VM's run. An operator who starts that VM again gives the
// image up. Its host keeps the VM's TPM, since no proof has come.
bool Judge::is_of_an_earlier_run(const Vm& vm, const wire::GuestReport& image) {
  return image.state() == wire::GuestReport::KEPT && !is_hearsay(vm) &&
         image.generation() + 1 < vm.spec->restarted_as();
}

// A deletion that is only remembered may be from an old store, so it ends no image that can run.
std::vector<Orders::Delete> Judge::deletions_for(const Host& host) const {
  std::vector<Orders::Delete> deletions;
  for (int index = 0; const Vm* vm : observed(host).images) {
    const wire::GuestReport& image = host.report->guests(index++);
    const bool is_remembered = vm ? vm->status->recorded.life == Life::DELETING
                                  : model_.deletions->contains(image.spec().vm());
    const bool is_unwanted =
        (is_remembered && (is_kept(image.state()) || (vm && vm->intent->deletes()))) ||
        (vm && is_of_an_earlier_run(*vm, image));
    if (!is_unwanted || observed(host).quarantined) continue;
    deletions.emplace_back().set_vm(image.spec().vm());
    deletions.back().set_generation(image.generation());
  }
  return deletions;
}

}  // namespace ferry::fleet
