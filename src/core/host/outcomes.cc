#include "core/host/outcomes.h"

#include <algorithm>

#include "wire/receipt.h"
#include "wire/texts.h"

namespace ferry::host {

Outcomes::Outcomes(Machine& machine, const std::vector<wire::Outcome>& saved) : machine_(machine) {
  for (const wire::Outcome& outcome : saved) unacknowledged_[outcome.id()] = outcome;
}

void Outcomes::add(const wire::Outcome& outcome) {
  wire::Outcome& kept = unacknowledged_[outcome.id()] = outcome;
  kept.set_reason(wire::plain_text(kept.reason()));
  if (kept.has_last_report()) wire::make_texts_plain(*kept.mutable_last_report());
  machine_.save_outcome(kept);
}

void Outcomes::acknowledge(const std::string& receipt) {
  constexpr size_t kRemembered = 256;
  const std::string id = wire::id_in_receipt(receipt);
  const auto found = unacknowledged_.find(id);
  if (found == unacknowledged_.end() || !wire::is_receipt_for(receipt, found->second)) return;
  unacknowledged_.erase(found);
  machine_.erase_outcome(id);
  acknowledged_.push_back(id);
  if (acknowledged_.size() > kRemembered) acknowledged_.pop_front();
}

bool Outcomes::knows(const std::string& id) const {
  return unacknowledged_.contains(id) || std::ranges::count(acknowledged_, id) > 0;
}

}  // namespace ferry::host
