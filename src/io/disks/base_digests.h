#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>

#include "base/result.h"

namespace ferry::disks {

// The SHA-256 of files that many VMs share. Each is read once, until it changes. For one thread,
// which may wait for minutes.
class BaseDigests {
 public:
  // It fails if the file changes while it is read.
  Result<std::string> of(int fd);

 private:
  // Its device, inode, size, and the times of its last two kinds of change in nanoseconds.
  using Version = std::tuple<uint64_t, uint64_t, int64_t, int64_t, int64_t>;

  static Result<Version> version_of(int fd);

  std::map<Version, std::string> known_;
};

}  // namespace ferry::disks
