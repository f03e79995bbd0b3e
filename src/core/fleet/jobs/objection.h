#pragma once

#include <string>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Why a host can't take a new guest; empty if it can. The words follow the host's name.
std::string objection(const Model& model, const Host& host, const wire::VmSpec& spec);

}  // namespace ferry::fleet
