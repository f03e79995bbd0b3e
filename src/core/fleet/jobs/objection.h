// Why a guest would not be created. Requests and the report of readiness both go by these.
#pragma once

#include <string>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// So a new guest may have its name.
bool has_failed_for_good(const Vm& vm);

// Why a host can't take a new guest; empty if it can. The words follow the host's name.
std::string objection(const Model& model, const Host& host, const wire::VmSpec& spec);

// Why the leader would not enrol the host's running domain as that guest; empty if it would.
std::string objection_to_enrolment(const Model& model, const Host& host, wire::VmSpec spec);

}  // namespace ferry::fleet
