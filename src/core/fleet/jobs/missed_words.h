// A host that is away can't save a cordon, or a change of its guest's labels, and the store may go
// back before it returns. So three other hosts keep that word meanwhile. They also keep the losses
// of guests, whose own hosts may never return. A leader whose store lacks a word believes two of
// them, since one stolen key can't be both.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Call it when a leader first believes a host.
void hear_missed_words(Model& model, const Host& keeper);
// Carries out what two hosts have told of, and decides what each host is to keep.
void tend_missed_words(Model& model);

}  // namespace ferry::fleet
