#include "programs/qemu/ram.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cinttypes>
#include <sstream>

#include "base/clock.h"
#include "core/migration/page_set.h"
#include "io/memory/huge_mappings.h"

namespace ferry::qemu {
namespace {

constexpr uint64_t kBytesRestoredAtOnce = 64 * kMiB;  // about a millisecond's work

// The image must be mapped exactly once, and whole: a second mapping would get round both the
// userfaultfd and the write tracker.
Result<uint64_t> find_mapping(const Fd& maps, const struct stat& image) {
  std::string text;
  std::array<char, 4096> part{};
  for (ssize_t count = 0; (count = ::read(maps.get(), part.data(), part.size())) > 0;) {
    text.append(part.data(), count);
  }
  uint64_t address = 0;
  uint64_t mapped = 0;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    unsigned major = 0;
    unsigned minor = 0;
    uint64_t inode = 0;
    std::sscanf(line.c_str(), "%" SCNx64 "-%" SCNx64 " %*s %" SCNx64 " %x:%x %" SCNu64, &start,
                &end, &offset, &major, &minor, &inode);
    if (makedev(major, minor) != image.st_dev || inode != image.st_ino) continue;
    if (mapped == 0) address = start;
    if (offset != mapped || start != address + mapped) return fail("QEMU maps its RAM twice");
    mapped += end - start;
  }
  if (std::cmp_not_equal(mapped, image.st_size)) return fail("QEMU does not map all of its RAM");
  return address;
}

}  // namespace

Ram::Ram(const Child& child, uint64_t address, uint64_t pages, guest::Mapping page_log)
    : child_(&child),
      address_(address),
      pages_(pages),
      page_log_(std::move(page_log)),
      restored_bytes_(pages * kPageBytes) {}

Result<Ram> Ram::attach(Child& child, int image_fd, int page_log_fd, uint64_t pages) {
  struct stat image{};
  if (::fstat(image_fd, &image) != 0 || std::cmp_not_equal(image.st_size, pages * kPageBytes)) {
    return fail("the image has the wrong size");
  }
  Child::Handles& handles = child.handles();
  const Result<uint64_t> address = find_mapping(handles.maps, image);
  if (!address) return fail(address.error());
  Result<guest::Mapping> page_log = guest::map_file(
      page_log_fd, 2 * migration::words_for(pages) * sizeof(uint64_t), "the page log");
  if (!page_log) return fail(page_log.error());

  Ram ram(child, *address, pages, std::move(*page_log));
  ram.image_is_huge_ = memory::has_huge_pages(image_fd);
  ram.sampler_.emplace(child, std::move(handles.sampling_userfault),
                       Fd(::fcntl(handles.pagemap.get(), F_DUPFD_CLOEXEC, 0)), *address, pages);
  ram.tracker_ = memory::WriteTracker::for_process(std::move(handles.tracking_userfault),
                                                   std::move(handles.pagemap), *address, pages);
  ram.page_userfault_ = std::move(handles.page_userfault);
  if (ram.page_userfault_) {
    if (const Result<> registered = ram.await_pages(); !registered) return fail(registered.error());
  }
  return ram;
}

Result<> Ram::await_pages() {
  const uint64_t bytes = pages_ * kPageBytes;
  // QEMU asks for huge mappings, which would show the VM pages that the agent has not installed.
  if (const Result<> small = child_->advise(address_, bytes, MADV_NOHUGEPAGE); !small) return small;
  uffdio_api api{
      .api = UFFD_API,
      .features = UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_MINOR_SHMEM | UFFD_FEATURE_THREAD_ID};
  uffdio_register image{.range = {address_, bytes},
                        .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR};
  if (::ioctl(userfaultfd(), UFFDIO_API, &api) != 0 ||
      ::ioctl(userfaultfd(), UFFDIO_REGISTER, &image) != 0) {
    return fail_with_errno("userfaultfd");
  }
  awaiting_pages_ = true;
  restored_bytes_ = 0;
  // A page that QEMU touched while it started would otherwise stay mapped, and never fault.
  return child_->advise(address_, bytes, MADV_DONTNEED);
}

bool Ram::is_awaiting_pages() {
  awaiting_pages_ = awaiting_pages_ && is_registered();
  return awaiting_pages_;
}

bool Ram::is_registered() const {
  // No system call reports whether a range is registered, so probe with a UFFDIO_COPY from an
  // unmapped address. That changes nothing, and fails with ENOENT only if it is not registered.
  constexpr uint64_t kUnmappedAddress = 64 * kKiB;
  uffdio_copy copy{.dst = address_, .src = kUnmappedAddress, .len = kPageBytes};
  return ::ioctl(userfaultfd(), UFFDIO_COPY, &copy) == 0 || errno != ENOENT;
}

std::span<uint64_t> Ram::dirty_bits() const {
  const uint64_t words = migration::words_for(pages_);
  return {static_cast<uint64_t*>(page_log_.get()) + words, words};
}

Result<> Ram::start_tracking() {
  if (!tracker_) return fail(tracker_.error());
  if (is_awaiting_pages()) return fail("the VM is still missing pages");
  sampler_->stop();
  restored_bytes_ = 0;
  return tracker_->start(dirty_bits());
}

void Ram::stop_tracking() {
  if (tracker_) tracker_->stop();
}

void Ram::collect_writes() {
  if (tracker_) return tracker_->collect(dirty_bits());
  for (uint64_t& word : dirty_bits()) std::atomic_ref<uint64_t>{word}.store(~uint64_t{0});
}

Result<> Ram::start_sampling() {
  if (is_awaiting_pages()) return fail("the VM is still missing pages");
  restored_bytes_ = 0;
  return sampler_->start(now());
}

bool Ram::sample_accesses() {
  if (!sampler_->is_sampling()) return false;
  sampler_->step(now(), {static_cast<uint64_t*>(page_log_.get()), migration::words_for(pages_)});
  return true;
}

// As memory::restore_huge_mappings(), but in short steps, so that no command waits for it.
bool Ram::restore_huge_mappings() {
  const uint64_t bytes = pages_ * kPageBytes;
  if (!image_is_huge_ || restored_bytes_ == bytes || is_tracking() || is_awaiting_pages()) {
    return false;
  }
  const uint64_t part = std::min(kBytesRestoredAtOnce, bytes - restored_bytes_);
  if (restored_bytes_ == 0) std::ignore = child_->advise(address_, bytes, MADV_HUGEPAGE);
  std::ignore = child_->advise(address_ + restored_bytes_, part, memory::kMadviseCollapse);
  restored_bytes_ += part;
  return restored_bytes_ < bytes;
}

}  // namespace ferry::qemu
