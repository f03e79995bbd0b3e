// Preloaded into the lab, this has a sparse model guest track its writes as a dense one does: over a
// page-table entry for every page. So a machine of 128 GiB can time the blackout of a guest of 512.
// The guest is told that its image has huge pages, and the advice that would fill the holes is dropped.
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kImage = 4, kPopulateRead = 22, kCollapse = 25 };

static int is_guest(void) { return strcmp(program_invocation_short_name, "ferry-guest") == 0; }

int fstat(int fd, struct stat* status) {
  const int result = syscall(SYS_fstat, fd, status);
  if (result == 0 && fd == kImage && is_guest()) status->st_blksize = 2 << 20;
  return result;
}

int madvise(void* at, size_t bytes, int advice) {
  if (is_guest() && (advice == kPopulateRead || advice == kCollapse)) return 0;
  return syscall(SYS_madvise, at, bytes, advice);
}
