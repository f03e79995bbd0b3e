#pragma once

#include <sys/stat.h>

namespace ferry::memory {

// The run mark says that a guest has run since its agent last asked it to stop, so that its image
// may have changed. The guest sets it before it lets a vCPU go, and only the agent clears it. It is
// the sticky bit of the image's file, and so outlives both processes, exactly as the image does.
// guest.proto has the rules.
//
// The end mark says that a stopped guest is being ended, and must not be started anywhere. Its
// image has not changed.
constexpr mode_t kEndMark = S_ISVTX | S_IXUSR;

inline bool set_run_mark(int image_fd) { return ::fchmod(image_fd, S_ISVTX | 0600) == 0; }

// And the end mark.
inline bool clear_run_mark(int image_fd) { return ::fchmod(image_fd, 0600) == 0; }

// Ask after reading the image: if there is no mark, what was read had not changed.
inline bool has_run_mark(int image_fd) {
  struct stat status{};
  return ::fstat(image_fd, &status) != 0 || (status.st_mode & kEndMark) == S_ISVTX;
}

// A run mark says more, and so stays.
inline bool set_end_mark(int image_fd) {
  return has_run_mark(image_fd) || ::fchmod(image_fd, kEndMark | 0600) == 0;
}

inline bool has_end_mark(int image_fd) {
  struct stat status{};
  return ::fstat(image_fd, &status) == 0 && (status.st_mode & kEndMark) == kEndMark;
}

}  // namespace ferry::memory
