#include "core/fleet/jobs/pending.h"

#include "core/fleet/jobs/jobs.h"

namespace ferry::fleet {
namespace {

using Pending = records::Host::Pending;

void take_over(const Model& model, Pending& pending) {
  pending.set_store(model.leadership.store);
  pending.set_term(model.leadership.term.value);
  pending.clear_incarnation();
  pending.clear_sequence();
}

void note_orders(const Model& model, const Host& host, Pending& pending) {
  take_over(model, pending);
  pending.set_incarnation(host.status->addressee != 0 ? host.status->addressee
                                                      : host.status->recorded.incarnation);
  pending.set_sequence(model.stamp);
}

}  // namespace

void record_reopening(Model& model, const Host& host) {
  HostIntent& intent = model.edit(host);
  const bool is_still_asked = host.status->reopening || intent.inherited;
  if (!is_still_asked) intent.record.clear_reopening();
  note_orders(model, host, *intent.record.mutable_reopening());
}

void cancel_reopening(HostIntent& intent) {
  intent.reopen = false;
  intent.record.clear_reopening();
}

void record_vouching(Model& model, const Host& host) {
  note_orders(model, host, *model.edit(host).record.mutable_vouched());
}

// No order goes out before this term is in the record. So a host that has obeyed a later term than
// its record's has had a leader that the store has forgotten.
void inherit_pending(Model& model) {
  for (const auto& [id, host] : model.hosts()) {
    const records::Host& stored = host.intent->record;
    if (!stored.has_reopening() && !stored.has_vouched()) continue;
    HostIntent& intent = model.edit(host);
    records::Host& record = intent.record;
    if (record.reopening().store() != model.leadership.store) record.clear_reopening();
    if (record.vouched().store() != model.leadership.store) record.clear_vouched();
    intent.inherited = record.has_reopening() ? record.reopening() : record.vouched();
    if (record.has_reopening()) take_over(model, *record.mutable_reopening());
    if (record.has_vouched()) take_over(model, *record.mutable_vouched());
  }
}

void check_pending(Model& model, const wire::Report& report) {
  if (report.highest_term() >= model.leadership.term.value) return;
  const Host* host = find(model.hosts(), report.host());
  if (host == nullptr || !host->intent->inherited) return;
  const Pending& pending = *host->intent->inherited;
  // A boot that the record doesn't know has had all its orders since the record was written.
  const bool has_been_heard_since = report.highest_term() == pending.term() &&
                                    (report.incarnation() != pending.incarnation() ||
                                     report.orders_sequence() >= pending.sequence());
  // The host was then opened, or went on to its health check. If it is closed, it was closed again.
  const bool would_have_changed =
      host->intent->record.has_reopening() || host->phase() != Phase::CHECKING;
  const bool is_out_of_date = report.highest_term() > pending.term() ||
                              (has_been_heard_since && would_have_changed && report.stays_closed());
  if (!is_out_of_date) return;
  HostIntent& intent = model.edit(*host);
  intent.record.clear_vouched();
  if (!intent.reopen) intent.record.clear_reopening();
  intent.inherited.reset();
}

void resume_pending(Model& model, const Host& host) {
  if (!host.intent->inherited) return;
  const records::Host& record = host.intent->record;
  if (record.has_reopening() && !host.intent->reopen) {
    // Only an operator reopens a host that may have been called safe since.
    if (record.reopening().by_operator() || !may_be_in_patch(host)) return_to_service(model, host);
    if (!host.intent->reopen) cancel_reopening(model.edit(host));
  }
  model.edit(host).inherited.reset();
}

}  // namespace ferry::fleet
