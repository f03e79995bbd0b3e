#pragma once

#include <span>

#include "base/units.h"
#include "programs/qemu/started/process.h"

namespace ferry::qemu {

// Finds the pages that a VM is using, so that post-copy can send them first. QEMU keeps no accessed
// bits, so this drops QEMU's mappings of the image and sees which come back. That costs the VM a
// minor fault for each page that it touches, so it is done only for a short while before a move.
class AccessSampler {
 public:
  // `userfaultfd` is a fresh one of QEMU's. The qemu must outlive this.
  AccessSampler(const Process& qemu, Fd userfaultfd, Fd pagemap, uint64_t address, uint64_t pages);

  bool is_sampling() const { return sampling_; }
  // Fails while another userfaultfd has the image, or before Linux 5.19.
  Result<> start(Time now);
  // A few milliseconds' work. It stops by itself when its time is up.
  void step(Time now, std::span<uint64_t> accessed);
  // The image is left mapped in small pages.
  void stop();

 private:
  void note_mapped(uint64_t first, uint64_t count, std::span<uint64_t> accessed) const;

  const Process* qemu_;
  Fd userfaultfd_;
  Fd pagemap_;
  uint64_t address_;
  uint64_t pages_;
  bool sampling_ = false;
  // True in the first pass over the image; later passes see what came back.
  bool unmapping_ = false;
  uint64_t next_page_ = 0;
  Time stop_at_;
};

}  // namespace ferry::qemu
