#include "wire/guest_state.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

namespace ferry::wire {

Result<Fd> write_state_file(std::string_view state) {
  Fd file(::memfd_create("ferry-state", MFD_CLOEXEC));
  if (!file || ::pwrite(file.get(), state.data(), state.size(), 0) != std::ssize(state)) {
    return fail_with_errno("can't write the guest's state");
  }
  return file;
}

Result<std::string> read_state_file(int fd, uint64_t bytes) {
  if (bytes > kMaxStateBytes) return fail("its state is too large");
  // Only files in memory have seals.
  if (::fcntl(fd, F_GET_SEALS) < 0) return fail("its state is not in a memfd");
  std::string state(bytes, '\0');
  if (::pread(fd, state.data(), state.size(), 0) != std::ssize(state)) {
    return fail("its state is shorter than it says");
  }
  return state;
}

}  // namespace ferry::wire
