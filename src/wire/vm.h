#pragma once

#include <string>

#include "wire/control.pb.h"

namespace ferry::wire {

// A guest's name, for display and search only. Two guests may share a name.
inline const std::string& name_of(const VmSpec& spec) {
  return spec.name().empty() ? spec.vm() : spec.name();
}

// libvirt's name for a real VM.
inline const std::string& domain_name_of(const VmSpec& spec) {
  return spec.domain_name().empty() ? name_of(spec) : spec.domain_name();
}

}  // namespace ferry::wire
