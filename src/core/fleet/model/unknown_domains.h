// A domain that Ferry does not run, taken as the guest that it would be.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

using UnknownDomain = wire::Census::Domain;

// The guest that is left of its last enrolment, if its host refused that; or null.
const Vm* failed_enrolment_of(const Model& model, const Host& host, const UnknownDomain& domain);

// As an enrolment would ask for it, with the labels of the last that failed.
wire::VmSpec spec_of(const Model& model, const Host& host, const UnknownDomain& domain);
// The same, with what it needs of a host as far as its own has told.
wire::VmSpec running_spec_of(const Model& model, const Host& host, const UnknownDomain& domain);

}  // namespace ferry::fleet
