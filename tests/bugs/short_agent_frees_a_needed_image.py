"""A source's guest and agent die while the guest is split. The next agent can't open the image for a moment, and frees it.

That image has the only copy of the pages that the destination lacks, so the guest is lost.
Breaks docs/reference/agent.md:3 ("It can be killed at any moment").
Cause: Guest::find_image() and Guest::open_image() took every failure to open an image for proof that nobody needs it.

A preloaded library makes one call fail, as on a host that is short of something. Agents that exit are started again.

    open   the first opening of the image finds the host out of descriptors
    map    the first mapping of it finds the host out of memory
    again  any second opening by one agent finds the host out of descriptors
"""

from fleet import *
from tests.integration.rigs.agents import midway

SHORTAGE = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int is_image(const char* path) {
  const char* name = strrchr(path, '/');
  return name && strcmp(name, "/ferry-image") == 0;
}

int short_open(const char* path, int flags, int mode) __asm__("open");
int short_open(const char* path, int flags, int mode) {
  static int count;
  const int writes = (flags & 3) != 0;
  if (writes && is_image(path) && ++count == FAILING_OPEN && unlink(ONCE) == 0) return errno = ENFILE, -1;
  return ((int (*)(const char*, int, ...))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}

void* short_mmap(void* at, size_t size, int rights, int flags, int fd, long offset) __asm__("mmap");
void* short_mmap(void* at, size_t size, int rights, int flags, int fd, long offset) {
  if (FAILING_OPEN == 0 && fd >= 0) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && is_image(path) && unlink(ONCE) == 0) return errno = ENOMEM, (void*)-1;
  }
  return ((void* (*)(void*, size_t, int, int, int, long))dlsym(RTLD_NEXT, "mmap"))(at, size, rights, flags, fd, offset);
}
"""


def cause_a_shortage(failing_open):
    """Returns a file that is there until the call has failed."""
    library, once = sandbox.ROOT / "short.so", sandbox.ROOT / "once"
    settings = ["-D_GNU_SOURCE", f"-DFAILING_OPEN={failing_open}", f'-DONCE="{once}"']
    command = ["gcc", "-shared", "-fPIC", *settings, "-xc", "-", "-o", library]
    subprocess.run(command, input=SHORTAGE, text=True, check=True)
    once.touch()
    os.environ["LD_PRELOAD"] = str(library)
    return once


def check():
    bed, move = midway(MODE.upper(), mib=32)
    host = bed.a
    up = host.crash()
    host.kill_guest()
    until(lambda: not host.guests(), "the source's guest to die", 60)
    once = cause_a_shortage({"map": 0, "open": 1, "again": 2}[sys.argv[1]])
    up()

    def is_up():
        if host.process.poll() is not None:  # as Restart=always does
            host.process = None
            host.start()
        return host.ask()

    until(is_up, "an agent that stays up", 60)
    assert sys.argv[1] == "again" or not once.exists()
    bed.release()
    if (result := move.outcome(bed.b)["result"]) != "COMPLETED":
        return f"one call failed in the source's next agent, and the guest is {result}"
    move.completes()


main(check)
