#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace ferry::fleet {

// Which part of a list to show, in order of name. An empty filter matches everything.
struct Query {
  std::string after;
  size_t limit = SIZE_MAX;
  std::vector<std::string> states;
  bool active = false;  // migrations and jobs: only those that have not ended
  std::string host;
  std::string rack;
  std::string job;
  std::string vm;            // a name or an id
  std::string selector;      // of hosts or guests
  bool or_not_over = false;  // with `active`: also the parts of jobs that may go on in other cells
  std::string up_to;         // the last name that is wanted
  bool readiness = false;    // hosts: each with what would keep it from being emptied

  bool ends_before(std::string_view name) const { return !up_to.empty() && name > up_to; }
};

// What a cell can say of a guest that it does not list.
struct Absence {
  bool was_deleted = false;
  std::string unheard_host;  // one whose guests this store has never known, if there is any
  bool has_heard_a_host = false;
  bool predates_store = false;  // the fleet does, so the store was once lost or restored
};

}  // namespace ferry::fleet
