#include "io/memory/foreign_ram.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <random>
#include <sstream>

#include "base/check.h"
#include "base/files.h"
#include "base/units.h"

namespace ferry::memory {
namespace {

constexpr size_t kGlimpseBytes = 64;
constexpr uint64_t kMostZerosAtOnce = 16;
constexpr uint64_t kPagesSurveyed = 16384;

bool is_blank(std::span<const std::byte> bytes) {
  static constexpr std::array<std::byte, kPageBytes> kBlank{};
  // Safe: no caller gives more than a page.
  return std::memcmp(bytes.data(), kBlank.data(), bytes.size()) == 0;
}

short events_of(const Fd& file) {
  pollfd wanted{file.get(), POLLIN};
  while (::poll(&wanted, 1, 0) < 0 && errno == EINTR) {
  }
  return wanted.revents;
}

}  // namespace

uint64_t start_time_of(uint64_t pid) {
  constexpr int kFieldsAfterTheName = 19;
  std::string text = read_file("/proc/" + std::to_string(pid) + "/stat").value_or("");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int i = 0; i < kFieldsAfterTheName; ++i) fields >> text;
  uint64_t started = 0;
  fields >> started;
  return started;
}

Fd copy_descriptor_of(int pidfd, int number) {
  return Fd(static_cast<int>(::syscall(SYS_pidfd_getfd, pidfd, number, 0)));
}

uint64_t inode_of(const Fd& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 ? status.st_ino : 0;
}

bool read_memory_of(pid_t pid, uint64_t address, std::span<std::byte> into) {
  const iovec ours{into.data(), into.size()};
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is the other process's
  const iovec theirs{reinterpret_cast<void*>(address), into.size()};
  return std::cmp_equal(::process_vm_readv(pid, &ours, 1, &theirs, 1, 0), into.size());
}

ForeignRam::ForeignRam(const ForeignLayout& layout, Fd pidfd, Fd hold)
    : layout_(layout), pidfd_(std::move(pidfd)), hold_(std::move(hold)) {
  for (const ForeignLayout::Part& part : layout_.parts) pages_ += part.bytes / kPageBytes;
}

Result<ForeignRam> ForeignRam::open(int image_fd) {
  ForeignLayout layout{};
  if (::pread(image_fd, &layout, sizeof layout, 0) != sizeof layout || layout.pid == 0) {
    return fail("nothing says where the VM's RAM is");
  }
  Fd pidfd(static_cast<int>(::syscall(SYS_pidfd_open, layout.pid, 0)));
  // The id may be a thread's by now.
  if (!pidfd && (errno == ESRCH || errno == EINVAL || errno == ENOENT)) {
    return ForeignRam(layout, Fd(), Fd());
  }
  const uint64_t started = start_time_of(layout.pid);
  if (!pidfd || started == 0) return fail_with_errno("can't open the VM's QEMU");
  if (started != layout.started) return ForeignRam(layout, Fd(), Fd());
  Fd hold = copy_descriptor_of(pidfd.get(), static_cast<int>(layout.hold_fd));
  if (!hold && errno != ESRCH && errno != EBADF) return fail_with_errno("can't open the VM's QEMU");
  if (inode_of(hold) != layout.hold_inode) hold = Fd();
  return ForeignRam(layout, std::move(pidfd), std::move(hold));
}

bool ForeignRam::is_held() const { return events_of(hold_) == POLLIN; }

// A process that ends loses its memory before it closes its files.
bool ForeignRam::may_have_run() const {
  std::array<std::byte, 1> any{};
  return !is_held() && peek(0, any) && !is_gone();
}

bool ForeignRam::is_gone() const { return !pidfd_ || events_of(pidfd_) != 0; }

void ForeignRam::kill() const { ::syscall(SYS_pidfd_send_signal, pidfd(), SIGKILL, nullptr, 0); }

bool ForeignRam::peek(uint64_t offset, std::span<std::byte> into) const {
  if (!pidfd_) return false;
  for (const auto& [address, bytes] : layout_.parts) {
    if (offset >= bytes) {
      offset -= bytes;
      continue;
    }
    const size_t size = std::min<uint64_t>(into.size(), bytes - offset);
    if (address == 0) {
      std::ranges::fill(into.first(size), std::byte{0});
    } else if (!read_memory_of(static_cast<pid_t>(layout_.pid), address + offset,
                               into.first(size))) {
      break;
    }
    into = into.subspan(size);
    offset = 0;
    if (into.empty()) return true;
  }
  return false;
}

// The hold ends with QEMU, so it also shows that the id was still that process's.
bool ForeignRam::vouches_for(Reading reading) const {
  return reading == Reading::kFinal ? is_held() : !is_gone();
}

bool ForeignRam::read(const migration::PageRanges& ranges, std::span<std::byte> into,
                      Reading reading) const {
  FERRY_CHECK(into.size() == migration::count_pages(ranges) * kPageBytes);
  for (const migration::PageRange& range : ranges) {
    if (!peek(range.begin * kPageBytes, into.first(range.size() * kPageBytes))) return false;
    into = into.subspan(range.size() * kPageBytes);
  }
  return vouches_for(reading);
}

uint64_t ForeignRam::zeros_end(PageIndex page, Reading reading) const {
  std::array<std::byte, kMostZerosAtOnce * kPageBytes> room;  // NOLINT(*-member-init): as peeked
  const uint64_t offset = page.value * kPageBytes;
  const std::span glimpse = std::span(room).first(kGlimpseBytes);
  if (!peek(offset, glimpse) || !is_blank(glimpse)) return page.value;
  const uint64_t count = std::min(kMostZerosAtOnce, pages_ - page.value);
  const std::span pages = std::span(room).first(count * kPageBytes);
  if (!peek(offset, pages) || !vouches_for(reading)) return page.value;
  uint64_t zeros = 0;
  while (zeros < count && is_blank(pages.subspan(zeros * kPageBytes, kPageBytes))) ++zeros;
  return page.value + zeros;
}

uint64_t ForeignRam::survey() const {
  std::mt19937_64 random(pages_);
  uint64_t found = 0;
  for (uint64_t i = 0; i < kPagesSurveyed && pages_ > 0; ++i) {
    std::array<std::byte, kGlimpseBytes> glimpse{};
    if (!peek(random() % pages_ * kPageBytes, glimpse) || !is_blank(glimpse)) ++found;
  }
  return pages_ * found / kPagesSurveyed;
}

}  // namespace ferry::memory
