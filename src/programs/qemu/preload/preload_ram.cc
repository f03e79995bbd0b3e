#include "programs/qemu/preload/preload_ram.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstdlib>

namespace ferry::qemu::preload {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20U;

struct stat image{};
char* window = nullptr;  // addresses for the whole image, if it has parts
char* unmapped_parts = nullptr;
off64_t largest_part = 0;

size_t padding_for(size_t number) { return -number % kHugePageBytes; }

// QEMU reserves a huge page more than it maps, and then trims that from the end of its mapping.
bool is_in_window(const void* address) {
  return window != nullptr && address >= window &&
         address < window + image.st_size + kHugePageBytes;
}

}  // namespace

int watch_image(int fd) {
  if (::fstat(fd, &image) != 0) return errno;
  unmapped_parts = ::getenv(kPartsVariable);  // NOLINT(concurrency-mt-unsafe): one thread
  if (unmapped_parts == nullptr || *unmapped_parts == '\0') {
    largest_part = image.st_size;
    return 0;
  }
  void* room = ::mmap(nullptr, image.st_size + 2 * kHugePageBytes, PROT_NONE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room == MAP_FAILED) return errno;
  window = static_cast<char*>(room) + padding_for(reinterpret_cast<uintptr_t>(room));
  return 0;
}

bool is_image(int fd) {
  struct stat file{};
  return ::fstat(fd, &file) == 0 && file.st_dev == image.st_dev && file.st_ino == image.st_ino;
}

// QEMU uses whatever address it is given, even if it has asked for a fixed one.
extern "C" void* mmap64(void* addr, size_t len, int prot, int flags, int fd, off64_t offset) {
  if (window != nullptr && fd >= 0 && is_image(fd)) {
    offset = std::strtoll(unmapped_parts, &unmapped_parts, 10);
    if (std::strtoull(unmapped_parts, &unmapped_parts, 10) != len) {
      errno = EINVAL;
      return MAP_FAILED;
    }
    largest_part = std::max(largest_part, static_cast<off64_t>(len));
    len += padding_for(len);
    addr = window + offset;
    flags |= MAP_FIXED;
  }
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(::syscall(SYS_mmap, addr, len, prot, flags, fd, offset));
}

// What follows one backend is the start of the next.
extern "C" int munmap(void* addr, size_t len) {
  return is_in_window(addr) ? 0 : static_cast<int>(::syscall(SYS_munmap, addr, len));
}

// A balloon frees the VM's pages by punching holes in the image. No write tracker sees that, and it
// would give away memory that the agent has reserved. So the pages stay, which a VM can't notice.
extern "C" int fallocate64(int fd, int mode, off64_t offset, off64_t len) {
  if (!is_image(fd)) return static_cast<int>(::syscall(SYS_fallocate, fd, mode, offset, len));
  // QEMU's own post-copy relies on such holes, and would run the VM on stale pages. It begins by
  // punching each whole backend, so refusing that ends it while the VM still runs on its source.
  if (offset != 0 || len < largest_part) return 0;
  errno = EOPNOTSUPP;
  return -1;
}

}  // namespace ferry::qemu::preload
