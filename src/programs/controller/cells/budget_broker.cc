#include "programs/controller/cells/budget_broker.h"

#include "core/fleet/jobs/shares.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

constexpr Duration kInterval = 50ms;
// Claims that overlap may refuse each other, so each round starts after a random delay. Its range
// grows with the number of cells, which keeps the chance of an overlap the same in any fleet.
constexpr Duration kDelayForEachCell = 100ms;

}  // namespace

BudgetBroker::BudgetBroker(const Services& services, Leaders& leaders, net::EventLoop& loop)
    : services_(services), leaders_(leaders), timer_(loop) {
  loop.post([this] { timer_.every(kInterval, [this] { start_rounds(); }); });
}

void BudgetBroker::start_rounds() {
  const auto leadership = services_.election.leadership();
  if (services_.rules.get()->budgets().empty() &&
      !fleet::is_too_low_to_share(services_.options.max_in_flight, leadership->cells.size())) {
    return;
  }
  const uint64_t range = kDelayForEachCell.count() * leadership->cells.size();
  for (const auto& [cell, leader] : leadership->cells) {
    if (leader.term_name.empty() || !busy_cells_.insert(cell.value).second) continue;
    leaders_.later(Duration(random_number() % range),
                   [this, name = cell.value] { collect_claim(name); });
  }
}

void BudgetBroker::collect_claim(const std::string& cell) {
  Question question;
  question.mutable_claim_budgets();
  leaders_.ask(cell, question, [this, cell](const Answer& answer) {
    if (answer.budgets().places().empty()) {
      busy_cells_.erase(cell);
    } else {
      settle_claim(cell, answer.budgets());
    }
  });
}

void BudgetBroker::settle_claim(const std::string& cell, const api::BudgetPlaces& claim) {
  Question question;
  *question.mutable_held_budgets() = claim;
  leaders_.ask_all(question, [this, cell, id = claim.claim()](const std::vector<Answer>& answers) {
    Question verdict;
    api::BudgetPlaces& elsewhere = *verdict.mutable_settle_budgets();
    elsewhere.set_claim(id);
    elsewhere.set_incomplete(answers.empty() || std::ranges::any_of(answers, &Answer::has_error));
    for (const Answer& answer : answers) {
      if (answer.budgets().incomplete()) elsewhere.set_incomplete(true);
      if (answer.cell() == cell) continue;
      for (const auto& [group, places] : answer.budgets().places()) {
        (*elsewhere.mutable_places())[group] += places;
      }
    }
    leaders_.ask(cell, verdict, [this, cell](const Answer&) { busy_cells_.erase(cell); });
  });
}

}  // namespace ferry::controller
