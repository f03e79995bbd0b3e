"""Real agents on the lab's network, with no controller: tests give the orders themselves."""

import base64
import collections
import functools
import itertools
import json
import os
import threading
import time
from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from tests.lab import sandbox, system
from tests.lab.check import guest_record, promises
from tests.lab.check.recovery import RESUME_LIMIT_S
from tests.lab.fleet.host import GUEST_RECORD_DIR, Host, guest_in
from tests.lab.fleet.testbed import Testbed
from tests.lab.plan.scenario import Fleet

PAGES_IN_MIB = 256
PATIENCE_S = 180  # for waits with no promised limit, on a machine that may be busy
BUSY = {"pattern": "zipf", "write_percent": 50, "accesses_per_s": 10_000}
both_modes = pytest.mark.parametrize("mode", ["POSTCOPY", "HYBRID"])


def until(condition, what):
    return system.wait_until(condition, what, PATIENCE_S)


def sandboxed(test):
    """Runs a test in its own namespaces, and then audits the agents that it made."""

    def run(arguments):
        try:
            test(**arguments)
            if Agents.made:
                Agents.made.audit()
        except BaseException:
            if Agents.made:
                Agents.made.print_logs()
            raise

    wrapped = functools.wraps(test)(lambda **arguments: sandbox.run(run, arguments))
    return pytest.mark.parallel(wrapped)


def counter(host, name):
    return int(host.ask()["counters"][name])


@dataclass
class Vm:
    spec: dict
    workload: dict
    host: Host
    generation: int = 1

    @property
    def name(self):
        return self.spec["vm"]

    def state(self, host):
        """What that host says of its newest copy, or None."""
        copies = [guest for guest in host.ask()["guests"] if guest["spec"]["vm"] == self.name]
        return copies[-1]["state"] if copies else None

    def pid(self, host):
        return next(pid for name, _, pid in host.guests() if name == self.name)

    def record(self, host):
        """The record file that its newest process on that host wrote."""
        records = guest_record.read_all(GUEST_RECORD_DIR)
        ours = [r for r in records if (r.vm, r.host) == (self.name, host.name)]
        return max(ours, key=lambda record: record.created)

    def runs_on(self, host):
        """Returns once every vCPU there has made more steps."""
        before = self.record(host).last_steps
        steps = lambda: zip(before, self.record(host).last_steps)
        until(lambda: all(then < now for then, now in steps()), f"{self.name} to run on")

    def blocks_on(self, host):
        """Returns the pages, once every vCPU there has been stuck on one for half a second."""

        def stuck():
            blocked = self.record(host).blocked
            pages = [page for since, page in blocked if since < time.time() - 0.5]
            return len(pages) == self.spec["vcpus"] and pages

        return until(stuck, f"{self.name} to block")

    def verify(self):
        """It runs, and every page that it has, or ever saw, is as in a replay from the seed."""
        until(lambda: self.state(self.host) == "RUNNING", f"{self.name} to be at rest")
        if self.workload["pattern"] != "idle":
            self.runs_on(self.host)
        verdict = self.host.verify(self.name, self.generation, self.workload)
        assert verdict["ok"] and verdict["pages"] == self.spec["pages"], verdict


class Move:
    """One migration. Constructing it sends no order."""

    def __init__(self, bed, vm, destination, mode="POSTCOPY", **spec):
        self.bed, self.vm, self.source, self.destination = bed, vm, vm.host, destination
        self.id = f"m{next(bed.numbers)}"
        self.path = (self.source.name, destination.name)
        self.ticket = os.urandom(16)
        self.spec = {
            "id": self.id,
            "vm": vm.spec,
            "generation": vm.generation,
            "source": self.source.name,
            "destination": destination.name,
            "source_address": self.source.lane_address,
            "mode": mode,
        } | spec

    def order(self, host, wait=False):
        ticket = base64.b64encode(self.ticket).decode()
        order = {"spec": self.spec, "ticket": ticket, "wait": wait}
        if host is self.destination and "machine" in self.vm.spec:
            order["domain"] = self.vm.offered_domain()
        return host.ask({"migrate": [order]})

    def begin(self, wait=False):
        self.order(self.source, wait)
        self.order(self.destination)
        return self

    def repeat_order(self):
        """As a controller would: a source that restarts before its move has begun waits to hear it again."""
        until(lambda: self.vm.state(self.source) != "BOOTING", "the source to adopt its guest")
        self.source.ask({"migrate": [{"spec": self.spec}]})

    def tell(self, host, kind, **more):
        verdict = {"migration": self.id, "kind": kind, "reason": "ordered by a test"}
        host.ask({"verdicts": [verdict | more]})

    def report(self, host):
        return next((m for m in host.ask()["migrations"] if m["spec"]["id"] == self.id), None)

    def outcome(self, host):
        find = lambda: [outcome for outcome in host.ask()["outcomes"] if outcome["id"] == self.id]
        return until(find, f"the outcome of {self.id} on {host.name}")[0]

    def lines(self, event, **fields):
        return self.bed.feed.find(event, migration=self.id, **fields)

    def wait(self, event, **fields):
        return self.bed.feed.wait(event, PATIENCE_S, migration=self.id, **fields)

    def reach_quarter(self):
        quarter = lambda line: line["data_pages_arrived"] >= line["data_pages"] / 4
        until(lambda: any(map(quarter, self.lines("progress"))), "a quarter of the pages")

    def resumes(self, healed, after_epoch=0):
        """Promise 4: pages are installed, or the migration ends, soon after that Unix time."""

        def signs():
            events = ("flowing", "progress", "finished", "ended")
            lines = [line for event in events for line in self.lines(event, since=healed)]
            return [line["time"] for line in lines if line["epoch"] > after_epoch]

        assert min(until(signs, f"{self.id} to resume")) - healed <= RESUME_LIMIT_S

    def completes(self):
        """Both sides say so, the source's image is gone, and the guest is right."""
        for host in (self.destination, self.source):
            assert (outcome := self.outcome(host))["result"] == "COMPLETED", outcome
        self.leaves_nothing_on(self.source)
        self.arrive()

    def arrive(self):
        self.vm.host, self.vm.generation = self.destination, self.vm.generation + 1
        self.vm.verify()

    def aborts(self, reason=""):
        """The guest never ran on the destination, and runs on unharmed."""
        for host in (self.source, self.destination):
            assert (outcome := self.outcome(host))["result"] == "ABORTED", outcome
        assert reason in (said := self.outcome(self.source)["reason"]), said
        assert not self.lines("started")
        self.leaves_nothing_on(self.destination)
        self.vm.verify()

    def leaves_nothing_on(self, host):
        assert self.vm.state(host) is None and self.report(host) is None
        assert self.vm.name not in [name for name, _, _ in host.guests()]
        assert self.vm.name not in [guest_in(folder)[0] for folder in host.images()]


