#include "io/memory/shared_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/check.h"
#include "base/units.h"

namespace ferry::memory {
namespace {

std::string path_of(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

}  // namespace

Result<SharedFile> SharedFile::create(const char* name, uint64_t bytes,
                                      const std::filesystem::path& folder) {
  constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
  const std::filesystem::path path = folder / name;
  Fd fd(folder.empty() ? ::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING)
                       : ::open(path.c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  if (!fd || ::ftruncate(fd.get(), static_cast<off_t>(bytes)) != 0 ||
      (folder.empty() && ::fcntl(fd.get(), F_ADD_SEALS, kSeals) != 0)) {
    return fail_with_errno("can't make " + path.string());
  }
  return map(std::move(fd), bytes);
}

Result<SharedFile> SharedFile::map(Fd fd, uint64_t bytes) {
  struct stat status{};
  if (::fstat(fd.get(), &status) != 0 || static_cast<uint64_t>(status.st_size) != bytes) {
    return fail("a shared file has the wrong size");
  }
  return map_start(std::move(fd), bytes);
}

Result<SharedFile> SharedFile::map_start(Fd fd, uint64_t bytes) {
  // Safe: the kernel picks the address, and the file has at least this size. Files that
  // can't be sealed may shrink later, and Image guards against that.
  void* data =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, fd.get(), 0);
  if (data == MAP_FAILED) return fail_with_errno("can't map a shared file");
  ::madvise(data, bytes, MADV_DONTDUMP);
  return SharedFile(std::move(fd), static_cast<std::byte*>(data), bytes);
}

Result<> SharedFile::map_again() const {
  const uint64_t bytes = mapping_.get_deleter().bytes;
  // Safe: exactly the addresses that this object owns.
  const int flags = MAP_SHARED | MAP_NORESERVE | MAP_FIXED;
  if (::mmap(data(), bytes, PROT_READ | PROT_WRITE, flags, fd(), 0) == MAP_FAILED) {
    return fail_with_errno("can't map a shared file");
  }
  ::madvise(data(), bytes, MADV_DONTDUMP);
  return {};
}

std::span<uint64_t> SharedFile::words(uint64_t offset_bytes, uint64_t count) const {
  FERRY_CHECK(offset_bytes % 8 == 0 && offset_bytes + count * 8 <= mapping_.get_deleter().bytes);
  // Safe: the check above keeps the words aligned and inside the mapping.
  return {reinterpret_cast<uint64_t*>(data() + offset_bytes), count};
}

// Safe: the unique_ptr calls this once, with the address and size that mmap() was given.
void SharedFile::Unmap::operator()(std::byte* data) const { ::munmap(data, bytes); }

// cachestat(2) counts the file's entries, whatever state their pages are in.
bool is_proven_hole(int fd, uint64_t begin, uint64_t end) {
  constexpr long kCachestat = 451;  // on every architecture; Debian 12's headers lack it
  FERRY_CHECK(begin < end);
  const struct {
    uint64_t offset, length;
  } range{begin, end - begin};
  struct {
    uint64_t cached, dirty, being_written, swapped_out, lately_swapped_out;
  } pages{};
  return ::syscall(kCachestat, fd, &range, &pages, 0) == 0 && pages.cached == 0 &&
         pages.swapped_out == 0;
}

uint64_t count_allocated_pages(int fd) {
  struct stat status{};
  ::fstat(fd, &status);
  return status.st_blocks * 512 / kPageBytes;
}

Result<Fd> reopen(int fd, int flags) {
  Fd opened(::open(path_of(fd).c_str(), flags | O_CLOEXEC));
  if (!opened) return fail_with_errno("can't reopen a shared file");
  return opened;
}

std::string describe(int fd) {
  std::error_code gives_nothing;
  return std::filesystem::read_symlink(path_of(fd), gives_nothing);
}

// A tmpfs of no blocks has no limit. One of "100%" falls a little short if memory is added later.
bool is_on_a_small_tmpfs(int fd) {
  const auto pages = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES));
  struct statfs tmpfs{};
  return ::fstatfs(fd, &tmpfs) != 0 || (tmpfs.f_blocks > 0 && tmpfs.f_blocks < pages - pages / 128);
}

}  // namespace ferry::memory
