"""On Debian 12's kernel, a guest can still hang its agent's urgent thread, even if the agent sets O_NONBLOCK before each read.

This is guest_hangs_its_agents_fault_thread.py again, against the fix that reads with RWF_NOWAIT. Before Linux 6.10 a
userfaultfd refuses that flag, and Userfault::read_faults falls back to fcntl(O_NONBLOCK) and then read(). A guest that
clears the flag in a loop gets in between the two, and then makes no more faults. No other guest's fault is served, and no move ends.
The script does both on the guest's behalf, with calls that QEMU's seccomp filter allows.

Breaks docs/security.md:10, and promise 4 for the other guests. A flag that the guest shares can't be relied on: read
each guest's descriptor on a thread of its own, or have a timer's signal interrupt the read.

KERNEL=PATH/vmlinuz-6.12 is one control, and SCENE_HONEST=1 is another.
"""

import ctypes
import signal
from emulated_host import *

SYS_READ, SYS_PIDFD_GETFD = 0, 438


def keep_clearing_the_flag(pid):
    numbers = [
        int(n)
        for n in os.listdir(f"/proc/{pid}/fd")
        if os.readlink(f"/proc/{pid}/fd/{n}") == "anon_inode:[userfaultfd]"
    ]
    copies = [
        ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, os.pidfd_open(pid), number, 0)
        for number in numbers
    ]
    (faults,) = [fd for fd in copies if not os.get_blocking(fd)]
    if child := os.fork():
        return child
    for _ in range(0 if os.environ.get("SCENE_HONEST") else 50_000_000):
        os.set_blocking(faults, True)
    os._exit(0)


def check():
    a, b = Host("a", 7001), Host("b", 7002)
    bystander, culprit = (Vm(a, 8, pattern="uniform", accesses_per_s=rate) for rate in (5, 20))
    for vm in (bystander, culprit):
        spec = {
            "id": f"m-{vm.name}",
            "vm": vm.spec,
            "generation": 1,
            "mode": "POSTCOPY",
            "bandwidth_mbit": 1,
        }
        spec |= {"source": "a", "destination": "b", "source_address": a.address}
        order = {"spec": spec, "ticket": base64.b64encode(os.urandom(16)).decode()}
        a.ask(migrate=[order]), b.ask(migrate=[order])
        vm.host, vm.generation = b, 2
    until(lambda: [guest["state"] for guest in b.ask()["guests"]] == ["SPLIT"] * 2)
    time.sleep(2)
    (urgent,) = [
        t
        for t in Path(f"/proc/{b.process.pid}/task").iterdir()
        if (t / "comm").read_text() == "urgent\n"
    ]
    is_stuck = lambda: (urgent / "syscall").read_text().startswith(f"{SYS_READ} ")
    spinner, give_up = keep_clearing_the_flag(culprit.pid), time.monotonic() + 30
    while time.monotonic() < give_up:
        if is_stuck():
            os.kill(culprit.pid, signal.SIGSTOP)
            time.sleep(0.5)
            if is_stuck():
                break
            os.kill(culprit.pid, signal.SIGCONT)
        time.sleep(0.01)
    os.kill(spinner, signal.SIGKILL)
    assert not b.ask()["outcomes"], "a move ended too soon"
    b.ask(bandwidths=[{"migration": f"m-{bystander.name}", "mbit": 0}])
    give_up = time.monotonic() + 10
    while not any(
        outcome["id"] == f"m-{bystander.name}" for outcome in b.ask().get("outcomes", [])
    ):
        if not is_stuck():
            give_up = time.monotonic() + 10
        if time.monotonic() > give_up:
            (move,) = [
                move for move in b.ask()["migrations"] if move["spec"]["vm"]["vm"] == bystander.name
            ]
            return f"on Linux {os.uname().release}, the urgent thread has slept in read() for 10 s, and another guest's move is {move['state']}"
        time.sleep(0.2)
    assert bystander.verify()["ok"]


main(check)