class Agents(Testbed):
    """Hosts `a`, `b` and `c`. Migrations wait at the points in `hold` until they are released."""

    made = None  # the one instance in this sandbox

    def __init__(self, hold=(), memory_mib=2**20, link_mbit=4000, start=True, **fleet):
        shape = {"racks": 1, "hosts_per_rack": 3, "host_link_mbit": link_mbit} | fleet
        super().__init__(Fleet(host_memory_mib=memory_mib, **shape), hold)
        Agents.made = self
        self.a, self.b, self.c = [*self.hosts.values(), None][:3]
        self.numbers = itertools.count(1)
        self._lock = threading.Lock()
        self._closed = set(hold)
        self._held = collections.defaultdict(list)
        self.holds.on_hold = self._on_hold
        if start:
            self.start_agents()

    def boot(self, mib=1024, on=None, name=None, pages=None, vcpus=2, huge_pages=True, **workload):
        number = next(self.numbers)
        spec = {"vm": name or f"vm{number}", "pages": pages or mib * PAGES_IN_MIB, "vcpus": vcpus}
        vm = Vm(spec | {"huge_pages": huge_pages}, BUSY | {"seed": number} | workload, on or self.a)
        vm.host.ask({"create": [{"spec": vm.spec, "workload": json.dumps(vm.workload)}]})
        until(lambda: vm.state(vm.host) != "BOOTING", f"{vm.name} to boot")
        assert vm.state(vm.host) == "RUNNING", vm.host.ask()["outcomes"]
        return vm

    def move(self, vm, to=None, mode="POSTCOPY", **spec):
        return Move(self, vm, to or self.b, mode, **spec).begin()

    def reach(self, point, count=1):
        until(lambda: len(self._held[point]) >= count, f"the hold point '{point}'")

    def release(self, *points):
        """Releases these hold points for good, or all of them if none is named."""
        with self._lock:
            for point in points or list(self._closed):
                self._closed.discard(point)
                for hold in self._held[point]:
                    hold.release()

    def hold_again(self, point):
        """For a point that was released. Only later migrations count as reaching it."""
        with self._lock:
            self._closed.add(point)
            self._held[point].clear()

    def let_others_pass(self, point):
        """Migrations already waiting at that point keep waiting until it is released."""
        self._closed.discard(point)

    def heal(self, fault):
        """Ends a fault, waits for any agent that it kept down, and returns when it began to."""
        began = time.time()
        fault.end()
        for host in self.hosts.values():
            until(lambda: not host.process or self._answers(host), f"the agent of {host.name}")
        return began

    def audit(self):
        """After every test: no agent crashed or raced, and the records uphold promises 1 and 5."""
        for host in self.hosts.values():
            host.watch()
            assert not host.died, f"the agent of {host.name} died"
            _, found, report = host.log_path.read_text().partition("Sanitizer")
            assert not found, found + report[:20_000]
        records = guest_record.read_all(GUEST_RECORD_DIR)
        assert not [(record.vm, record.host) for record in records if record.bad_pages]
        lives = collections.defaultdict(list)
        for record in sorted((r for r in records if r.runs), key=lambda r: r.runs[0].start):
            lives[self.guest_of(record)].append(record)
        history = SimpleNamespace(lives=lives, clock_doubt_s=0)
        assert not list(promises.one_host_runs_each_guest(history, None))

    def guest_of(self, record):
        """Which guest a process was a copy of. A test that uses a name twice must say."""
        return record.vm

    def print_logs(self):
        for host in self.hosts.values():
            lines = host.log_path.read_text().splitlines()
            told = [line for line in lines if '"progress"' not in line and '"flowing"' not in line]
            print(f"--- {host.name}", *told[-120:], sep="\n")

    def _on_hold(self, hold):
        with self._lock:
            self._held[hold.point].append(hold)
            if hold.point not in self._closed:
                hold.release()


def midway(mode="POSTCOPY", hold=(), mib=1024, flags=(), **guest):
    """A guest that runs on `b` with many pages missing. It can't finish before `bed.release()`.

    In post-copy, pages are in flight. In hybrid mode, the final dirty sync has not happened yet.
    """
    point = "half" if mode == "POSTCOPY" else "postcopy"
    bed = Agents(hold=sorted({point, *hold}), start=False)
    for host in bed.hosts.values():
        host.flags |= dict(flags)
    bed.start_agents()
    move = bed.move(bed.boot(mib, **guest), mode=mode)
    move.reach_quarter() if mode == "POSTCOPY" else bed.reach(point)
    return bed, move
