"""All that a run recorded, read back and joined up."""

import bisect
import collections
import json
import math

from tests.lab.check import guest_record
from tests.lab.check.evidence import Evidence
from tests.lab.check.landed_fault import LandedFault
from tests.lab.check.namesakes import Namesakes
from tests.lab.errors import LabError
from tests.lab.fleet.events import stamped
from tests.lab.fleet.migrations import Migrations
from tests.lab.linux.tenants import console_files
from tests.lab.plan import Plan


class History:
    def __init__(self, records):
        moments = {line["moment"]: line for line in records.read("moments")}
        if "end" not in moments:
            raise LabError(f"{records.folder} does not hold a whole run")
        self.plan = Plan(json.loads(records.folder.joinpath("scenario.json").read_text()))
        namesakes = Namesakes(records.read("births"))
        for birth in records.read("births"):
            name = namesakes.at(birth["vm"], birth["time"])
            self.plan.guests[name] = self.plan.guests[birth["vm"]].successor(name, birth["seed"])
        for line in records.read("images"):
            self.plan.measure(line["vm"], line["data_bytes"])
        self.read = lambda kind: [namesakes.in_line(line) for line in records.read(kind)]
        self.clients = self.read("clients")
        self.consoles = collections.defaultdict(str)
        for vm, made, path in console_files(records.guests_dir):
            self.consoles[namesakes.at(vm, made)] += path.read_text(errors="replace")
        self.moments = moments
        self.job_start = moments["job_start"]["time"]
        self.end = moments["end"]["time"]
        self.clock_doubt_s = moments["end"].get("clock_doubt_s", 0)  # between two machines
        self.on_many_machines = "clock_doubt_s" in moments["end"]
        # On many machines, that of each host's machine.
        self.addresses = next((line["of_hosts"] for line in records.read("addresses")), {})
        self.job = records.read("job")
        self.halted = any(line["state"] == "halted" for line in self.job)
        ended = moments["job_end"]["job_ended"]
        self.job_end = (self.job[-1] if ended and self.job else moments["job_end"])["time"]

        lines = [
            namesakes.in_line(stamped(line, host))
            for host in self.plan.topology.hosts
            for line in records.read_log(host)
            if "event" in line
        ]
        lines.sort(key=lambda line: line["time"])
        self.migrations = Migrations(lines).all()
        self.migrations_of = _by_vm(self.migrations, lambda migration: migration.vm)
        self.spans = [
            (m.in_flight_from, m.landed, m.pair) for m in self.migrations
        ]  # quick to search
        self._agent_starts = [(l["host"], l["time"]) for l in lines if l["event"] == "up"]

        self.elections = [
            line
            for controller in self.plan.topology.controllers
            for line in records.read_log(controller)
            if line.get("event") == "leader"
        ]

        ends = {line["id"]: line for line in records.read("fault_ends")}
        self.faults = [
            LandedFault(line, ends.get(line["id"]), self.plan.topology)
            for line in self.read("faults")
        ]

        faults = enumerate(self.plan.scenario.faults)
        crowds = {index for index, fault in faults if fault.when.in_flight}
        fired = {line.get("index"): line["time"] for line in records.read("firings")}
        self.bulk_held_until = max((fired.get(index, math.inf) for index in crowds), default=0)

        self.deadly_faults = [f for f in self.faults if f.do in ("power_off", "kill_guest")]

        self.guest_records = guest_record.read_all(records.guests_dir)
        for record in self.guest_records:
            record.vm = namesakes.at(record.vm, record.created)
        self.evidence = Evidence(records.read("kernel_view"), self.guest_records)
        ran = sorted((r for r in self.guest_records if r.runs), key=lambda r: r.runs[0].start)
        self.lives = _by_vm(ran, lambda record: record.vm)  # the processes that ran, in order
        self.copies = _by_vm(self.read("copies"), lambda copy: copy["vm"])  # alive at the end
        self.answers = _by_vm(self.read("answers"), lambda answer: answer["vm"])
        self.reported_lost = {
            vm: min(times)
            for vm, answers in self.answers.items()
            if (times := [answer["time"] for answer in answers if answer["state"] == "lost"])
        }
        self.moved = [
            vm
            for vm in self.plan.guests
            if vm not in self.reported_lost
            and any(migration.has("finished") for migration in self.migrations_of[vm])
        ]

    def agent_up(self, host, after):
        return min((t for h, t in self._agent_starts if h == host and t >= after), default=math.inf)

    def agent_started(self, host, before):
        return max((t for h, t in self._agent_starts if h == host and t <= before), default=0)

    def flight(self, migration):
        """When a migration was in flight. That ends once either image is gone, even with no log
        line."""
        in_flight_from, over = migration.in_flight_from, min(migration.landed, self.end)
        deaths = [
            fault.began
            for fault in self.deadly_faults
            if fault.landed >= in_flight_from and fault.began < over
            if any(fault.destroys(host, migration.vm) for host in migration.pair)
        ]
        return in_flight_from, min(deaths, default=over)

    def running_copy(self, vm):
        """The entry of `copies` for the process that ran last, if it is alive and not stopped."""
        for last in self.lives[vm][-1:]:
            for copy in self.copies[vm]:
                if (copy["host"], copy["pid"]) == (last.host, last.pid) and not last.runs[-1].stop:
                    return copy
        return None

    def verified(self, vm):
        copy = self.running_copy(vm)
        return bool(copy and copy["replay"] and copy["replay"]["ok"])

    def arrival(self, migration):
        """The record of the process that a migration started, if it started one."""
        offered, moves = _offered(migration), self.migrations_of[migration.vm]
        following = bisect.bisect_right(moves, offered, key=_offered)
        next_offered = _offered(moves[following]) if following < len(moves) else math.inf
        for record in self.lives[migration.vm]:
            if record.host == migration.destination and offered <= record.created < next_offered:
                return record
        return None


def _offered(migration):
    return migration.lines[0]["time"]


def _by_vm(things, vm_of):
    grouped = collections.defaultdict(list)
    for thing in things:
        grouped[vm_of(thing)].append(thing)
    return grouped
