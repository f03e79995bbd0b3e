"""A move is COMPLETED on both hosts, and its guest blocks for ever, because its agent died just after the end.

The guest's image is still registered with its userfaultfd, and no agent will ever read that again or unregister it. The
guest stops at the first page that is held but not mapped: one of the last batch, any that was pre-copied, or any that
the kernel later swaps out or merges. Its agent reports it as RUNNING, with no trouble, and the source's copy is gone.

Breaks docs/reference/agent.md:3 ("It can be killed at any moment") and docs/reference/guest.md:44-45.

Cause: the step that installs the last page defers MapPages and ReleaseMemory until its bulk thread has let go of the
lock (src/programs/agent/migration.cc:122), but hands the FINISHED status to the urgent thread at once (:174). If the
bulk thread is held up for one round trip, the source answers, and Host::on_end clears the record
(src/core/host/host_migrations.cc:170) from which a new agent would repeat the release (destination.cc:68).
A busy CPU can hold it up, and so can a wait for the guest's mmap lock, or for swap, inside UFFDIO_CONTINUE.

The window is a few milliseconds, so a preloaded library holds the bulk threads up in each of those calls. The kill is
aimed: it comes as soon as the agent is done with the move. NO_CRASH=1 is the control.
"""

from fleet import *
from tests.integration.rigs.agents import Agents

MODE, TRIES = MODE.upper(), int(os.environ.get("TRIES", 3))
SLOW_CALLS = r"""
#include <linux/userfaultfd.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int slow_ioctl(int fd, unsigned long request, void* argument) __asm__("ioctl");
int slow_ioctl(int fd, unsigned long request, void* argument) {
  char thread[16] = "";
  if (request == UFFDIO_CONTINUE || request == UFFDIO_UNREGISTER) prctl(PR_GET_NAME, thread);
  if (strncmp(thread, "bulk", 4) == 0) usleep(request == UFFDIO_CONTINUE ? 10000 : 1000000);
  return syscall(SYS_ioctl, fd, request, argument);
}
"""


def slow_the_bulk_threads():
    library = sandbox.ROOT / "slow.so"
    command = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(command, input=SLOW_CALLS, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)


def check():
    slow_the_bulk_threads()
    bed = Agents(hold=["postcopy"])
    held = []
    bed.holds.on_hold = held.append
    for attempt in range(1, TRIES + 1):
        vm = bed.boot(4, vcpus=1, pattern="uniform", accesses_per_s=100)
        move = bed.move(vm, mode=MODE)
        until(lambda: held and move.lines("started"), "the handover")
        tombstone = (
            bed.b.run_dir / "guests" / f"{vm.name}.2" / "tombstone"
        )  # names the move until the agent is done with it
        deadline = time.monotonic() + 60
        held.pop().release()
        while move.id.encode() in tombstone.read_bytes():
            assert time.monotonic() < deadline
            time.sleep(0.001)
        if not os.environ.get("NO_CRASH"):
            bed.b.process.kill()
            bed.heal(bed.fault("crash", bed.b.name))
        assert [move.outcome(host)["result"] for host in (bed.a, bed.b)] == ["COMPLETED"] * 2
        until(lambda: vm.state(bed.b) == "RUNNING", "the guest to be at rest")
        if within(5, lambda: bed.b.verify(vm.name, 2, vm.workload)["ok"]):
            bed.b.ask({"remove": [{"vm": vm.name, "generation": 2}]})
        else:
            stuck = lambda: [
                since for since, _ in vm.record(bed.b).blocked if since < time.time() - 20
            ]
            assert within(120, stuck)
            (guest,) = [guest for guest in bed.b.ask()["guests"] if guest["spec"]["vm"] == vm.name]
            return (
                f"try {attempt}: a {MODE} move is COMPLETED on both hosts, and its guest has waited {time.time() - stuck()[0]:.0f} s "
                f"for a page that is in its image; its agent says {guest['state']}, with the condition {guest.get('condition')}"
            )


main(check)
