#pragma once

#include <filesystem>
#include <utility>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::store_member {

// An empty folder in a tmpfs, which is removed with this object. It is made in the folder that
// FERRY_STORE_MEMORY names, or else in /dev/shm.
class MemoryFolder {
 public:
  // It first removes any that a killed process of this user has left there.
  static Result<MemoryFolder> make();
  static std::string root();
  struct Space {
    uint64_t size;
    uint64_t free;
  };
  static Space space();  // of that tmpfs, in bytes

  MemoryFolder(MemoryFolder&& other) noexcept = default;
  ~MemoryFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  MemoryFolder(std::filesystem::path path, Fd lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  Fd lock_;
};

}  // namespace ferry::store_member
