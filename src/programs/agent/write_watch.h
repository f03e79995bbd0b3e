#pragma once

#include "io/memory/guest_memory.h"
#include "programs/agent/guest_link.h"

namespace ferry::agent {

// Learns the busy pages of a guest whose accessed bits tell too little, as on huge pages, from the
// pages that it writes just before a post-copy. Tracking slows a guest, so it lasts only as long as
// it pays. A guest that can't track its writes is moved without the hint. On the background thread.
class WriteWatch : public std::enable_shared_from_this<WriteWatch> {
 public:
  // False for a small guest, which would have moved by the time that the watch had learned
  // anything, and in hybrid mode.
  static bool pays_for(const wire::MigrationSpec& spec);

  // Runs a task, unless the move has ended, and keeps it from ending meanwhile: afterwards the
  // dirty bits may be what another move's pre-copy relies on.
  using DuringMove = std::function<bool(const std::function<void()>&)>;

  WriteWatch(Runtime& runtime, std::shared_ptr<memory::GuestMemory> memory,
             std::shared_ptr<GuestLink> link, DuringMove during_move);

  void begin();
  // Calls `then` once it has watched for long enough, and has set the guest's busy pages.
  void finish(std::function<void()> then);

 private:
  void sync();
  void on_synced(bool done);
  void end();

  Runtime& runtime_;
  const std::shared_ptr<memory::GuestMemory> memory_;
  const std::shared_ptr<GuestLink> link_;
  const DuringMove during_move_;
  memory::WorkingSet writes_;
  uint32_t syncs_ = 0;
  bool ended_ = false;
  std::function<void()> then_;
};

}  // namespace ferry::agent
