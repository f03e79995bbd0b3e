#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <unordered_map>

#include "base/units.h"

namespace ferry::requests {

// By this much, a request that is passed to a leader may seem to have been sent later than it was.
constexpr Duration kLargestClockError = 100ms;

// One leader's part in giving each name to one guest only, with no write to the store.
//
// A request *claims* the name in the cell that is to have the guest. Then it *contests* the name in
// every other cell, which ends that cell's claim and says whether it has such a guest. The guest is
// created only if no cell has one, and the claim still holds. Of two rivals, the one that claims
// later also contests after the other has claimed. So it ends that claim, or finds the guest. Both
// may lose their claims, and then try again after a random pause. A new leader holds no claim, and
// has every guest that its predecessor will ever store.
//
// While any controller lacks claims, requests reserve the name in the store, *search* every cell,
// and create the guest unclaimed. For a moment controllers may differ on which way to go. Such a
// request can't pass a claimant either:
// - If its search of the claimant's cell comes after the claim, it acts as a contest.
// - Otherwise the claim comes kLargestClockError or more after that search. So the request seems to
//   have been sent before the claimant contests its cell, and is refused there from then on. A
//   later leader of that cell refuses all that was sent before its term.
class NameClaims {
 public:
  using Ticket = uint64_t;  // never 0

  // Longer than a request waits for all its answers.
  static constexpr Duration kKept = 30s;

  // `first_ticket` is random, so that no other term's ticket holds here.
  NameClaims(Ticket first_ticket, Time elected_at);

  // Requests for one cell may share a claim, since that cell takes them in turn. Gives nothing if
  // it is too soon after a search, or after an election, which may hide one.
  std::optional<Ticket> claim(const std::string& name, Time now);
  void handle_contest(const std::string& name, Time now);
  void handle_search(const std::string& name, Time now);

  // Ask one of these in the very step that creates the guest.
  bool holds(const std::string& name, Ticket ticket) const;
  bool admits_unclaimed(Time sent_after) const { return sent_after > contested_at_; }

 private:
  struct Made {
    Time at;
    std::string name;
    Ticket ticket;
  };

  Ticket next_ticket_;
  Time searched_at_;                 // for any name
  Time contested_at_ = Time::min();  // likewise
  std::unordered_map<std::string, Ticket> tickets_;
  std::deque<Made> by_age_;
};

// The mean pause of a request whose name has had no claim, or lost it, so many times. Nothing once
// it should give up.
std::optional<Duration> pause_before_next_claim(int failures);

}  // namespace ferry::requests
