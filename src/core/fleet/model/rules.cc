#include "core/fleet/model/rules.h"

#include <fmt/format.h>

#include <set>

#include "base/ids.h"
#include "core/fleet/settings.h"
#include "wire/regions.h"
#include "wire/vm.h"

namespace ferry::fleet {
namespace {

// A selector that matches no host, since every host has a name.
constexpr std::string_view kNoHost = "!name";

}  // namespace

Result<> check_whole_handover(uint32_t ms) {
  if (ms <= kMostWholeHandoverMs) return {};
  return fail("'whole_handover_ms' must be at most " + std::to_string(kMostWholeHandoverMs));
}

Result<> check_rules(const api::Rules& rules) {
  std::set<std::string> names;
  const auto check = [&](const std::string& name, std::string_view guests,
                         std::string_view hosts = "") -> Result<> {
    if (!is_valid_name(name)) return fail("each rule needs a name of letters, digits, '-' or '_'");
    if (!names.insert(name).second) return fail("two rules are named " + name);
    for (const Result<>& checked :
         {wire::check_guest_selector(guests), wire::check_selector(hosts)}) {
      if (!checked) return fail(name + ": " + checked.error());
    }
    return {};
  };
  for (const api::Rules::Budget& budget : rules.budgets()) {
    if (auto checked = check(budget.name(), budget.selector()); !checked) return checked;
    if (!budget.for_each().empty() && !wire::is_label_key(budget.for_each())) {
      return fail(
          fmt::format("{}: for_each takes the key of one label that guests share, such as cluster, "
                      "and not {:?}",
                      budget.name(), budget.for_each()));
    }
    if (!budget.has_max_moving()) return fail(budget.name() + ": a budget needs max_moving");
  }
  for (const api::Rules::Policy& policy : rules.policies()) {
    if (auto checked = check(policy.name(), policy.selector(), policy.hosts()); !checked) {
      return checked;
    }
    if (auto checked = check_whole_handover(policy.whole_handover_ms()); !checked) {
      return fail(policy.name() + ": " + checked.error());
    }
    if (Treatment{.policy = policy}.has_limit() && policy.has_mode() &&
        policy.mode() == api::postcopy) {
      return fail(policy.name() + ": never_split and max_lost_ms need hybrid mode");
    }
    if (policy.never_split() && policy.has_whole_handover_ms() && policy.whole_handover_ms() == 0) {
      return fail(policy.name() + ": never_split needs a whole_handover_ms above 0");
    }
  }
  return {};
}

wire::Labelled labelled(const wire::Report& host) {
  return {host.labels(), host.host(), host.rack(), host.cell()};
}

wire::Labelled labelled(const wire::VmSpec& guest) {
  return {guest.labels(), wire::name_of(guest)};
}

Treatment treatment_of(const api::Rules& rules, const wire::VmSpec& guest) {
  const wire::Labelled subject = labelled(guest);
  Treatment treatment;
  const auto policy = std::ranges::find_if(rules.policies(), [&](const api::Rules::Policy& one) {
    return wire::selects(one.selector(), subject);
  });
  if (policy != rules.policies().end()) treatment.policy = *policy;
  for (const api::Rules::Budget& budget : rules.budgets()) {
    if (!wire::selects(budget.selector(), subject)) continue;
    if (budget.for_each().empty()) {
      treatment.groups.push_back({budget.name(), budget.max_moving()});
    } else if (const auto value = subject.value_of(budget.for_each())) {
      treatment.groups.push_back({budget.name() + "/" + std::string(*value), budget.max_moving()});
    }
  }
  treatment.keeps_giant_pages =
      wire::asks_for_giant_pages(guest) && !treatment.policy.allow_smaller_pages();
  return treatment;
}

std::string Treatment::why_forbidden() const {
  if (policy.never_move()) return "the policy " + policy.name() + " forbids moving it";
  if (keeps_giant_pages) return wire::kNeedsSmallerPages;
  const auto closed = std::ranges::find(groups, 0, &Group::max_moving);
  return closed == groups.end() ? "" : "the budget " + closed->name + " lets no guest move";
}

std::string Treatment::digest() const {
  std::string all = policy.SerializeAsString();
  for (const Group& group : groups)
    all += " " + group.name + "=" + std::to_string(group.max_moving);
  return all;
}

std::optional<wire::Mode> Treatment::mode(const api::JobRequest& request) const {
  if (has_limit()) return wire::HYBRID;
  if (!policy.has_mode() && !request.has_mode()) return std::nullopt;
  const api::Mode mode = policy.has_mode() ? policy.mode() : request.mode();
  return mode == api::postcopy ? wire::POSTCOPY : wire::HYBRID;
}

uint32_t Treatment::bandwidth_mbit(const api::JobRequest& request) const {
  return policy.bandwidth_mbit() > 0 ? policy.bandwidth_mbit() : request.bandwidth_mbit();
}

uint32_t Treatment::whole_handover_ms(const api::JobRequest& request, uint32_t otherwise) const {
  uint32_t ms = request.has_whole_handover_ms() ? request.whole_handover_ms() : otherwise;
  const uint32_t most = policy.max_lost_ms();
  if (policy.has_whole_handover_ms()) {
    ms = policy.whole_handover_ms();
  } else if (policy.never_split()) {  // the stop is its only way to move
    ms = most > 0 ? std::min(most, kMostWholeHandoverMs) : std::max(ms, kDefaultWholeHandoverMs);
  }
  return most > 0 ? std::min(ms, most) : ms;
}

std::string Treatment::host_selector(const wire::VmSpec& guest, const std::string& more) const {
  std::string all;
  for (const std::string* part : {&guest.host_selector(), &policy.hosts(), &more}) {
    if (!part->empty()) all += (all.empty() ? "" : ",") + *part;
  }
  return all;
}

Index RuleLayout::budget_of(const Treatment::Group& group) {
  const auto [entry, added] = budgets_.try_emplace(group.name, layout_.budgets.size());
  if (added) layout_.budgets.push_back(group.max_moving);
  return entry->second;
}

void RuleLayout::add_moving(const Treatment& treatment) {
  for (const Treatment::Group& group : treatment.groups) {
    const Index budget = budget_of(group);
    if (layout_.budgets[budget] > 0) --layout_.budgets[budget];
  }
}

void RuleLayout::limit_budgets(const Places& granted) {
  for (const auto& [group, budget] : budgets_) {
    const auto places = granted.find(group);
    layout_.budgets[budget] =
        places == granted.end() ? 0 : std::min(layout_.budgets[budget], places->second);
  }
}

void RuleLayout::restrict(Layout::Guest& guest, const wire::VmSpec& spec,
                          const Treatment& treatment, const api::JobRequest& request) {
  guest.avoids_canaries = treatment.policy.never_canary() && !request.urgent();
  guest.keeps_spread = treatment.policy.keep_spread();
  const bool forbidden = !treatment.why_forbidden().empty();
  const std::string selector = forbidden
                                   ? std::string(kNoHost)
                                   : treatment.host_selector(spec, request.destination_selector());
  for (const Treatment::Group& group : treatment.groups) {
    if (!forbidden) guest.budgets.push_back(budget_of(group));
  }
  if (selector.empty()) return;
  const auto [entry, added] = selections_.try_emplace(selector, layout_.selections.size());
  guest.selection = entry->second;
  if (!added) return;
  std::vector<bool>& selected = layout_.selections.emplace_back();
  for (const wire::Report* host : hosts_) {
    selected.push_back(wire::selects(selector, labelled(*host)));
  }
}

}  // namespace ferry::fleet
