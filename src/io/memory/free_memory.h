#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::memory {

// A limit at which the kernel would kill a process, instead of failing an allocation.
struct Limit {
  std::string name;  // for people
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;  // with the caches that can be reclaimed, and without swap
};

// The machine's memory, and then each cgroup that limits this process's, of version 1 or 2. It
// fails if one can't be read. `root` holds proc/ and sys/.
Result<std::vector<Limit>> read_limits(const std::filesystem::path& root = "/");

// How many processes the kernel has killed for lack of memory since it booted, in any cgroup.
uint64_t count_oom_kills(const std::filesystem::path& root = "/");

}  // namespace ferry::memory
