#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "io/memory/write_tracker.h"
#include "programs/guest/memory.h"

namespace ferry::guest {

// What a move does to the guest's page tables, as for a real VM: the kernel tracks its writes, and
// its huge mappings are split and come back. For the main thread, except where it says otherwise.
//
// A guest on small pages, or on a kernel that can't track, has its vCPUs set the dirty bits.
class PageTables {
 public:
  explicit PageTables(const Memory& memory);

  // To repeat `on` brings the dirty bits up to date.
  Result<> track(bool on);
  bool is_tracking() const { return tracking_; }
  void update_dirty_bits();
  // Those that its sandbox must let it control.
  std::vector<int> descriptors() const;

  // Takes effect once every page has arrived.
  void restore_huge_mappings();
  // The body of a thread, as a large image takes seconds and commands must be answered meanwhile.
  [[noreturn]] void restore_on_request();

  // These four are for any thread. Only the first makes a system call.
  bool is_awaiting_pages();
  bool may_await_pages() const { return !arrived_; }
  bool kernel_can_track() const { return tracker_.has_value(); }
  // False until a move has touched the page tables.
  bool may_fault() const { return disturbed_; }

 private:
  const Memory& memory_;
  std::optional<memory::WriteTracker> tracker_;
  std::atomic<bool> tracking_ = false;
  std::atomic<bool> arrived_;
  std::atomic<bool> disturbed_;
  std::atomic<bool> restore_requested_ = false;
};

}  // namespace ferry::guest
