#pragma once

#include <string>

#include "wire/control.pb.h"

namespace ferry::wire {

// What people call a guest. It is for showing and searching only: two guests may share a name.
inline const std::string& name_of(const VmSpec& spec) {
  return spec.name().empty() ? spec.vm() : spec.name();
}

}  // namespace ferry::wire
