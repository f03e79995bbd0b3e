#include "programs/controller/services/event_kinds.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <vector>

#include "base/text.h"
#include "core/fleet/api.pb.h"

namespace ferry::controller {
namespace {

using States = std::set<std::string>;

States with(States states, const google::protobuf::EnumDescriptor* values,
            const std::string& prefix = "") {
  for (int index = 0; index < values->value_count(); ++index) {
    states.insert(prefix + lower_case(values->value(index)->name()));
  }
  return states;
}

const std::map<std::string, States>& states_by_kind() {
  static const std::map<std::string, States> table{
      {"audit", {"accepted", "refused", "unknown"}},
      {"concern", with({"cleared"}, api::Concern::Severity_descriptor())},
      {"host", with({"failed"}, api::HostState_descriptor())},
      {"job", with(with({"held", "released", "part_completed", "part_failed", "part_cancelled"},
                        api::Job::State_descriptor()),
                   api::Canary::State_descriptor(), "canary_")},
      {"leader", {"elected"}},
      {"migration", with({}, api::Migration::State_descriptor())},
      {"notice", {}},
      {"vm", with({"deleted", "ran_twice", "command_failed"}, api::Vm::State_descriptor())},
  };
  return table;
}

}  // namespace

Result<> check_event_kind(const std::string& kind) {
  if (states_by_kind().contains(kind)) return {};
  std::vector<std::string> kinds;
  for (const auto& [name, states] : states_by_kind()) kinds.push_back(name);
  return fail(fmt::format("{:?} is no kind of event: use one of {}", kind, fmt::join(kinds, " ")));
}

Result<> check_event_state(const std::string& kind, const std::string& state) {
  States known;
  for (const auto& [name, states] : states_by_kind()) {
    if (kind.empty() || kind == name) known.insert(states.begin(), states.end());
  }
  if (known.contains(state)) return {};
  if (known.empty()) return fail(fmt::format("an event of the kind {} has no state", kind));
  return fail(
      fmt::format("no such event has the state {:?}: use one of {}", state, fmt::join(known, " ")));
}

}  // namespace ferry::controller
