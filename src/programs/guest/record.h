#pragma once

// The guest's own record of when it ran and waited. docs/reference/guest.md has the file's format.

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <span>

#include "base/fd.h"
#include "base/ids.h"
#include "base/result.h"
#include "io/memory/page_log.h"
#include "programs/guest/state.h"

namespace ferry::guest {

uint64_t unix_time_ns();

struct Identity {
  VmId vm;
  Generation generation;
  HostId host;
  Shape shape;
  bool incoming = false;
};

struct RecordHeader {
  std::array<char, 8> magic;
  std::array<char, kMaxNameBytes + 1> vm;
  std::array<char, kMaxNameBytes + 1> host;
  uint64_t generation;
  uint64_t pages;
  uint64_t vcpus;
  uint64_t pid;
  uint64_t created_ns;
  uint64_t incoming;
  std::atomic<uint64_t> events_dropped;
};

// Atomic so that stores reach the file in the program's order, wherever a kill falls.
struct VcpuSlot {
  std::atomic<uint64_t> steps;
  std::atomic<uint64_t> first_access_ns;
  std::atomic<uint64_t> last_access_ns;
  std::atomic<uint64_t> access_began_ns;
  std::atomic<uint64_t> access_page;
  std::atomic<uint64_t> waits;
  std::atomic<uint64_t> waited_ns;
  std::atomic<uint64_t> bad_pages;
};

struct Event {
  enum class Kind : uint32_t {
    kRunStarts = 1,
    kRunStops = 2,
    kWait = 3,
    kBadPage = 4,
    kLostWork = 5,
    kDiskFlush = 6
  };

  Kind kind;
  uint32_t vcpu;
  uint64_t time_ns;
  uint64_t step;
  uint64_t a;
  uint64_t b;
};

static_assert(sizeof(RecordHeader) == 192 && sizeof(VcpuSlot) == 64 && sizeof(Event) == 40);

// Thread-safe.
class Record {
 public:
  // If `folder` is empty, the slots are kept in memory only and events are dropped.
  static Result<Record> create(const std::filesystem::path& folder, const Identity& identity);
  // For a copy that outlives its process: goes on with the record of that date, if there is one.
  static Result<Record> resume(const std::filesystem::path& folder, const Identity& identity,
                               uint64_t created_ns);
  bool ends_in_a_run() const;

  // Safe: the mapping has a slot for each vCPU after its header.
  VcpuSlot& slot(uint32_t vcpu) const { return reinterpret_cast<VcpuSlot*>(&header() + 1)[vcpu]; }
  void append(std::span<const Event> events) const;
  void append(const Event& event) const { append({&event, 1}); }

  // The part of the record that the agent reads, and reports as the stall.
  memory::StallLog& stalls() const { return page_log_.stalls(); }

  int fd() const { return keeps_events_ ? file_.fd() : -1; }

 private:
  Record(memory::SharedFile file, bool keeps_events, memory::PageLog page_log)
      : file_(std::move(file)), keeps_events_(keeps_events), page_log_(std::move(page_log)) {}

  RecordHeader& header() const { return *reinterpret_cast<RecordHeader*>(file_.data()); }

  memory::SharedFile file_;  // its header and slots are mapped, and events are appended
  bool keeps_events_;
  memory::PageLog page_log_;
};

}  // namespace ferry::guest
