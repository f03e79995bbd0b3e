#include "core/fleet/jobs/older_leaders.h"

#include <ranges>

#include "core/fleet/jobs/guard.h"

namespace ferry::fleet {
namespace {

bool keeps_its_harm(const Job& job) {
  return job.record->view().halted() || job.state() == api::Job::cancelling;
}

bool has_proven(const Job& roll, const Host& host) {
  const api::Job& view = roll.record->view();
  // After a restore, the mark may be that of a later roll than any in the store.
  if (roll.active() || !roll.is(api::JobRequest::rolling) ||
      view.ended_at() <= host.intent->turned_at)
    return false;
  const std::string& level = roll.request().patch_level();
  if (host.intent->untried_level != level) return false;
  const bool has_kind_passed = std::ranges::count(view.canary().proven(), hardware_of(host)) > 0;
  const bool has_completed = roll.state() == api::Job::completed;
  if (host.may_have_patch()) {
    return host.attempt().job == roll.id &&
           (has_kind_passed || (has_completed && host.phase() == Phase::DONE));
  }
  // It has joined another job since.
  return has_kind_passed && !level.empty() && covers(roll.request(), host) &&
         view.created_at() <= host.intent->turned_at;
}

// A leader of 0.4 neither marks its canary, nor dates its turn. The date lets has_proven() judge.
void mark_older_canary(Model& model, const Host& host) {
  if (host.intent->turned_at > 0 || !host.attempt().is_canary || !host.is_soaking()) return;
  const Job* roll = find(model.jobs(), host.attempt().job);
  if (roll && roll->active()) return;  // guard.cc marks it
  HostIntent& intent = model.edit(host);
  intent.untried_level = roll ? roll->request().patch_level() : host.status->recorded.level;
  intent.turned_at = roll ? roll->record->view().created_at() : model.unix_time();
}

}  // namespace

void sign_hold(Model& model, const Job& job) {
  const std::string held = keeps_its_harm(job) ? job.record->view().held() : "";
  if (held != job.record->held_when_stopped()) model.edit(job).set_held_when_stopped(held);
}

void update_harm(Model& model, const Job& roll) {
  const std::string& held = roll.record->view().held();
  if (keeps_its_harm(roll) && held == roll.record->held_when_stopped()) return;
  const std::string harm = keeps_its_harm(roll) ? held : "";
  if (harm != roll.record->harm()) model.edit(roll).set_harm(harm);
}

void update_untried_levels(Model& model) {
  for (const auto& [name, host] : model.hosts()) {
    mark_older_canary(model, host);
    const auto proves = [&](const Job& job) { return has_proven(job, host); };
    if (host.intent->untried_level &&
        std::ranges::any_of(model.jobs() | std::views::values, proves)) {
      model.edit(host).untried_level.reset();
    }
  }
}

}  // namespace ferry::fleet
