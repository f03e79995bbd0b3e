#pragma once

#include "core/migration/page_set.h"
#include "core/migration/record.h"
#include "io/memory/shared_file.h"

namespace ferry::memory {

// The authoritative record of one guest's migrations, in shared memory. The guest's process keeps
// it open, read-only, so it outlives any agent, and disappears together with the image that it
// describes.
class ControlBlock {
 public:
  // Raised at any change to the layout. deploy/package/preinst has the number too.
  static constexpr uint64_t kFormatVersion = 2;

  static Result<ControlBlock> create(uint64_t pages);
  // Opens the block that a guest hands back to a restarted agent.
  static Result<ControlBlock> adopt(int read_only_fd, uint64_t pages);

  Result<Fd> open_read_only() const;

  // The migration that brought the guest here, and the latest that tried to take it away.
  migration::DestinationRecord& inbound() const { return header().inbound; }
  migration::SourceRecord& outbound() const { return header().outbound; }

  migration::PageSet held() const { return page_set(0); }
  migration::PageSet provisional() const { return page_set(1); }
  migration::PageSet copied() const { return page_set(2); }

  // The guest's state at its latest commit. Room for it costs nothing until it is used.
  void save_state(std::string_view state) const;
  // Allocates the room that a usual state needs, which would otherwise lengthen the blackout.
  void prepare_to_save_state() const;
  std::string_view saved_state() const;

 private:
  // A newer agent adopts older blocks, so this may only change with its format number.
  struct Header {
    uint64_t format;
    migration::DestinationRecord inbound;
    migration::SourceRecord outbound;
    uint64_t state_bytes;
  };

  ControlBlock(SharedFile file, uint64_t pages) : file_(std::move(file)), pages_(pages) {}
  static uint64_t offset_of_set(uint64_t index, uint64_t pages);
  // Safe: the file is at least this long, all zeros is a valid header, and only agents write it.
  Header& header() const { return *reinterpret_cast<Header*>(file_.data()); }
  char* state() const;
  migration::PageSet page_set(uint64_t index) const;

  SharedFile file_;
  uint64_t pages_;
};

}  // namespace ferry::memory
