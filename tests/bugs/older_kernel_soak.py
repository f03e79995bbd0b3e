"""Moves guests back and forth on Debian 12's own kernel, while that kernel rearranges their memory and agents crash.

A soak: exit 0 if every move was right, 1 if not, 2 if the scene could not be set. It checks promises 2 and 5, and
that no move hangs. Each move takes the next kind of guest and mode, draws what the kernel does meanwhile, and suffers
up to two faults. Then the guest must run on, and match a replay of its workload in every page and every read.

What the kernel does, to the source's image and the destination's alike, and only inside the emulated machine:
    relocate  migrate_pages(2) between two NUMA nodes, as numad and NUMA balancing do
    compact   /proc/sys/vm/compact_memory
    swap      the agents' and guests' cgroup is told to give up its memory, to a swap disk
    collapse  khugepaged at full speed, with shmem_enabled=always, so small-page images get huge pages too
    split     huge pages are split, through debugfs
The faults: SIGKILL for the source's agent, the destination's or both; a reset of every connection.

    SCENE_SECONDS=30  SCENE_SEED=1  KERNEL=...   (see emulated_host.py)
    It goes on past that time until each kind of guest has moved, and the kernel has been seen to do each of the things above.
    SCENE_KINDS, SCENE_MODES, SCENE_CHURN, SCENE_FAULTS: lists with commas, to narrow it down; `none` for the last two
"""

import collections
import contextlib
import ctypes
import random
from emulated_host import *

BUSY = {"pattern": "uniform", "accesses_per_s": 50, "write_percent": 50, "zeroing_percent": 20}
GUESTS = {
    "huge": {"mib": 4, "huge_pages": True, "vcpus": 2} | BUSY,
    "small": {"mib": 2, "huge_pages": False, "vcpus": 2} | BUSY,
    "huge-odd": {"mib": 4.25, "huge_pages": True, "zero_percent": 50} | BUSY,
    "sparse": {"mib": 8, "huge_pages": False, "zero_percent": 80}
    | BUSY
    | {"pattern": "hotset", "hot_access_percent": 98},
}


def listed(name, everything):
    return [word for word in os.environ.get(name, everything).split(",") if word != "none"]


SECONDS, SEED = int(os.environ.get("SCENE_SECONDS", 30)), int(os.environ.get("SCENE_SEED", 1))
KINDS, MODES = listed("SCENE_KINDS", ",".join(GUESTS)), listed(
    "SCENE_MODES", os.environ.get("MODE", "hybrid,postcopy").upper()
)
CHURN = listed("SCENE_CHURN", "relocate,compact,swap,collapse,split")
FAULTS = listed("SCENE_FAULTS", "source,destination,both,reset")
THP, GROUP = Path("/sys/kernel/mm/transparent_hugepage"), Path("/sys/fs/cgroup/ferry")
SYS_MIGRATE_PAGES, SYS_PIDFD_GETFD = 256, 438
libc, long = ctypes.CDLL(None), ctypes.c_long


def tell(path, value):
    with contextlib.suppress(
        OSError
    ):  # memory.reclaim fails when it finds less than it was asked for
        Path(path).write_text(str(value))


def prepare_machine():
    script = f"""mkswap /dev/nvme0n1 && swapon /dev/nvme0n1 && mount -t debugfs debug /sys/kernel/debug &&
        mount -t cgroup2 cgroup {GROUP.parent} && echo +memory >{GROUP.parent}/cgroup.subtree_control && mkdir {GROUP}"""
    until(Path("/dev/nvme0n1").exists)
    subprocess.run(script, shell=True, check=True, stdout=subprocess.DEVNULL)
    tell(THP / "enabled", "always")
    tell(THP / "khugepaged/alloc_sleep_millisecs", 10)


class Agent(Host):
    def start(self):  # it and its guests live in GROUP, and this script does not
        (GROUP / "cgroup.procs").write_text("0")
        super().start()
        (GROUP.parent / "cgroup.procs").write_text("0")

    def reset_connections(self):
        process = os.pidfd_open(self.process.pid)
        for number in os.listdir(f"/proc/{self.process.pid}/fd"):
            if (fd := libc.syscall(SYS_PIDFD_GETFD, process, int(number), 0)) < 0:
                continue
            with contextlib.suppress(OSError):
                link = socket.socket(fileno=fd)
                try:
                    if link.family == socket.AF_INET and link.getpeername():
                        libc.connect(fd, bytes(16), 16)  # AF_UNSPEC
                finally:
                    link.detach()
            os.close(fd)
        os.close(process)


def relocate(turn):
    for pid in (GROUP / "cgroup.procs").read_text().split():
        with contextlib.suppress(OSError):
            if "ferry-agent" not in Path(f"/proc/{pid}/comm").read_text() or turn % 8 < 2:
                nodes = [ctypes.byref(long(1 << (turn + side) % 2)) for side in (0, 1)]
                libc.syscall(SYS_MIGRATE_PAGES, int(pid), long(64), *nodes)


STIRS = {  # what is done, and the rest after it in seconds
    "relocate": (relocate, 0.005),
    "compact": (lambda turn: tell("/proc/sys/vm/compact_memory", 1), 0.2),
    "swap": (lambda turn: tell(GROUP / "memory.reclaim", "4M"), 0.5),
    "split": (lambda turn: tell("/sys/kernel/debug/split_huge_pages", 1), 0.5),
}


