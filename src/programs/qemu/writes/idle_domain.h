#pragma once

#include "programs/qemu/links/libvirt.h"
#include "programs/qemu/writes/tracking.h"

namespace ferry::qemu {

// Each question waits a few seconds at most, and not at all while an earlier one is unanswered.
Tracking::AskLibvirt asker_of_idle_domain(std::function<Result<libvirt::Handle>()> find_domain);

}  // namespace ferry::qemu
