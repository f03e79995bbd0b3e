#include "io/memory/huge_mappings.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/units.h"

namespace ferry::memory {
namespace {

// The call can stop at a page that is busy, so each one covers only a part of the image.
constexpr size_t kBytesPerCall = 256 * kMiB;
constexpr int kTries = 3;

}  // namespace

bool has_huge_pages(int fd) {
  struct stat status{};
  return ::fstat(fd, &status) == 0 && static_cast<uint64_t>(status.st_blksize) > kPageBytes;
}

// Safe: both calls stay inside the mapping, and neither changes its contents. A vCPU that touches a
// page meanwhile takes an ordinary fault.
void restore_huge_mappings(std::span<std::byte> mapping) {
  if (::madvise(mapping.data(), mapping.size(), MADV_HUGEPAGE) != 0) return;
  for (size_t at = 0; at < mapping.size(); at += kBytesPerCall) {
    const auto part = mapping.subspan(at, std::min(kBytesPerCall, mapping.size() - at));
    for (int tries = 0; tries < kTries; ++tries) {
      if (::madvise(part.data(), part.size(), kMadviseCollapse) == 0) break;
    }
  }
}

}  // namespace ferry::memory
