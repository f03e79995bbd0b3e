#include "core/requests/name_claims.h"

namespace ferry::requests {
namespace {

constexpr Duration kFirstPause = 20ms;
constexpr int kMostPauses = 6;

}  // namespace

NameClaims::NameClaims(Ticket first_ticket, Time elected_at)
    : next_ticket_(first_ticket / 2 + 1), searched_at_(elected_at) {}

std::optional<NameClaims::Ticket> NameClaims::claim(const std::string& name, Time now) {
  for (; !by_age_.empty() && now - by_age_.front().at > kKept; by_age_.pop_front()) {
    const Made& oldest = by_age_.front();
    if (holds(oldest.name, oldest.ticket)) tickets_.erase(oldest.name);
  }
  if (now < searched_at_ + kLargestClockError) return std::nullopt;
  const auto [entry, is_new] = tickets_.try_emplace(name, next_ticket_);
  if (is_new) by_age_.push_back({now, name, next_ticket_++});
  return entry->second;
}

void NameClaims::handle_contest(const std::string& name, Time now) {
  tickets_.erase(name);
  contested_at_ = now;
}

void NameClaims::handle_search(const std::string& name, Time now) {
  tickets_.erase(name);
  searched_at_ = now;
}

bool NameClaims::holds(const std::string& name, Ticket ticket) const {
  const auto found = tickets_.find(name);
  return found != tickets_.end() && found->second == ticket;
}

std::optional<Duration> pause_before_next_claim(int failures) {
  if (failures > kMostPauses) return std::nullopt;
  return kFirstPause * (1 << failures) / 2;
}

}  // namespace ferry::requests
