#include "programs/qemu/started/access_sampler.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <atomic>

#include "io/memory/mapping_lock.h"

namespace ferry::qemu {
namespace {

constexpr uint64_t kPagesInAStep = 512 * kMiB / kPageBytes;
// Sampling stops after this long. A move that starts later uses the pages found until then.
constexpr Duration kLongestSample = 2s;
// A real kernel uses neighbours together, and a short sample sees only some of them. Marking whole
// groups also makes the destination fetch as many with each fault (journal/real-vms.md).
constexpr uint64_t kGroupPages = 8;
constexpr uint64_t kGroup = (1 << kGroupPages) - 1;
constexpr uint64_t kIsPresent = uint64_t{1} << 63;  // in an entry of /proc/PID/pagemap

}  // namespace

AccessSampler::AccessSampler(const Process& qemu, Fd userfaultfd, Fd pagemap, uint64_t address,
                             uint64_t pages)
    : qemu_(&qemu),
      userfaultfd_(std::move(userfaultfd)),
      pagemap_(std::move(pagemap)),
      address_(address),
      pages_(pages) {
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  if (::ioctl(userfaultfd_.get(), UFFDIO_API, &api) != 0) userfaultfd_ = Fd();
}

Result<> AccessSampler::start(Time now) {
  if (sampling_) return {};
  // We never write-protect a page. Registering only turns off fault-around, so that the kernel maps
  // just the pages that the VM touches.
  uffdio_register all{.range = {address_, pages_ * kPageBytes}, .mode = UFFDIO_REGISTER_MODE_WP};
  if (::ioctl(userfaultfd_.get(), UFFDIO_REGISTER, &all) != 0) {
    return fail_with_errno("can't sample the VM's accesses");
  }
  sampling_ = unmapping_ = true;
  next_page_ = 0;
  stop_at_ = now + kLongestSample;
  return qemu_->advise(address_, pages_ * kPageBytes, MADV_NOHUGEPAGE);
}

void AccessSampler::step(Time now, std::span<uint64_t> accessed) {
  const uint64_t count = std::min(kPagesInAStep, pages_ - next_page_);
  if (unmapping_) {
    // Safe: the image is a shared file, which keeps its pages.
    std::ignore =
        qemu_->advise(address_ + next_page_ * kPageBytes, count * kPageBytes, MADV_DONTNEED);
  } else {
    note_mapped(next_page_, count, accessed);
  }
  next_page_ = (next_page_ + count) % pages_;
  if (next_page_ == 0 && !std::exchange(unmapping_, false) && now >= stop_at_) stop();
}

void AccessSampler::note_mapped(uint64_t first, uint64_t count,
                                std::span<uint64_t> accessed) const {
  std::vector<uint64_t> entries(count);
  const auto offset = static_cast<off_t>((address_ / kPageBytes + first) * sizeof(uint64_t));
  std::ignore = ::pread(pagemap_.get(), entries.data(), count * sizeof(uint64_t), offset);
  for (uint64_t page = first; const uint64_t entry : entries) {
    if ((entry & kIsPresent) != 0) {
      std::atomic_ref(accessed[page / 64])
          .fetch_or(kGroup << (page % 64 / kGroupPages * kGroupPages));
    }
    ++page;
  }
}

void AccessSampler::stop() {
  if (!std::exchange(sampling_, false)) return;
  memory::end_write_protection(userfaultfd_, address_, pages_ * kPageBytes);
}

}  // namespace ferry::qemu
