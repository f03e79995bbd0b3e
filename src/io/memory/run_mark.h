#pragma once

#include <sys/stat.h>

namespace ferry::memory {

// The run mark says that a guest has run since its agent last asked it to stop, so that its image
// may have changed. The guest sets it before it lets a vCPU go, and only the agent clears it. It is
// the sticky bit of the image's file, and so outlives both processes, exactly as the image does.
// guest.proto has the rules.

inline bool set_run_mark(int image_fd) { return ::fchmod(image_fd, S_ISVTX | 0600) == 0; }

inline bool clear_run_mark(int image_fd) { return ::fchmod(image_fd, 0600) == 0; }

// Ask after reading the image: if there is no mark, what was read had not changed.
inline bool has_run_mark(int image_fd) {
  struct stat status{};
  return ::fstat(image_fd, &status) != 0 || (status.st_mode & S_ISVTX) != 0;
}

}  // namespace ferry::memory
