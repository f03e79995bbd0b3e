// The operator's rules for guests: disruption budgets and migration policies. They come from a
// file, like the list of hosts, so that no change of leader or loss of the store can forget them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/fleet/api.pb.h"
#include "core/fleet/planner/layout.h"
#include "wire/control.pb.h"
#include "wire/labels.h"

namespace ferry::fleet {

Result<> check_whole_handover(uint32_t ms);
Result<> check_rules(const api::Rules& rules);

wire::Labelled labelled(const wire::Report& host);
wire::Labelled labelled(const wire::VmSpec& guest);

// For each group of guests that has a budget, a number of moves.
using Places = std::map<std::string, uint32_t>;

// What the rules say of one guest.
struct Treatment {
  struct Group {
    std::string name;  // of the budget, with the label's value if it has one for each
    uint32_t max_moving;
  };

  api::Rules::Policy policy;  // the first that selects it; or one with no name
  std::vector<Group> groups;
  bool keeps_giant_pages = false;  // which no image has

  // Why the guest may not be moved at all; empty if it may.
  std::string why_forbidden() const;
  // Whether its policy limits what a move may cost it.
  bool has_limit() const { return policy.never_split() || policy.max_lost_ms() > 0; }
  // Differs between two treatments if anything that they say does.
  std::string digest() const;
  // The mode that the policy or the job names, if either does.
  std::optional<wire::Mode> mode(const api::JobRequest& request) const;
  uint32_t bandwidth_mbit(const api::JobRequest& request) const;
  // The limit that the policy or the job names, or else `otherwise`, within the policy's limits.
  uint32_t whole_handover_ms(const api::JobRequest& request, uint32_t otherwise) const;
  // The selector for the hosts that the guest may be put on. `more` is a job's selector, if any.
  std::string host_selector(const wire::VmSpec& guest, const std::string& more = "") const;
};

Treatment treatment_of(const api::Rules& rules, const wire::VmSpec& guest);

// Writes the rules into one Layout. The layout and the hosts' reports must outlive this object.
class RuleLayout {
 public:
  explicit RuleLayout(Layout& layout) : layout_(layout) {}

  // In the order of the layout's hosts, and before any guest.
  void add_host(const wire::Report& host) { hosts_.push_back(&host); }
  void add_moving(const Treatment& treatment);
  void restrict(Layout::Guest& guest, const wire::VmSpec& spec, const Treatment& treatment,
                const api::JobRequest& request);
  // Call it last. No group may then start more moves than it has places here.
  void limit_budgets(const Places& granted);

 private:
  Index budget_of(const Treatment::Group& group);

  Layout& layout_;
  std::vector<const wire::Report*> hosts_;
  std::map<std::string, Index> budgets_;
  std::map<std::string, Index> selections_;
};

}  // namespace ferry::fleet
