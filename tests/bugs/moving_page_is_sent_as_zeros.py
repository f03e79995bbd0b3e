"""A move completes with zeros in place of pages that the source's kernel happened to be relocating.

Breaks promise 2 ("a completed migration's memory equals the guest's last write"), and promise 5 ("never runs on
guessed memory"). No fault is needed, nothing is logged, and the source frees the only good copy.

Cause: Image::zeros_end (src/io/memory/image.cc:108-111) believes lseek(SEEK_DATA). When the kernel moves a page to
another frame, as compaction and NUMA balancing do all the time, it puts the new frame into the file before it marks
it up to date, and for that moment SEEK_DATA calls the page a hole. The source sends it as zeros. In hybrid mode the
page is not dirty, so that copy passes as good. Debian 12's 6.1 and its 6.12 both do this; in 6.1 the moment includes
the copying of the page. A 7.3 kernel did not show it, so this runs the agents under an emulated Debian kernel.

A guest on small pages is asked about for every page of every move. A guest on huge pages is asked about wherever
`has_no_hole_` is false: after its source's agent has restarted in mid-move, or where part of it is swapped out.
One such moment then costs up to 2 MiB. That was seen on 6.1, after a restart; 40 such moves on 6.12 were right.

mbind(2) makes the kernel move the pages here, far more often than a real host does. It changes no byte.

    SCENE_PAGES=merged  (default) `--small-pages` on a host with shmem_enabled=always
    SCENE_PAGES=small   the same with the kernel's stock settings: about one move in 30
    SCENE_PAGES=huge    the default kind of guest, and the source's agent restarts after each handover
    SCENE_SECONDS=45    no move begins after that long, since emulation makes each take many seconds
    SCENE_MOVER=none    the control
    KERNEL=...          see emulated_host.py
"""

import ctypes
from emulated_host import *

PAGES = os.environ.get("SCENE_PAGES", "merged")
HUGE = PAGES == "huge"
MODE = os.environ.get("MODE", "postcopy" if HUGE else "hybrid").upper()
MOVER = os.environ.get("SCENE_MOVER", "mbind")
MOVES = int(os.environ.get("SCENE_MOVES", {"merged": 20, "small": 150, "huge": 40}[PAGES]))
SECONDS = int(os.environ.get("SCENE_SECONDS", 45))
MIB = int(os.environ.get("SCENE_MIB", 1 if PAGES == "small" else 4))
SYS_MBIND, MPOL_LOCAL, MPOL_MF_MOVE_ALL, MADV_POPULATE_READ = 237, 4, 4, 22


def keep_relocating(pid):
    """Returns the id of a process that has the kernel move that guest's pages from frame to frame."""
    with open(f"/proc/{pid}/fd/4", "rb") as image:
        if child := os.fork():
            return child
        libc, long, size = ctypes.CDLL(None), ctypes.c_long, ctypes.c_long(MIB << 20)
        libc.mmap.restype = long
        address = long(libc.mmap(None, size, 1, 1, image.fileno(), long(0)))
    while MOVER == "mbind":
        libc.madvise(address, size, MADV_POPULATE_READ)
        libc.syscall(
            SYS_MBIND, address, size, long(MPOL_LOCAL), None, long(0), long(MPOL_MF_MOVE_ALL)
        )
    time.sleep(1200)
    os._exit(0)


def check():
    if PAGES == "merged":
        Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled").write_text(
            "always"
        )  # in the emulated machine
    a, b = Host("a", 7001), Host("b", 7002)
    vm, movers = Vm(a, MIB, HUGE, pattern="idle"), []

    def restart_source(order):
        until(lambda: [guest for guest in destination.ask()["guests"] if guest["state"] == "SPLIT"])
        vm.host.process.kill()
        vm.host.process.wait()
        movers.append(keep_relocating(vm.pid))
        vm.host.start()
        destination.ask(bandwidths=[{"migration": order["spec"]["id"], "mbit": 0}])

    end = time.monotonic() + SECONDS
    for number in range(1, MOVES + 1):
        destination = b if vm.host is a else a
        if HUGE:
            vm.move(destination, MODE, restart_source, bandwidth_mbit=1)
        else:
            movers.append(keep_relocating(vm.pid))
            vm.move(destination, MODE)
        os.kill(movers[-1], 9)
        os.waitpid(movers.pop(), 0)
        if not (verdict := vm.verify())["ok"]:
            zeros = sum(not any(vm.read(page)) for page in range(MIB * 256))
            return (
                f"on Linux {os.uname().release}, move {number} ({MODE}, {PAGES} pages) was COMPLETED "
                f"with {verdict['bad_pages']} wrong pages: {zeros} pages that held data are all zeros"
            )
        if time.monotonic() > end:
            break
    print(number, "moves were right")


main(check)
