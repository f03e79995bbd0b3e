#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <span>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::memory {

// A file in memory, mapped whole.
class SharedFile {
 public:
  // Makes a file of this size with no memory allocated yet. In a folder, which must be on a tmpfs,
  // it lasts until it is removed. Without one it is a memfd, which is sealed against resizing, and
  // lasts only while a process has it open.
  static Result<SharedFile> create(const char* name, uint64_t bytes,
                                   const std::filesystem::path& folder = {});
  // Fails unless it has exactly this size.
  static Result<SharedFile> map(Fd fd, uint64_t bytes);
  // For a file that the caller knows to have at least this size.
  static Result<SharedFile> map_start(Fd fd, uint64_t bytes);

  int fd() const { return fd_.get(); }
  std::byte* data() const { return mapping_.get(); }
  std::span<uint64_t> words(uint64_t offset_bytes, uint64_t count) const;
  // Replaces whatever is at data() with the file.
  Result<> map_again() const;

 private:
  struct Unmap {
    uint64_t bytes;
    void operator()(std::byte* data) const;
  };

  SharedFile(Fd fd, std::byte* data, uint64_t bytes)
      : fd_(std::move(fd)), mapping_(data, {bytes}) {}

  Fd fd_;
  std::unique_ptr<std::byte, Unmap> mapping_;
};

// True only if the file certainly has no page among these bytes. SEEK_DATA and mincore(2) are mere
// hints: they take a page for a hole while the kernel moves it to another frame. Always false
// before Linux 6.5, so the caller must then read the bytes.
bool is_proven_hole(int fd, uint64_t begin, uint64_t end);
// The same file, opened afresh with other flags.
Result<Fd> reopen(int fd, int flags);
// What /proc says that a descriptor is. It lets the agent check that a guest has handed over the
// right kind of file.
std::string describe(int fd);

// How much memory the file holds, beyond its end too.
uint64_t count_allocated_pages(int fd);
// Whether the file's tmpfs can be full while the machine still has memory. True in doubt.
bool is_on_a_small_tmpfs(int fd);

}  // namespace ferry::memory
