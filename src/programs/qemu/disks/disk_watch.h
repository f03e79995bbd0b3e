#pragma once

#include <string>

#include "base/mutex.h"
#include "base/units.h"
#include "programs/qemu/disks/disks.h"

namespace ferry::qemu {

// Finds out between moves what an offer would say of a VM's disks, so that no plan counts on a move
// that would be refused. Thread-safe.
//
// QEMU and libvirt are asked at different moments, so they disagree for a while after a hot-plug.
// An objection therefore counts only once it has lasted.
class DiskWatch {
 public:
  void set_opened(OpenedFiles opened);
  // Returns the objection that has lasted, if any. It may block for as long as the storage does.
  std::string look(const std::string& domain_xml, Time now);
  // Whether the last look had any objection. Both should then be asked again soon.
  bool has_doubts() const;

 private:
  mutable Mutex mutex_;
  OpenedFiles opened_ FERRY_GUARDED_BY(mutex_);
  std::string objection_ FERRY_GUARDED_BY(mutex_);
  Time since_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::qemu
