#pragma once

// Passes a guest's device state over its socket. A state too large for one packet goes in a memfd.

#include <string>
#include <string_view>

#include "base/fd.h"
#include "base/result.h"
#include "base/units.h"

namespace ferry::wire {

constexpr size_t kMaxInlineStateBytes = 16 * kKiB;
constexpr size_t kMaxStateBytes = 64 * kMiB;

// The file's offset is left at its start.
Result<Fd> write_state_file(std::string_view state);
// Refuses a file that is not in memory, as reading that could block.
Result<std::string> read_state_file(int fd, uint64_t bytes);

}  // namespace ferry::wire
