#pragma once

#include <functional>
#include <optional>

#include "io/memory/write_tracker.h"
#include "programs/guest/memory.h"
#include "programs/qemu/links/qmp.h"
#include "programs/qemu/started/access_sampler.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

// Whether QEMU's memory backends are still all parts of the image. A DIMM
// that is plugged in later lies outside it, and a move would leave that behind without a word.
bool are_all_backends_in_image(Qmp& qemu);

// QEMU's mapping of the image, which we manage from outside: its missing pages, its writes, its
// accesses and the size of its pages. For one thread at a time, except where it says otherwise.
class Ram {
 public:
  // QEMU must have mapped the image. If it is incoming, its vCPUs must not have run, and a touch
  // from now on blocks until the agent maps that very page, or unregisters the image.
  static Result<Ram> attach(Process& qemu, int image_fd, int page_log_fd, uint64_t pages);

  // These two never change. The userfaultfd is -1 unless the VM is incoming.
  uint64_t address() const { return address_; }
  int userfaultfd() const { return page_userfault_.get(); }

  // Whether the agent has yet to unregister the image, which it does once every page has arrived.
  bool is_awaiting_pages();
  // Does any userfaultfd have the image? Thread-safe, and only for an incoming VM.
  bool is_registered() const { return guest::is_image_registered(userfaultfd(), address_); }

  bool is_tracking() const { return tracker_ && tracker_->is_tracking(); }
  // As WriteTracker::track(), which counts direct I/O as a write when it begins, though its data
  // may land much later. So no bit is set until `drain` has waited for all I/O that began before
  // the scan. Any copy that the agent made too early is then marked as stale.
  Result<> track_writes(const wire::GuestCommand::Track& command,
                        const std::function<Result<>()>& drain);
  void stop_tracking();
  // Brings the page log's dirty bits up to date. Without tracking, every page is dirty. No
  // disk may be in use.
  void collect_writes();

  // Samples the VM's accesses into the page log for a while. Each step says whether to call it
  // again.
  Result<> start_sampling();
  bool sample_accesses();
  void stop_sampling() { sampler_->stop(); }

  // Pages that arrived or were tracked one by one are mapped one by one, which slows the VM. This
  // restores some of its huge mappings, and says whether any are left to do.
  bool restore_huge_mappings();
  // Before an incoming VM first runs, and once QEMU is thawed. If it has every page, each touch
  // then maps a huge one.
  void allow_huge_mappings_if_whole();

 private:
  Ram(const Process& qemu, uint64_t address, uint64_t pages, memory::PageLog page_log);
  Result<> await_pages();

  const Process* qemu_;
  uint64_t address_;
  uint64_t pages_;
  memory::PageLog page_log_;
  Fd page_userfault_;
  bool awaiting_pages_ = false;
  Result<memory::WriteTracker> tracker_ = fail("");
  std::optional<AccessSampler> sampler_;
  bool image_is_huge_ = false;
  uint64_t restored_bytes_;  // the mappings after this may be small
};

}  // namespace ferry::qemu
