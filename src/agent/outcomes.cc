#include "agent/outcomes.h"

#include "base/files.h"

namespace ferry::agent {

Outcomes::Outcomes(std::filesystem::path folder, Save save)
    : folder_(std::move(folder)), save_(std::move(save)) {
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(folder_, ignored)) {
    wire::Outcome outcome;
    if (outcome.ParseFromString(read_file(file).value_or("")) &&
        outcome.id() == file.path().filename()) {
      unacknowledged_[outcome.id()] = outcome;
    } else {
      std::filesystem::remove(file, ignored);
    }
  }
}

void Outcomes::add(const wire::Outcome& outcome) {
  unacknowledged_[outcome.id()] = outcome;
  save_(folder_ / outcome.id(), outcome);
}

void Outcomes::acknowledge(const std::string& id) {
  constexpr size_t kRemembered = 256;
  if (unacknowledged_.erase(id) == 0) return;
  std::error_code ignored;
  std::filesystem::remove(folder_ / id, ignored);
  acknowledged_.push_back(id);
  if (acknowledged_.size() > kRemembered) acknowledged_.pop_front();
}

bool Outcomes::knows(const std::string& id) const {
  return unacknowledged_.contains(id) || std::ranges::count(acknowledged_, id) > 0;
}

}  // namespace ferry::agent
