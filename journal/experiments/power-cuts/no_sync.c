// The control: with this preloaded, an agent's syncs do nothing, and read_back.py must object.
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int unless_agent(long call, int fd) {
  return strcmp(program_invocation_short_name, "ferry-agent") == 0 ? 0 : (int)syscall(call, fd);
}
int fsync(int fd) { return unless_agent(SYS_fsync, fd); }
int fdatasync(int fd) { return unless_agent(SYS_fdatasync, fd); }