@contextlib.contextmanager
def churning(ways):
    tell(THP / "shmem_enabled", "always" if "collapse" in ways else "never")
    tell(THP / "khugepaged/scan_sleep_millisecs", 10 if "collapse" in ways else 10000)
    children = []
    for stir, rest in (STIRS[way] for way in ways if way in STIRS):
        children.append(os.fork())
        if children[-1] == 0:
            try:
                for turn in range(200_000):
                    began = time.monotonic()
                    stir(turn)  # it must leave most of a slow machine to the agents
                    time.sleep(max(rest, 3 * (time.monotonic() - began)))
            finally:
                os._exit(0)
    try:
        yield
    finally:
        for child in children:
            os.kill(child, 9)
            os.waitpid(child, 0)


def move(vm, to, mode, faults, dice, tally):
    """Returns what went wrong, or None. Like a controller, it repeats the order until the move has ended."""
    source, name = vm.host, f"m{next(Vm.numbers)}"
    spec = {
        "id": name,
        "vm": vm.spec,
        "generation": vm.generation,
        "mode": mode,
        "bandwidth_mbit": 16 if faults else 0,
    }
    spec |= {"source": source.name, "destination": to.name, "source_address": source.address}
    order = {"spec": spec, "ticket": base64.b64encode(os.urandom(16)).decode()}
    outcomes, faults, deadline, due = {}, list(faults), time.monotonic() + 300, None
    last_fault_is_late = dice.random() < 0.5
    while len(outcomes) < 2:
        reports = {host: host.ask(migrate=[] if outcomes else [order]) for host in (source, to)}
        for host, report in reports.items():
            if report is None and host.process.poll() is not None:
                return f"agent {host.name} ended by itself, with {host.process.returncode}"
            outcomes |= {
                host: outcome
                for outcome in (report or {}).get("outcomes", [])
                if outcome["id"] == name
            }
        if time.monotonic() > deadline:
            return f"it has not ended after 300 s: {[report and report['migrations'] for report in reports.values()]}"
        sides = [
            side for side in (reports[to] or {}).get("migrations", []) if side["spec"]["id"] == name
        ]
        if faults and sides and int(sides[0].get("data_pages_arrived", 0)) > 0:
            state = sides[0].get("state", "PREPARING")
            awaits_handover = state == "PREPARING" and len(faults) == 1 and last_fault_is_late
            due = due or time.monotonic() + dice.uniform(0, 1.5)
            if time.monotonic() >= due and not awaits_handover:
                fault, due = faults.pop(), None
                tally[f"{mode} {state}"] += 1
                if fault == "reset":
                    dice.choice((source, to)).reset_connections()
                victims = {"source": [source], "destination": [to], "both": [source, to]}.get(
                    fault, []
                )
                for host in victims:
                    host.process.kill()
                    host.process.wait()
                for host in victims:
                    host.start()
        time.sleep(0.4)
    for host in outcomes:
        host.ask(acknowledged_outcomes=[name])
    if any(outcome["result"] != "COMPLETED" for outcome in outcomes.values()):
        return f"it ended as {[(outcome['result'], outcome.get('reason')) for outcome in outcomes.values()]}"
    vm.host, vm.generation = to, vm.generation + 1
    if not (verdict := vm.verify())["ok"]:
        zeros = sum(not any(vm.read(page)) for page in verdict["first_bad_pages"])
        return f"it was COMPLETED with {verdict['bad_pages']} wrong pages ({zeros} of those listed are zeros): {verdict}"
    if verdict["steps"] <= vm.steps:
        return (
            f"it was COMPLETED, and the guest has made no access since the move before: {verdict}"
        )
    vm.steps = verdict["steps"]


PROOFS = {  # the counter of /proc/vmstat that shows that the kernel did it
    "relocate": "pgmigrate_success",
    "compact": "compact_isolated",
    "swap": "pswpin",
    "split": "thp_split_page",
    "collapse": "thp_file_alloc",
}


def counters():
    return collections.Counter(
        {name: int(value) for name, value in map(str.split, open("/proc/vmstat"))}
    )


def check():
    prepare_machine()
    dice, tally, before = random.Random(SEED), collections.Counter(), counters()
    a, b = Agent("a", 7001), Agent("b", 7002)
    vms = {kind: Vm(a, seed=SEED, **GUESTS[kind]) for kind in KINDS}
    for vm in vms.values():
        vm.steps = 0
    end = time.monotonic() + SECONDS
    unseen = lambda: [way for way in CHURN if not (counters() - before)[PROOFS[way]]]
    for number, (mode, kind) in enumerate(itertools.cycle(itertools.product(MODES, KINDS)), 1):
        ways = sorted(dice.sample(CHURN, min(len(CHURN), dice.randint(1, 3))))
        ways = sorted({*ways, *unseen()[:3]})
        faults = dice.choices(FAULTS, k=dice.randint(0, 2)) if FAULTS else []
        vm, began = vms[kind], time.monotonic()
        with churning(ways):
            wrong = move(
                vm, b if vm.host is a else a, mode, faults, random.Random(dice.random()), tally
            )
        scene = f"move {number} ({kind}, {mode}; {'+'.join(ways) or 'calm'}; faults drawn: {'+'.join(faults) or 'none'})"
        if wrong:
            os.system(
                "grep -hv progress /run/*.log | sort | tail -n 20; dmesg | grep -E -A 20 'BUG|WARNING|Out of memory'"
            )
            return f"on Linux {os.uname().release}, seed {SEED}, {scene}: {wrong}"
        print(f"{scene} was right, in {time.monotonic() - began:.1f} s")
        if time.monotonic() > end and number >= len(KINDS) and not unseen():
            break
    done = counters() - before
    print(
        f"{number} moves were right on Linux {os.uname().release}; faults that struck: {dict(tally)}"
    )
    print(
        {name: done[name] for name in PROOFS.values()},
        "khugepaged:",
        (THP / "khugepaged/pages_collapsed").read_text(),
    )


main(check, like_a_server=True)
