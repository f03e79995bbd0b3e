#include "programs/qemu/disks/disk_watch.h"

namespace ferry::qemu {
namespace {

constexpr Duration kTimeToAgree = 2500ms;  // each is asked once a second while there are doubts

}  // namespace

void DiskWatch::set_opened(OpenedFiles opened) {
  const MutexLock lock(mutex_);
  opened_ = std::move(opened);
}

std::string DiskWatch::look(const std::string& domain_xml, Time now) {
  MutexLock before(mutex_);
  const OpenedFiles opened = opened_;
  before.unlock();
  const Result<Disks> disks = Disks::open_to_offer(domain_xml, opened);

  const MutexLock lock(mutex_);
  const std::string objection = disks ? "" : disks.error();
  if (std::exchange(objection_, objection) != objection) since_ = now;
  return now - since_ >= kTimeToAgree ? objection : "";
}

bool DiskWatch::has_doubts() const {
  const MutexLock lock(mutex_);
  return !objection_.empty();
}

}  // namespace ferry::qemu
