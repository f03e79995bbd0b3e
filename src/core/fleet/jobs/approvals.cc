#include "core/fleet/jobs/approvals.h"

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/replies.h"
#include "core/fleet/model/guest_labels.h"
#include "wire/domain_change.h"
#include "wire/texts.h"

namespace ferry::fleet {
namespace {

using Error = api::Reply::Error;

// Nova gives a destination 5 minutes just to plug the VM's ports.
constexpr Duration kTimeToAnswer = 10min;
constexpr Risk kUnwanted{.tries = 1000};  // hopeless: see planner/pace.h

bool goes_on(const Migration& migration) {
  return migration.status->in_flight() && migration.intent->abort_reason.empty() &&
         migration.status->abort_reason.empty();
}

api::Reply show_move(Model& model, const Migration& migration) {
  reconcile(model);
  api::Reply reply;
  *reply.mutable_migration() = view_of(model, migration, /*in_full=*/false);
  return reply;
}

// The error for a move that can't take an answer.
api::Reply refuse_answer(const Migration* migration, const std::string& id) {
  if (migration == nullptr) return refuse(Error::not_found, "there is no migration '{}'", id);
  if (goes_on(*migration) && migration->intent->awaits_orchestrator_until) {
    return refuse(Error::unavailable, "the source of {} has yet to describe its VM", id);
  }
  return refuse(Error::conflict, "{} does not wait for an orchestrator", id);
}

Result<std::string> change(const std::string& offer,
                           const api::Command::ApproveMigration& approval) {
  if (approval.domain().empty() && approval.definition().empty()) return std::string();
  wire::DomainXml xml = wire::xml_in_offer(offer);
  if (!approval.definition().empty() && xml.definition.empty()) {
    return fail("the domain is transient, and can't be given a definition");
  }
  if (!approval.domain().empty()) xml.live = approval.domain();
  if (!approval.definition().empty()) xml.definition = approval.definition();
  return wire::change_offer(offer, xml);
}

}  // namespace

std::string_view offered_domain(const Migration& migration) {
  const auto* image =
      migration.source->image(migration.spec.vm().vm(), migration.spec.generation());
  return image ? image->condition().domain() : std::string_view();
}

void seek_orchestrators_approval(Model& model, const Migration& migration) {
  if (orchestrator_of(migration.spec.vm()).empty()) return;
  MigrationIntent& intent = model.edit(migration);
  intent.awaits_approval = true;
  intent.awaits_orchestrator_until = model.awake() + kTimeToAnswer;
}

bool awaits_orchestrator(const Migration& migration) {
  return migration.intent->awaits_orchestrator_until && goes_on(migration) &&
         !offered_domain(migration).empty();
}

api::Reply show_offer(Model& model, const std::string& id) {
  const Migration* migration = find(model.migrations(), id);
  if (migration == nullptr || !awaits_orchestrator(*migration)) return refuse_answer(migration, id);
  const wire::DomainXml xml = wire::xml_in_offer(std::string(offered_domain(*migration)));
  api::Reply reply = show_move(model, *migration);
  reply.mutable_migration()->set_domain(xml.live);
  reply.mutable_migration()->set_definition(xml.definition);
  return reply;
}

api::Reply approve_move(Model& model, const api::Command::ApproveMigration& approval) {
  const Migration* migration = find(model.migrations(), approval.migration());
  if (migration == nullptr || !awaits_orchestrator(*migration)) {
    return refuse_answer(migration, approval.migration());
  }
  Result<std::string> changed = change(std::string(offered_domain(*migration)), approval);
  if (!changed) return refuse(Error::impossible, "{}", wire::plain_text(changed.error()));
  MigrationIntent& intent = model.edit(*migration);
  intent.changed_domain = std::move(*changed);
  intent.awaits_orchestrator_until.reset();
  intent.awaits_approval = model.settings.before_move_command;
  intent.has_shown_domain = false;
  model.recheck_orders(*migration->destination);
  model.plan_due = true;
  return show_move(model, *migration);
}

api::Reply refuse_move(Model& model, const api::Command::RefuseMigration& refusal) {
  const Migration* migration = find(model.migrations(), refusal.migration());
  if (migration == nullptr || !migration->intent->awaits_orchestrator_until ||
      !goes_on(*migration)) {
    return refuse_answer(migration, refusal.migration());
  }
  // The orchestrator may well name hosts of other cells.
  VmIntent& intent = model.edit(**migration->vm);
  intent.preferred_hosts.clear();
  for (const auto& [name, host] : model.hosts()) {
    if (std::ranges::count(refusal.prefer(), name) > 0) intent.preferred_hosts.push_back(name);
  }
  intent.preferred_in = migration->spec.generation();
  const std::string why = fmt::format("{} refused it{}{}", orchestrator_of(migration->spec.vm()),
                                      refusal.reason().empty() ? "" : ": ", refusal.reason());
  abort_migration(model, *migration, wire::Reason{wire::APPROVAL_REFUSED, why});
  return show_move(model, *migration);
}

void abort_unanswered_moves(Model& model) {
  for (const Migration* migration : model.totals->in_flight) {
    const std::optional<Time> until = migration->intent->awaits_orchestrator_until;
    if (!until || model.awake() < *until) continue;
    const std::string why = fmt::format("{} did not answer", orchestrator_of(migration->spec.vm()));
    abort_migration(model, *migration, wire::Reason{wire::APPROVAL_REFUSED, why});
  }
}

void add_preferences(const Model& model, const Vm& vm, Layout::Guest& guest) {
  const std::vector<std::string>& preferred = vm.intent->preferred_hosts;
  if (preferred.empty() || vm.intent->preferred_in != vm.status->recorded.generation) return;
  guest.tried.clear();
  for (const auto& [name, host] : model.hosts()) {
    if (!contains(preferred, name)) guest.tried.emplace_back(host.index_in_plan, kUnwanted);
  }
}

}  // namespace ferry::fleet
