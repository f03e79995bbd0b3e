#include "core/fleet/jobs/forgotten.h"

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/missed_words.h"
#include "core/fleet/jobs/pending.h"

namespace ferry::fleet {
namespace {

// Old disks keep the store's id, so this stands for it in the record of a job that they bring back.
constexpr uint64_t kStoreOfOldDisks = ~uint64_t{0};

// No job opens a cordoned host, whether it is an old job or a new one.
void keep_closed(Model& model, const Host& host, const std::string& reason) {
  if (host.holds().has(Hold::kOperator)) return;
  cordon_host(model, host, reason);
  model.announce("host", "cordoned", host.name() + " stays closed: " + reason)
      .set_host(host.name());
}

void keep_as_failed(Model& model, const Host& host, const std::string& reason) {
  const Job* job = host.status->job;
  const bool has_its_patch = job && job->is(api::JobRequest::rolling) && host.may_have_patch();
  if (host.phase() != Phase::FAILED && (job == nullptr || has_its_patch)) {
    return fail_host(model, host, reason);
  }
  model.edit(host).holds.place(Hold::kFailure, model.unix_time(), reason);
  cancel_reopening(model.edit(host));
}

// No leader of the last store reached this boot, so nobody can tell what the host was not told.
void doubt_unled_boot(Model& model, const Host& host) {
  const uint64_t store = model.leadership.store;
  const uint64_t boot = host.report->past().recorded_boot();
  const std::optional<PendingOrder>& opening = host.intent->reopening;
  const wire::Standing& standing = host.report->past().standing();
  const uint64_t last_store = host.stored->store() != 0 ? host.stored->store() : standing.store();
  if (last_store == 0 || last_store == store || boot == 0 || boot == host.report->incarnation() ||
      host.report->stays_closed() ||
      (opening && opening->by_operator() && opening->store() == store)) {
    return;
  }
  keep_closed(model, host,
              "it was down when the store was restored, and may have been cordoned by an order "
              "that the store has lost");
  if (standing.has_untried_level() && host.stored->level() != host.report->patch_level() &&
      !host.holds().has(Hold::kFailure)) {
    keep_as_failed(model, host, "it went down in the soak of a patch that the store has lost");
  }
}

void recall_failure(Model& model, const Host& host) {
  const wire::Standing& standing = host.report->past().standing();
  const bool is_news = standing.failed_at() > host.holds()[Hold::kFailure].stamp;
  if (standing.failure().empty() || !is_news) return;
  keep_as_failed(model, host, standing.failure());
}

// A store that has not gone back knows better than the host how its soak and its run have ended.
void recall_turn(Model& model, const Host& host) {
  const wire::Standing& standing = host.report->past().standing();
  if (standing.turned_at() > host.intent->turned_at) {
    model.edit(host).turned_at = std::min(standing.turned_at(), model.unix_time());
  } else if (host.stored->store() == model.leadership.store) {
    return;
  }
  if (standing.has_untried_level()) model.edit(host).untried_level = standing.untried_level();
  if (standing.patcher().empty() || !host.report->stays_closed()) return;
  model.locked_hosts.insert(host.name());
  model.judge_again(host);
  model.outbox.forgotten_runs.emplace_back(HostId(host.name()), standing.patcher());
}

void recall_later_roll(Model& model, const Host& host) {
  const wire::Standing& standing = host.report->past().standing();
  const Job* job = host.status->job;
  if (job && is_down(host) && standing.roll_created_at() > job->record->view().created_at() &&
      !model.jobs().contains(standing.roll())) {
    model.edit(*job).set_store(kStoreOfOldDisks);
    pause_restored_job(model, *job);
  }
}

// A host that was called safe stays closed until it is opened. So this one's turn is over, and in a
// roll by hand it must not be offered again, unless it lacks the level and its turn comes anew.
void recall_opening(Model& model, const Host& host) {
  const Job* job = host.status->job;
  if (job && job->record->store() != model.leadership.store && host.phase() == Phase::PATCHING &&
      !model.settings.patch_command && !job->record->has_patch_command() && !host.visit().vouched &&
      !host.report->stays_closed() && host.report->incarnation() == host.visit().boot) {
    transition(model, host, Turn::kRefill);
  }
}

}  // namespace

// A host that has rebooted since may have only the date left, and no cordon.
void recall_closing(Model& model, const Host& host, uint64_t closed_at) {
  if (closed_at <= host.intent->closed_at) return;
  model.edit(host).closed_at = closed_at;
  // The cordon on record may have been lifted since, and the host closed for another reason.
  const std::string doubt = "; the store has lost a later order, so this may be out of date";
  if (const Hold old = host.holds()[Hold::kOperator]; old.is_set && !old.reason.ends_with(doubt)) {
    model.edit(host).holds.place(Hold::kOperator, old.stamp, old.reason + doubt);
  }
  keep_closed(model, host, "it was cordoned or evacuated by an order that the store has lost");
}

wire::Relabelling relabelling_of(const Vm& vm) {
  wire::Relabelling change;
  change.set_vm(vm.spec->vm());
  *change.mutable_labels() = vm.spec->labels();
  change.set_at(vm.intent->relabelled_at);
  return change;
}

bool is_proven_lost(const Vm& vm) {
  return vm.status->state == api::Vm::lost && vm.status->recorded.is_proven &&
         !vm.status->has_image;
}

wire::Past::End end_of(const Vm& vm) {
  wire::Past::End end;
  end.set_vm(vm.spec->vm());
  end.set_generation(vm.status->recorded.generation);
  *end.mutable_spec() = *vm.spec;
  return end;
}

void recall_forgotten(Model& model, const Host& host) {
  recall_later_roll(model, host);
  recall_closing(model, host, host.report->closed_at());
  hear_missed_words(model, host);
  recall_failure(model, host);
  recall_turn(model, host);
  recall_opening(model, host);
  doubt_unled_boot(model, host);
}

}  // namespace ferry::fleet
