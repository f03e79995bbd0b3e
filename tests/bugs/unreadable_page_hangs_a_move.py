"""One unreadable page on a source stops its guest's move for ever, and the network is blamed.

A kernel without CONFIG_MEMORY_FAILURE can't poison a page, so this is a stand-in. In the source's agent
alone, one page of the image raises SIGBUS whenever it is read, as a poisoned page of a tmpfs does.
In hybrid mode it is met before the commit, and in post-copy after the guest has started.
"""

import subprocess

from fleet import MODE, Fleet, main, sandbox, until, within

MIB = 62
BAD_PAGE = MIB * 256 * 9 // 10 + 77
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
void* mmap(void* at, size_t bytes, int prot, int flags, int fd, off_t offset) {
  char* data = (char*)syscall(SYS_mmap, at, bytes, prot, flags, fd, offset);
  int is_agent = !strcmp(program_invocation_short_name, "ferry-agent");
  if (data != MAP_FAILED && fd >= 0 && bytes == BYTES && is_agent) {
    int empty = memfd_create("empty", MFD_CLOEXEC);
    syscall(SYS_mmap, data + PAGE * 4096L, 4096, prot, MAP_SHARED | MAP_FIXED, empty, 0);
    close(empty);
  }
  return data;
}
void* mmap64(void*, size_t, int, int, int, off64_t) __attribute__((alias("mmap")));
"""


def start_with_a_bad_page() -> Fleet:
    shim = sandbox.ROOT / "shim.so"
    build = ["cc", "-shared", "-fPIC", f"-DBYTES={MIB << 20}", f"-DPAGE={BAD_PAGE}", "-xc", "-"]
    subprocess.run([*build, "-o", shim], input=SHIM, text=True, check=True)
    fleet = Fleet(["postcopy"], racks=1)
    source = fleet.hosts["r0h0"]
    plain = source.command
    setattr(source, "command", lambda: ["env", f"LD_PRELOAD={shim}", *plain()])
    fleet.start()
    return fleet


def check() -> str | None:
    fleet = start_with_a_bad_page()
    moves = lambda query="": fleet.get(f"migrations?vm=vm{query}")["items"]
    fleet.hold_until(lambda: moves("&state=postcopy"))
    fleet.boot("vm", "r0h0", MIB, pattern="idle")
    fleet.post("jobs", kind="evacuate", hosts=["r0h0"])
    ended = lambda: moves("&state=aborted,lost,completed")
    if not within(40, ended):
        return f"with one unreadable page, the move is still {moves()[-1]['state']}"
    (move,) = ended()
    if f"page {BAD_PAGE} " not in move.get("reason", ""):
        return f"the move is {move['state']}, and does not name the page: {move.get('reason')}"
    if MODE == "postcopy":
        assert move["state"] == "lost" and move["pages_missing"] == 1, move
        until(lambda: fleet.get("vms/vm")["state"] == "lost", "the guest to be called lost")
        return None
    assert move["state"] == "aborted" and move["cause"] == "guest_unmovable", move
    names_it = lambda: f"page {BAD_PAGE} " in str(fleet.get("vms/vm"))
    until(names_it, "the guest to be unmovable for that page")
    assert fleet.get("vms/vm")["state"] == "running"
    assert fleet.hosts["r0h0"].verify("vm", 1, fleet.workloads["vm"])["ok"]
    return None


main(check)
