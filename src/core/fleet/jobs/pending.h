// An uncordon and a "patched" take effect only once their host is heard, so they are stored, and
// the next leader takes them over. Either may open a host that was called safe, so neither is taken
// from a store that was restored, or unless the host shows that nothing has overtaken it.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Dates an operator's cordon, uncordon or evacuation. A host keeps the date of its closing until it
// is opened, so that no older record can open it.
void date_operators_word(Model& model, const Host& host);
void date_evacuation(Model& model, const Host& host);
void record_reopening(Model& model, const Host& host);
void cancel_reopening(HostIntent& intent);
void record_vouching(Model& model, const Host& host);

// Call it when a leader first believes a host, before that is given any order.
void resume_pending(Model& model, const Host& host);

}  // namespace ferry::fleet
