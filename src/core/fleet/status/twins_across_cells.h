// Finds a VM that runs in two cells with one UUID. Each controller does this for itself, by what it
// asks the cells' leaders with their status. Within one cell, twins.h does it.
//
// Now and then every leader lists a digest of each started domain. A digest that two cells list is
// a suspect, whose runs each later search asks for.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "core/fleet/api.pb.h"

namespace ferry::fleet {

// A census that has no doubt is younger than this when it is reported (host/census_taker.cc).
constexpr Duration kOldestCensus = 3s;

// `names` are those of the domains, by host.
void add_twins_concern(api::CellStatus& status, const std::string& uuid,
                       const std::map<std::string, std::string>& names);

class TwinsAcrossCells {
 public:
  // For every cell, by name. Null for one whose leader has not answered, or is not ready.
  using Answers = std::map<std::string, const api::StartedDomains*>;

  api::DomainSearch next_search(Time now) const;
  void hear(const api::DomainSearch& search, const Answers& answers, Time asked_at, Time now);
  void add_concerns(api::CellStatus& status) const;
  // It has had time to find any twins that were there when it began.
  bool is_informed(Time now) const { return informed_at_ && now >= *informed_at_; }

 private:
  struct Copy {
    std::string cell;
    api::StartedDomains::Run run;
    Time heard_at;
  };
  using Copies = std::map<std::string, Copy>;  // by host
  struct Suspicion {
    Copies copies;
    Time since;  // for as long as the same hosts have had it
    bool is_confirmed = false;
  };

  void judge_runs(const Answers& answers, Time asked_at, Time now);
  void find_suspects(const Answers& answers, Time now);

  std::map<std::string, Suspicion> suspicions_;  // by UUID
  std::set<uint64_t> suspects_;
  Time list_all_at_;
  std::optional<Time> informed_at_;
};

}  // namespace ferry::fleet
