// Real VMs that leave Ferry, or come back to it, while libvirt runs them.
//
// A *released* guest has ended as if it had shut down, though its VM runs on. A *stray* is an
// unknown domain whose guest has shut down: something else has restarted or migrated it.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// It has shut down, and any start since then has failed.
bool is_off(const Vm& vm);
// Whether the host's domain of the guest's name is known to be that guest's.
bool has_domain_of(const Host& host, const Vm& vm);
// So a running domain of the guest's name on that host is that VM, started again or migrated there.
bool may_have_started_on(const Host& host, const Vm& vm);
// A census lists a domain for a moment after it has got its guest.
bool is_being_enrolled(const Host& host, const wire::Census::Domain& domain);
// It is a stray, and nothing is known to stand against its enrolment. So it needs no policy.
bool is_enrolled_by_a_job(const Model& model, const Host& host, const wire::Census::Domain& domain);
// Though it takes no other guest. Its agent has the same rule.
bool may_enrol_again(const Host& host);

// The wish is not stored. A client that sees it gone asks again.
api::Reply release(Model& model, const Vm& vm);
void add_releases(const Host& host, wire::Orders& orders);

// Call it a few times a second. It learns guests' UUIDs, ends releases, and enrols each stray that
// is in a job's way. Any other is left alone, since its operator may be taking it from Ferry.
// It also enrols a domain that waits to be restored, if its VM has not been started since its save.
void tend_domains(Model& model);

}  // namespace ferry::fleet
