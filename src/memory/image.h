#pragma once

#include "memory/bus_guard.h"
#include "memory/shared_file.h"
#include "migration/gate.h"
#include "wire/control.pb.h"

namespace ferry::memory {

using migration::PageRange;

// A guest's memory, as opaque bytes. A dense image (huge_pages) has all of its memory from the
// start; a sparse one keeps its holes, so we never touch them through our mapping. Thread-safe.
class Image {
 public:
  // An empty `huge_dir`, or one that fails, gives small pages.
  static Result<Image> create(const wire::VmSpec& spec, const std::filesystem::path& huge_dir);
  static Result<Image> adopt(Fd fd, const wire::VmSpec& spec);

  int fd() const { return file_.fd(); }
  uint64_t pages() const { return pages_; }

  // Takes the memory now, so that no install has to wait for it, or finds none. Several threads
  // may each take a share.
  Result<> reserve(uint64_t share, uint64_t shares) const;
  // The only writer. The gate has made sure that the guest can't see these pages yet.
  Result<> write(const migration::Install& install, std::span<const std::byte> payload) const;

  std::span<const std::byte> bytes(PageRange range) const;
  // As SourceMemory::zeros_end.
  uint64_t zeros_end(PageIndex page) const;
  uint64_t estimate_data_pages() const;

  // Once this is set, what bytes() gave is worthless, and must not be sent.
  const std::atomic<bool>& damaged() const { return guard_.tripped(); }
  // The guest has destroyed its own memory.
  bool truncated() const;

 private:
  Image(SharedFile file, const wire::VmSpec& spec)
      : file_(std::move(file)),
        pages_(spec.pages()),
        dense_(spec.huge_pages()),
        guard_(writable_bytes({0, pages_})) {}
  std::span<std::byte> writable_bytes(PageRange range) const;

  SharedFile file_;
  uint64_t pages_;
  bool dense_;
  BusGuard guard_;
};

}  // namespace ferry::memory
