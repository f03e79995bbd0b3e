#include "core/fleet/jobs/pending.h"

#include "core/fleet/jobs/forgotten.h"
#include "core/fleet/jobs/jobs.h"

namespace ferry::fleet {
namespace {

void date(const Model& model, PendingOrder& pending) {
  pending.set_store(model.leadership.store);
  pending.set_term(model.leadership.term.value);
  pending.set_sequence(model.stamp);
}

// The store may be old. A host that was never called safe is in no danger. Any other must show that
// it has had no later order to stay closed. One that has forgotten its latest gives term 0.
bool still_holds(const Model& model, const Host& host, const PendingOrder& pending) {
  const wire::Report& report = *host.report;
  if (pending.store() != model.leadership.store) return false;
  if (!report.stays_closed()) return true;
  return report.closed_by_term() != 0 &&
         std::pair(report.closed_by_term(), report.closed_by_sequence()) <
             std::pair(pending.term(), pending.sequence());
}

}  // namespace

void date_operators_word(Model& model, const Host& host) {
  HostIntent& intent = model.edit(host);
  const auto now = saturated<uint64_t>(model.unix_time() * 1000);
  intent.closed_at = std::max(now, intent.closed_at + 1);
  intent.awaits_date = false;
}

// An evacuation does not replace a cordon, so its date must not hide one that the store has lost.
void date_evacuation(Model& model, const Host& host) {
  if (host.status->as_of > 0) return date_operators_word(model, host);
  model.edit(host).awaits_date = true;
}

void record_reopening(Model& model, const Host& host) {
  HostIntent& intent = model.edit(host);
  // One that has been carried out must not lend the next an operator's authority.
  const bool is_carried_out = host.status->as_of > 0 && !host.status->reopening;
  if (is_carried_out || !intent.reopening) intent.reopening.emplace();
  date(model, *intent.reopening);
}

void cancel_reopening(HostIntent& intent) {
  intent.reopen = false;
  intent.reopening.reset();
}

void record_vouching(Model& model, const Host& host) {
  date(model, model.edit(host).attempt.visit.vouched.emplace());
}

void resume_pending(Model& model, const Host& host) {
  const HostIntent& intent = *host.intent;
  if (const std::optional<PendingOrder>& vouched = host.visit().vouched;
      vouched && vouched->term() != model.leadership.term.value &&
      !still_holds(model, host, *vouched)) {
    model.edit(host).attempt.visit.vouched.reset();
  }
  recall_forgotten(model, host);
  if (intent.awaits_date) date_operators_word(model, host);
  if (!intent.reopening || intent.reopen) return;
  const PendingOrder pending = *intent.reopening;
  // Only an operator reopens a host that may have been called safe.
  if ((pending.by_operator() || !may_be_in_patch(host)) && still_holds(model, host, pending)) {
    return_to_service(model, host);
  } else if (pending.by_operator() && host.report->cordoned()) {
    const std::string news = " stays closed: an earlier leader's uncordon may be out of date";
    model.announce("host", "cordoned", host.name() + news).set_host(host.name());
  }
  if (!host.intent->reopen) return cancel_reopening(model.edit(host));
  model.edit(host).reopening->set_by_operator(pending.by_operator());
}

}  // namespace ferry::fleet
