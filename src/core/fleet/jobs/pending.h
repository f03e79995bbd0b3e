// An uncordon and a "patched" take effect only once their host is heard, so they are stored, and
// the next leader takes them over. Either may open a host that was called safe, so neither is taken
// from a store that was restored, or that the host shows to be out of date.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

void record_reopening(Model& model, const Host& host);
void cancel_reopening(HostIntent& intent);
void record_vouching(Model& model, const Host& host);

// A new leader's three steps: at its start, before each report, and when it first believes a host.
void inherit_pending(Model& model);
void check_pending(Model& model, const wire::Report& report);
void resume_pending(Model& model, const Host& host);

}  // namespace ferry::fleet
