#include "programs/qemu/started/ram.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cinttypes>
#include <sstream>

#include "base/clock.h"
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

bool are_all_backends_in_image(Qmp& qemu) {
  const Result<Json> backends = qemu.call("query-memdev");
  if (!backends) return true;  // QEMU has ended
  for (const Json& backend : items_at(*backends, "")) {
    const std::string object = "/objects/" + text_at(backend, "/id");
    if (object == "/objects/pc.ram") continue;
    const Result<Json> path = qemu.call("qom-get", {{"path", object}, {"property", "mem-path"}});
    if (!text_at(path.value_or(nullptr), "").starts_with("/proc/self/fd/")) return false;
  }
  return true;
}

Ram::Ram(const Process& qemu, uint64_t address, uint64_t pages, memory::PageLog page_log)
    : qemu_(&qemu),
      address_(address),
      pages_(pages),
      page_log_(std::move(page_log)),
      restored_bytes_(pages * kPageBytes) {}

Result<Ram> Ram::attach(Process& qemu, int image_fd, int page_log_fd, uint64_t pages) {
  struct stat image{};
  if (::fstat(image_fd, &image) != 0 || std::cmp_not_equal(image.st_size, pages * kPageBytes)) {
    return fail("the image has the wrong size");
  }
  Process::Handles& handles = qemu.handles();
  const Result<uint64_t> address = find_mapping(handles.maps, image);
  if (!address) return fail(address.error());
  auto page_log = memory::PageLog::adopt(Fd(::fcntl(page_log_fd, F_DUPFD_CLOEXEC, 0)), pages);
  if (!page_log) return fail("the page log: " + page_log.error());

  Ram ram(qemu, *address, pages, std::move(*page_log));
  ram.image_is_huge_ = memory::has_huge_pages(image_fd);
  ram.sampler_.emplace(qemu, std::move(handles.sampling_userfault),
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
  if (const Result<> small = qemu_->advise(address_, bytes, MADV_NOHUGEPAGE); !small) return small;
  if (Result<> done = guest::register_image(userfaultfd(), address_, bytes); !done) return done;
  awaiting_pages_ = true;
  restored_bytes_ = 0;
  // A page that QEMU touched while it started would otherwise stay mapped, and never fault.
  return qemu_->advise(address_, bytes, MADV_DONTNEED);
}

bool Ram::is_awaiting_pages() {
  awaiting_pages_ = awaiting_pages_ && is_registered();
  return awaiting_pages_;
}

Result<> Ram::track_writes(const wire::GuestCommand::Track& command,
                           const std::function<Result<>()>& drain) {
  if (!tracker_) return fail(tracker_.error());
  if (is_awaiting_pages()) return fail("the VM is still missing pages");
  stop_sampling();
  restored_bytes_ = 0;
  memory::WriteTracker::Advise advise;
  if (image_is_huge_) {
    advise = [this](uint64_t address, uint64_t bytes, int advice) {
      return qemu_->advise(address, bytes, advice).has_value();
    };
  }
  std::vector<uint64_t> found(page_log_.dirty_bits().size());
  Result<> tracked = tracker_->obey(command, found, advise);
  // A page that is not protected again is found by the next scan too, so its I/O may go on.
  const bool protects = !command.only_prepares() && (!command.has_below() || command.below() > 0);
  if (tracked && protects) tracked = drain();
  if (!tracked) stop_tracking();
  for (size_t word = 0; word < found.size(); ++word) {
    if (found[word] != 0) std::atomic_ref<uint64_t>{page_log_.dirty_bits()[word]} |= found[word];
  }
  return tracked;
}

void Ram::stop_tracking() {
  if (tracker_) tracker_->stop();
}

void Ram::collect_writes() {
  if (tracker_) return tracker_->collect(page_log_.dirty_bits());
  for (uint64_t& word : page_log_.dirty_bits()) std::atomic_ref<uint64_t>{word}.store(~uint64_t{0});
}

Result<> Ram::start_sampling() {
  if (is_awaiting_pages()) return fail("the VM is still missing pages");
  restored_bytes_ = 0;
  return sampler_->start(now());
}

bool Ram::sample_accesses() {
  if (!sampler_->is_sampling()) return false;
  sampler_->step(now(), page_log_.accessed_bits());
  return true;
}

void Ram::allow_huge_mappings_if_whole() {
  if (!image_is_huge_ || is_awaiting_pages()) return;
  std::ignore = qemu_->advise(address_, pages_ * kPageBytes, MADV_HUGEPAGE);
}

// As memory::restore_huge_mappings(), but in short steps, so that no command waits for it.
bool Ram::restore_huge_mappings() {
  const uint64_t bytes = pages_ * kPageBytes;
  if (!image_is_huge_ || restored_bytes_ == bytes || is_tracking() || is_awaiting_pages()) {
    return false;
  }
  const uint64_t part = std::min(kBytesRestoredAtOnce, bytes - restored_bytes_);
  if (restored_bytes_ == 0) std::ignore = qemu_->advise(address_, bytes, MADV_HUGEPAGE);
  std::ignore = qemu_->advise(address_ + restored_bytes_, part, memory::kMadviseCollapse);
  restored_bytes_ += part;
  return restored_bytes_ < bytes;
}

}  // namespace ferry::qemu
