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
  static uint64_t room();  // the bytes that are free there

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
