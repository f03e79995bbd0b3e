// The labels of a guest to which Ferry itself gives a meaning. As labels they can be changed while
// the guest runs, and outlast a lost store.
#pragma once

#include <string_view>

#include "wire/control.pb.h"
#include "wire/labels.h"

namespace ferry::fleet {

// Empty if it has no such label. It lasts as long as the spec's labels do.
inline std::string_view label_value(const wire::VmSpec& guest, std::string_view key) {
  return wire::Labelled{guest.labels(), {}, {}, {}}.value_of(key).value_or(std::string_view());
}

// Its anti-affinity group. The label overrules the one that it was created with.
inline std::string_view group_of(const wire::VmSpec& guest) {
  const std::string_view labelled = label_value(guest, "anti_affinity");
  return labelled.empty() ? std::string_view(guest.anti_affinity()) : labelled;
}

// Who must approve each move of a real VM (jobs/approvals.h). Empty if nobody must.
inline std::string_view orchestrator_of(const wire::VmSpec& guest) {
  return guest.has_machine() ? label_value(guest, "approved_by") : std::string_view();
}

}  // namespace ferry::fleet
