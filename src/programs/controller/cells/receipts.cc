#include "programs/controller/cells/receipts.h"

namespace ferry::controller {
namespace {

std::string key_of(const std::string& receipt) {
  return std::string(Notes::kKeys) + "receipt-" + receipt;
}

}  // namespace

void Receipts::load(Notes::Batch& notes, Time now) {
  std::erase_if(notes, [&](const auto& entry) {
    if (!entry.second.has_receipt()) return false;
    answers_[entry.first] = {entry.second.receipt(), now};
    by_age_.emplace_back(now, entry.first);
    return true;
  });
}

const Receipts::Receipt* Receipts::find(const std::string& receipt) const {
  const auto found = answers_.find(key_of(receipt));
  return found == answers_.end() ? nullptr : &found->second;
}

void Receipts::add(const std::string& receipt, Answer answer, Time now) {
  const std::string key = key_of(receipt);
  Note note;
  *note.mutable_receipt() = answer;
  unwritten_.push_back({key, note.SerializeAsString()});
  answers_[key] = {std::move(answer), now};
  by_age_.emplace_back(now, key);
}

Notes::Changes Receipts::take_changes(Time now) {
  Notes::Changes changes = std::exchange(unwritten_, {});
  // The newest are in this write, and a transaction can't both put and erase a key.
  const size_t fresh = changes.size();
  for (; by_age_.size() > fresh && now - by_age_.front().first > kKept; by_age_.pop_front()) {
    answers_.erase(by_age_.front().second);
    changes.push_back({by_age_.front().second});
  }
  return changes;
}

}  // namespace ferry::controller
