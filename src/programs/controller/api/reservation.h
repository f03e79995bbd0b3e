#pragma once

#include <functional>
#include <string>
#include <vector>

#include "programs/controller/api/call.h"

namespace ferry::controller {

// Each cell knows only its own guests and jobs. So that two requests can't give one name to
// different things in two cells, each reserves the name in the store, and only then looks for it.
// Housekeeping clears a reservation that nobody releases.
class Reservation {
 public:
  // Requests with the same `purpose` may run together. Each has its own reservation, so that one
  // which fails leaves the others theirs.
  static void make(const ApiParts& parts, const std::string& name, const std::string& purpose,
                   std::function<void(const Result<Reservation>&)> then);

  bool has_rival() const { return has_rival_; }

  enum class Scope : uint8_t { kOwn, kEarlierOnesToo };
  void release(const ApiParts& parts, Scope scope, std::function<void()> then) const;

 private:
  std::vector<std::string> keys_;  // its own, and then the others that the name had
  bool has_rival_ = false;
};

}  // namespace ferry::controller
