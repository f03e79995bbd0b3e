// What a host says is checked once, before anything is stored, run or printed.
#pragma once

#include <cstddef>

#include "base/result.h"
#include "base/units.h"
#include "core/fleet/records.pb.h"
#include "wire/control.pb.h"

namespace ferry::fleet {

// Of a guest or a move. No agent accepts a longer description, so the observer ignores one.
constexpr size_t kLongestSpec = 5 * kKiB;

// Fails only for what no agent sends. Texts are made plain, and outcomes beyond a limit are left
// for a later report, since an honest host must not be refused for either.
Result<> admit_report(wire::Report& report);

// Likewise for what an earlier version stored unchecked. Returns whether the record has changed.
bool mend_record(records::Record& record);

}  // namespace ferry::fleet
