#include "programs/guest/mapping.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <utility>

namespace ferry::guest {

// Safe: a Mapping calls this once, with the address and size of its mmap().
void Unmap::operator()(void* address) const { ::munmap(address, bytes); }

Result<Mapping> map_file(int fd, size_t bytes, std::string_view what) {
  struct stat file{};
  if (::fstat(fd, &file) != 0) return fail_with_errno(what);
  if (std::cmp_less(file.st_size, bytes)) {
    return fail(fmt::format("{} has {} bytes, and needs {}", what, file.st_size, bytes));
  }
  // Safe: the kernel picks the address, and the file is at least this long.
  void* address = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (address == MAP_FAILED) return fail_with_errno(what);
  Mapping mapping(address, Unmap{bytes});
  // A core dump would touch every hole.
  if (::madvise(address, bytes, MADV_DONTDUMP) != 0) return fail_with_errno(what);
  return mapping;
}

}  // namespace ferry::guest
