#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "core/fleet/effects.h"
#include "core/fleet/query.h"

namespace ferry::controller {

// The guests that the store has for one cell, or may have once the write under way has landed.
// If a guest is neither there nor in the leader's memory, no next leader can contradict "there is
// no such guest", so that answer need not wait for the write.
class StoredGuests {
 public:
  // For each record that is loaded or is about to be written. An erasure gives an empty record.
  void note(const std::string& key, const records::Record& record);
  // `basis` is what the leader would now say of any guest that it lacks. Call these two also for a
  // poll that could have written, and had nothing to write.
  void begin_write(fleet::Absence basis) { unstored_basis_ = std::move(basis); }
  void end_write();

  // Whether the store would give the same answer.
  bool bears_out(const std::string& uid_or_name, const fleet::Absence& absence) const;

 private:
  std::unordered_map<std::string, std::vector<std::string>> names_by_key_;  // a uid and a name
  std::unordered_multiset<std::string> names_;  // all of those, and the leaving ones
  std::vector<std::string> leaving_;
  std::optional<fleet::Absence> unstored_basis_;
  std::optional<fleet::Absence> basis_;
};

}  // namespace ferry::controller
