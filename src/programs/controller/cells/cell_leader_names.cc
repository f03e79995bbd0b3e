// A leader's part in giving each name to one guest only. The rules are in requests::NameClaims.
#include "base/clock.h"
#include "core/fleet/jobs/fence.h"
#include "programs/controller/cells/cell_leader.h"

namespace ferry::controller {
namespace {

Question search_for(const std::string& name, const Question& question) {
  Question search;
  search.set_cell(question.cell());
  search.set_vm(name);
  search.set_receipt(question.receipt());
  return search;
}

}  // namespace

void CellLeader::claim_name(const Question& question, OnAnswer on_answer) {
  const auto ticket = name_claims_.claim(question.claim_name(), now());
  read(search_for(question.claim_name(), question),
       [ticket, term = term_, deliver = std::move(on_answer)](Answer answer) {
         if (ticket) {
           answer.mutable_claim()->set_ticket(*ticket);
           answer.mutable_claim()->set_term(term.value);
         }
         deliver(std::move(answer));
       });
}

// A name belongs to no cell, so this one may have handled a later request about it.
void CellLeader::contest_name(const Question& question, OnAnswer on_answer) {
  const Question::Contest& contest = question.contest_name();
  name_claims_.handle_contest(contest.name(), now());
  api::Command trial;
  trial.mutable_create_vm()->set_id(contest.name());
  *trial.mutable_fence() = contest.fence();
  trial.mutable_fence()->set_is_trial(true);
  ++last_command_.value;
  const bool is_late =
      state_machine_->handle_command(last_command_, trial, now()).error().overtaken();
  read(search_for(contest.name(), question),
       [is_late, deliver = std::move(on_answer)](Answer answer) {
         answer.set_is_late(is_late);
         deliver(std::move(answer));
       });
}

std::optional<Answer> CellLeader::refusal_for_its_name(const Question& question) const {
  const api::Command& command = question.command();
  if (!command.has_create_vm() || command.fence().is_trial()) return std::nullopt;
  if (!question.has_claim()) {
    const Time sent_after{Duration(command.fence().sent_after_ns())};
    if (name_claims_.admits_unclaimed(sent_after)) return std::nullopt;
    return to_answer(fleet::refuse_as_overtaken());
  }
  if (name_claims_.holds(command.create_vm().id(), question.claim().ticket())) return std::nullopt;
  Answer lost = unavailable("its claim to the name has ended");
  lost.set_has_lost_claim(true);
  return lost;
}

}  // namespace ferry::controller
