"""A run's folder, read back. Guests' records are parsed from docs/reference/guest.md, not by the lab."""

import collections
import json
import math
import struct
from types import SimpleNamespace

# A request that got no answer may take effect later, as when a frozen controller wakes.
DOUBT_S = 20
_DYING_S = 1  # a process is listed for a moment after its SIGKILL


def _lines(path):
    lines = path.read_bytes().splitlines() if path.exists() else []
    return [json.loads(line) for line in lines if line.startswith(b"{") and line.endswith(b"}")]


def _read_process(path):
    """One guest process. `began` is None if it never ran."""
    data = path.read_bytes()
    if len(data) < 192:
        return None
    _, vm, host, generation, _, vcpus, pid, created, *_ = struct.unpack_from("<8s64s64s7Q", data)
    tail = data[192 + 64 * vcpus :]
    slots = list(struct.iter_unpack("<8Q", data[192 : 192 + 64 * vcpus]))
    events = list(struct.iter_unpack("<2I4Q", tail[: len(tail) // 40 * 40]))
    starts = [event for event in events if event[0] == 1]
    began = starts[0][2] / 1e9 if starts else None
    return SimpleNamespace(
        vm=vm.rstrip(b"\0").decode(),
        host=host.rstrip(b"\0").decode(),
        generation=generation,
        pid=pid,
        created=created / 1e9,
        began=began,
        last=max([began or 0] + [slot[2] / 1e9 for slot in slots]),
        first_steps=[event[3] for event in sorted(starts[:vcpus], key=lambda event: event[1])],
        last_steps=[slot[0] for slot in slots],
        bad_pages=sum(slot[7] for slot in slots),
        waits=[(event[2] / 1e9, (event[2] + event[4]) / 1e9) for event in events if event[0] == 3],
    )


def _read_call(line):
    call = SimpleNamespace(**{"expect": None, "walk": None, "last": None, "prompt": False} | line)
    call.got = line["time"]
    call.parts = call.path.partition("?")[0].split("/")[2:]
    call.done = call.status is not None and call.status < 300
    call.refused = call.status is not None and 400 <= call.status < 500
    call.settled = call.got if call.done or call.refused else call.got + DOUBT_S
    return call


def is_only_in_a_backup(vm):
    return vm["state"] == "presumed_lost" and "only a restored backup" in vm.get("reason", "")


class Record:
    def __init__(self, folder):
        def read(kind):
            return [SimpleNamespace(**line) for line in _lines(folder / f"{kind}.jsonl")]

        self.setup = read("setup")[0]
        self.calls = [_read_call(line) for line in _lines(folder / "requests.jsonl")]
        self.commands, self.samples = read("commands"), read("processes")
        self.replays, self.exits, self.amnesia = read("replays"), read("exits"), read("amnesia")
        self.store_freezes = read("store_freezes")
        self.drills, self.waits, self.patch_calls = (
            read("drills"),
            read("waits"),
            read("patch_calls"),
        )
        self.backups, self.store_commands = read("backups"), read("store_commands")
        self.renewals, self.scrapes = read("renewals"), read("scrapes")
        self.rolls, self.budgets = read("rolls"), read("budgets")
        self.faults, ends = read("faults"), {end.id: end for end in read("fault_ends")}
        for fault in self.faults:
            end = ends.get(fault.id)
            fault.healing, fault.healed = (end.time, end.done) if end else (math.inf, math.inf)
        self.runs = collections.defaultdict(list)  # vm -> its processes that ran, in order
        self.processes = list(filter(None, map(_read_process, folder.glob("guests/*.record"))))
        for process in sorted((p for p in self.processes if p.began), key=lambda p: p.began):
            self.runs[process.vm].append(process)
        control = [
            SimpleNamespace(**line | {"controller": path.stem, "time": line["time_ns"] / 1e9})
            for path in folder.glob("logs/c?.log")
            for line in _lines(path)
        ]
        audited = (line for line in control if line.event == "audit")
        self.logged_requests = {(line.controller, vars(line).get("job")) for line in audited}
        self._elected = [x for x in control if vars(x).get("state") == "elected"]
        self.elections = [(x.cell, x.time) for x in self._elected]
        self.patch_starts = [(x.host, x.time) for x in control if x.event == "patch_started"]
        self.moves = collections.defaultdict(list)  # migration -> what both agents logged
        self.boots = {}  # (host, incarnation) -> when its agent first came up in that boot
        logged = [line for h in self.setup.racks for line in _lines(folder / f"logs/{h}.log")]
        for line in sorted(logged, key=lambda line: line["time_ns"]):
            if "migration" in line and "role" in line:
                self.moves[line["migration"]].append(line | {"time": line["time_ns"] / 1e9})
            elif line["event"] == "up":
                self.boots.setdefault((line["host"], line["incarnation"]), line["time_ns"] / 1e9)

    def era(self, call):
        """How often the whole store had been lost before this call; None if it was just then."""
        for count, loss in enumerate(self.amnesia):
            if call.got < loss.began:
                return count
            if call.sent < loss.time:
                return None
        return len(self.amnesia)

    def election_before(self, cell, when):
        """(its time, the controller that won) of the cell's last election before then."""
        won = [(x.time, x.controller) for x in self._elected if x.cell == cell and x.time < when]
        return max(won, default=(0, None))

    def sightings(self, kind):
        """{id: [(call, what it said)]} of vms, hosts, jobs or migrations, by time of answer."""
        seen = collections.defaultdict(list)
        for call in self.calls:
            if call.done and call.parts[0] == kind and call.parts[-1] != "history":
                for item in call.answer.get("items", [call.answer]):
                    if "id" in item:
                        seen[item["id"]].append((call, item))
        return seen

    def writes(self, method, *parts):
        """The calls to this path that did, or may have, taken effect."""
        return [
            call
            for call in self.calls
            if call.method == method and call.parts == list(parts) and not call.refused
        ]

    def last(self, kind):
        """{id: item} in the listing made after everything had healed."""
        calls = [call for call in self.calls if call.last == kind and call.done]
        return {item["id"]: item for call in calls for item in call.answer["items"]}

    def faults_on(self, *hosts):
        """A switch's reboot hits its whole rack, whatever names it."""
        racks = {self.setup.racks[host] for host in hosts}
        return [
            fault
            for fault in self.faults
            for target in fault.targets
            if target in {*hosts, *racks}
            or (fault.do == "switch_reboot" and self.setup.racks.get(target) in racks)
        ]

    def deleted_since_the_backup(self, vm, since, call):
        """Whether a restore, between then and this call, may have undone that guest's deletion."""
        return any(
            since < loss.began < call.got and deletion.sent < loss.time
            for loss in self.amnesia
            if loss.disk == "backup"
            for deletion in self.writes("DELETE", "vms", vm)
        )

    def has_vanished(self, call, item):
        """Whether the guest is rightly presumed lost because only a restored backup names it."""
        return (
            is_only_in_a_backup(item)
            and any(loss.disk == "backup" and loss.began < call.got for loss in self.amnesia)
            and all(run.last < call.got for run in self.runs.get(item["id"], []))
        )

    def wrong_declarations(self):
        """(the call, the processes that were there) for each live host that was declared dead."""
        for call in self.calls:
            if call.parts[-1] == "declare-dead" and not call.refused and call.token == "admin":
                before = next(s for s in reversed(self.samples) if s.time < call.sent)
                if processes := before.hosts[call.parts[1]]:
                    yield call, processes

    def born_on(self, host, began, ended):
        """The processes, as samples list them, that were made there in that time."""
        born = (p for p in self.processes if p.host == host and began < p.created <= ended)
        return [[p.vm, p.generation, p.pid] for p in born]

    def killed_at(self, process):
        """When a fault killed this process, if the last that was seen of it is just before one."""
        seen = [s.began for s in self.samples if self.lists(s, process)] or [process.created]
        gone = min((s.time for s in self.samples if s.began > seen[-1]), default=math.inf)
        for fault in self.faults_on(process.host):
            deadly = fault.do == "power_off" or [process.host, process.vm] in vars(fault).get(
                "killed", []
            )
            existed = process.created <= fault.done
            if deadly and existed and fault.time <= gone and fault.done + _DYING_S >= seen[-1]:
                return fault.time
        return None

    @staticmethod
    def lists(sample, process):
        return [process.vm, process.generation, process.pid] in sample.hosts[process.host]
