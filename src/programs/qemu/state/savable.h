#pragma once

#include "programs/qemu/links/qmp.h"

namespace ferry::qemu {

constexpr const char* kHasOtherDimms =
    "a DIMM was plugged in or taken out since it came under Ferry";

// Fails, with the reason, unless QEMU could save this VM of so many pages, whoever started it.
// `state` is what `query-status` has just said.
Result<> check_savable(Qmp& qemu, const std::string& state, uint64_t pages);

}  // namespace ferry::qemu
