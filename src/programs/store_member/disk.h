#pragma once

#include <cstdint>
#include <filesystem>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::store_member {

// A member's data folder. `current/` holds etcd's files and the number of the store that they
// belong to; `previous/` is what it last replaced, kept for an operator who made a mistake.
class Disk {
 public:
  // Fails while another process has it.
  static Result<Disk> open(const std::filesystem::path& folder);

  std::filesystem::path etcd_folder() const { return folder_ / "current/etcd"; }
  std::filesystem::path scratch_folder() const { return folder_ / "scratch"; }
  uint64_t store() const;  // 0 if there is none

  // Starts afresh in `store`, with whatever is in the scratch folder as etcd's files.
  Result<> replace(uint64_t store);

  // The founder's mark lets the next start, and only that one, go ahead without the other members.
  Result<> mark_as_founder();
  bool take_founder_mark();

 private:
  Disk(std::filesystem::path folder, Fd lock)
      : folder_(std::move(folder)), lock_(std::move(lock)) {}

  std::filesystem::path folder_;
  Fd lock_;
};

}  // namespace ferry::store_member
