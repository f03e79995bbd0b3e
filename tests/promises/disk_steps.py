"""Moves real VMs with local disks, with one fault at one step of each move, and reads every
confirmed write back. It prints a line for each move, and stops at the first broken promise.

    python3 -m tests.promises.disk_steps --seed N --minutes M [--steps ...] [--faults ...]
"""

import argparse
import contextlib
import itertools
import random
import shutil
import threading
import time

from tests.bugs.fleet import ENDED, Fleet, main, until, within
from tests.lab import sandbox
from tests.lab.errors import LabError
from tests.lab.fleet import disks
from tests.lab.linux import image, ledger, newer_qemu
from tests.lab.linux.tenants import console_of
from tests.promises import local_files
from tests.promises.disk_watch import read_mark

HOLDS = ["handover", "finish"]
STEPS = ["first_round", "published", "leaving", "handover", "current", "finish"]
SPARING = "cut hang reset crash_source crash_destination crash_both cancel fill".split()
KILLING = "kill_source kill_destination off_source off_destination off_both destroy".split()


class Broken(Exception):
    pass


def is_soon(condition):
    """It looks every millisecond, since some steps are brief."""
    with contextlib.suppress(LabError):
        return until(condition, "a step", 90, 0.001)
    return False


class Trials:
    def __init__(self, seed):
        self.draw, self.numbers, self.record = random.Random(seed), itertools.count(1), []
        shape = {"racks": 1, "hosts_per_rack": 2, "host_link_mbit": 1000, "pools": True}
        newer_qemu.mount()  # under emulation, the dirty log of QEMU 7.2 is not used
        self.fleet = Fleet(hold=HOLDS, real_vms=True, **shape)
        for controller in self.fleet.controllers.values():
            controller.whole_handover = True
        self.step, self.held, self.go = None, threading.Event(), threading.Event()
        self.fleet.holds.on_hold = self.on_hold
        self.fleet.start()
        self.name = self.format = None
        self.startable = []  # copies of what libvirt could have started as a host booted

    def add(self, kind, **facts):
        self.record.append({"is": kind} | facts)

    def on_hold(self, hold):
        if hold.point != self.step:
            return hold.release()
        self.held.set()
        threading.Thread(target=lambda: self.go.wait() and hold.release(), daemon=True).start()

    def vm(self):
        return self.fleet.call("GET", f"/v1/vms/{self.name}")[1]

    def confirmed(self):
        return max((n for n, _ in ledger.lines(console_of(self.name))), default=0)

    def boot(self):
        self.name, self.format = f"db{next(self.numbers)}", self.draw.choice(["raw", "qcow2"])
        host = self.draw.choice([*self.fleet.hosts.values()])
        until(lambda: self.fleet.get(f"hosts/{host.name}")["state"] == "in_service", "a host", 120)
        hardware = local_files.give_disk(self, self.name, host.name, self.format)
        xml = image.domain(image.build(), self.name, 192, 1, **hardware)
        is_enrolled = self.draw.random() < 0.6
        if is_enrolled:
            (path := sandbox.ROOT / "plain.xml").write_text(xml)
            for words in (("define", path), ("start", self.name)):
                assert not (said := host.libvirt.virsh(*words)), said
        else:
            self.fleet.post("vms", id=self.name, host=host.name, domain=xml)
        until(self.confirmed, "its first writes", 300)

        def is_ready():
            if is_enrolled and "state" not in self.vm():
                self.fleet.call(
                    "POST", "/v1/enrolments", {"hosts": host.name, "domains": self.name}
                )
            return self.vm().get("state") == "running" and self.vm().get("pool")

        until(is_ready, "its disks to be known", 120, 0.5)
        print(f"{self.name}: {self.format}, {'enrolled' if is_enrolled else 'created'}", flush=True)

    def marks_on(self, host):
        return [mark for _, _, mark in self.copies_on(host)]

    def copies_on(self, host):
        with contextlib.suppress(FileNotFoundError):  # an agent has just removed a folder
            return list(local_files.copies_on(host, self.name))
        return self.copies_on(host)

    def has_reached(self, source, destination):
        if self.step in HOLDS:
            return self.held.is_set()
        if self.step == "published":
            return (destination.pool_dir / self.name / "disk").exists()
        host, mark = {
            "first_round": (destination, "ARRIVING"),
            "leaving": (source, "LEAVING"),
            "current": (destination, "CURRENT"),
        }[self.step]
        return any(read_mark(f) == mark for f in set(host.pool_dir.glob("*@*")) - self.earlier)

    def power_off(self, hosts):
        outages = [self.fleet.fault("power_off", host.name) for host in hosts]
        for host in hosts:
            file = host.pool_dir / self.name / "disk"
            if file.exists() and (host.libvirt.definitions / f"{self.name}.xml").exists():
                self.startable.append(shutil.copy(file, file.with_name("at-boot")))
        return outages

    def strike(self, fault, source, destination, job):
        """Returns what ends it."""
        do, _, whom = fault.partition("_")
        hosts = {"source": [source], "destination": [destination]}.get(whom, [source, destination])
        if do == "off":
            return [outage.end for outage in self.power_off(hosts)]
        if do == "crash":
            return [self.fleet.fault("crash", host.name).end for host in hosts]
        if do in ("cut", "hang", "reset"):
            return [self.fleet.fault(do, (source.name, destination.name)).end]
        if do == "fill":
            used = shutil.disk_usage(destination.pool_dir).used
            disks.resize_pool(destination, (used >> 20) + 8)
            filler = destination.pool_dir / "filler"
            with contextlib.suppress(OSError), open(filler, "wb", 0) as file:
                while True:
                    file.write(bytes(4096))
            return [filler.unlink, lambda: disks.resize_pool(destination, 65536)]
        if do == "kill":
            hosts[0].kill_guest()
        elif do == "destroy":
            source.libvirt.virsh("destroy", self.name, timeout_s=5)
        else:
            self.fleet.call("POST", f"/v1/jobs/{job}/cancel")
        return []

    def look(self):
        """(a host, a file, whether it has the path, its mark), once no agent has work left."""
        hosts = self.fleet.hosts.values()
        now = lambda: [(host, *copy) for host in hosts for copy in self.copies_on(host)]
        is_exposed = lambda has_path, mark: has_path and mark in ("ARRIVING", "LEAVING")
        within(20, lambda: not any(is_exposed(*copy[2:]) for copy in now()))
        time.sleep(3)  # for the leader's word
        return [copy for copy in now() if copy[2] or copy[3] != "SET_ASIDE"]

    def judge(self):
        copies, confirmed = self.look(), self.confirmed()
        told = [(host.name, mark, "at its path" * has_path) for host, _, has_path, mark in copies]
        is_sound = lambda file: not local_files.wrong_blocks(file, self.format, confirmed)
        if bugs := image.kernel_bugs(console_of(self.name)):
            raise Broken(f"{self.name} says {bugs[:3]}")
        if not any(mark != "ARRIVING" and is_sound(file) for _, file, _, mark in copies):
            raise Broken(f"no file has the {confirmed} confirmed writes of {self.name}: {told}")
        exposed = [file for _, file, has_path, _ in copies if has_path]
        if len(exposed) > 1 or not all(map(is_sound, exposed)):
            raise Broken(f"{self.name} could be started from a stale file: {told}")
        while self.startable:
            if not is_sound(file := self.startable.pop()):
                raise Broken(f"libvirt could have started {self.name} from {file}, which is stale")
        return told

    def move(self, step, fault):
        if not self.name:
            self.boot()
        source = self.fleet.hosts[self.vm()["host"]]
        destination = next(host for host in self.fleet.hosts.values() if host is not source)
        self.earlier = {f for host in (source, destination) for f in host.pool_dir.glob("*@*")}
        self.step = step
        self.held.clear()
        self.go.clear()
        mode = self.draw.choice(["hybrid", "hybrid", "postcopy"])
        job = self.fleet.post("jobs", kind="migrate", vm=self.name, mode=mode)["id"]
        has_ended = lambda: self.fleet.get(f"jobs/{job}")["state"] in ENDED
        has_left = lambda: not source.guests()
        if not is_soon(lambda: self.has_reached(source, destination) or has_left()):
            raise Broken(f"the move never came so far: {self.fleet.get(f'jobs/{job}')}")
        ends = self.strike(fault, source, destination, job)
        self.go.set()
        time.sleep(self.draw.choice([0.2, 2, 4]))
        for end in ends:
            end()
        if not within(120, has_ended):
            self.fleet.call("POST", f"/v1/jobs/{job}/cancel")
            raise Broken(f"{step} {fault}: the job does not end: {self.fleet.get(f'jobs/{job}')}")
        before = self.confirmed()
        runs = lambda: self.confirmed() > before
        within(60, lambda: runs() or self.vm().get("state") not in ("running", "migrating"))
        state = self.vm().get("state", "gone")
        print(f"  {mode}, {fault} at {step}: {state}, {self.judge()}", flush=True)
        if (state := self.vm().get("state")) == "running" and runs():
            return
        if fault in SPARING:
            raise Broken(f"{self.name} is {state} after {fault} at {step}: {self.vm()}")
        self.fleet.api.delete_vm(self.name)
        until(lambda: "state" not in self.vm(), "its deletion", 120)
        print(f"    deleted: {self.judge()}", flush=True)
        self.name = None


def check():
    trials, end = Trials(options.seed), time.monotonic() + 60 * options.minutes
    cases = list(itertools.product(options.steps, options.faults))
    trials.draw.shuffle(cases)
    try:
        for step, fault in itertools.takewhile(lambda _: time.monotonic() < end, cases):
            trials.move(step, fault)
    except Broken as broken:
        return f"{step} {fault}: {broken}"
    return None


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n\n")[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--faults", nargs="+", choices=SPARING + KILLING, default=SPARING + KILLING)
    options = parser.parse_args()
    image.build()
    newer_qemu.fetch()
    main(check)
