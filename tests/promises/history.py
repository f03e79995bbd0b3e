"""A record, sorted for the rules to ask questions of.

A write is *done* if it got a 2xx, *refused* if it got a 4xx or `busy`, and otherwise *unsure*: it may then take effect at any time
until PENDING_S after its client gave up, but not after a later write about its subject (P102).
A rule blames Ferry only if no order of the overlapping requests explains an answer.
"""

import collections
import itertools
import math


PENDING_S = 25  # longer than any one fault, and Ferry's own retries after it
ENDED = ("completed", "failed", "cancelled")
View = collections.namedtuple("View", "asked answered via item")


def done(call):
    return call["status"] is not None and call["status"] < 300


def busy(call):
    return call["status"] == 503 and bool(call["answer"].get("busy"))


def refused(call):
    return call["status"] is not None and (400 <= call["status"] < 500 or busy(call))


def until(call):
    """The latest moment at which it can have taken effect. A try that the CLI gave up on must not act after the one that succeeded."""
    if done(call):
        return call["answered"]
    return min(call["answered"] + PENDING_S, call.get("overtaken", math.inf))


def last_done(calls, before):
    return max(
        (c for c in calls if done(c) and c["answered"] < before),
        key=lambda c: c["asked"],
        default=None,
    )


def between(calls, start, end):
    """Those that may have taken effect in that time."""
    return [c for c in calls if not refused(c) and until(c) > start and c["asked"] < end]


def rivals(calls, write, end):
    """Those that may have taken effect after that acknowledged write, and by `end`."""
    return [
        c
        for c in calls
        if not refused(c) and c.get("gave_up", c["answered"]) > write["asked"] and c["asked"] < end
    ]


def in_order(views, rank):
    """Pairs of views of which the later, asked after the earlier was answered, has the lower rank."""
    answered, best = iter(sorted(views, key=lambda v: v.answered)), None
    waiting = next(answered, None)
    for view in sorted(views, key=lambda v: v.asked):
        while waiting and waiting.answered < view.asked:
            best = waiting if best is None or rank(waiting.item) > rank(best.item) else best
            waiting = next(answered, None)
        if best and rank(view.item) < rank(best.item):
            yield best, view


def after_first(views, fits):
    """The first view that fits, with each view that was asked for after it."""
    first = min((v for v in views if fits(v.item)), key=lambda v: v.answered, default=None)
    return [(first, v) for v in views if first and v.asked > first.answered]


def ran(life):
    return bool(life["runs"])


def there(life, start, end):
    """It surely had a process for all of that time."""
    return life["created"] <= start and life["last_seen"] >= end


def maybe_there(life, start, end):
    return life["created"] - 0.5 <= end and (life["gone"] or math.inf) >= start


class History:
    def __init__(self, record):
        self.entries, self.calls = collections.defaultdict(list), collections.defaultdict(list)
        self.views = {
            noun: collections.defaultdict(list) for noun in ("vm", "host", "job", "migration")
        }
        self.absences = collections.defaultdict(
            list
        )  # noun -> (a whole listing or a 404, the ids that it may tell of)
        self.cases, self.start, self.end = 0, 0, math.inf
        self.whole = self  # or the history of which this is an era
        for entry in record:
            self.entries[entry["is"]].append(entry)
        self.fleet, self.rest = {"extras": []} | self.entries["fleet"][0], self.entries["rest"][0]
        for call in self.entries["call"]:
            self.calls[call["op"]].append(call)
            self.calls[call["op"], call["subject"]].append(call)
            self.read(call)
        self.note_overtaken_calls()
        self.lives, self.lives_on, self.faults = (collections.defaultdict(list) for _ in range(3))
        for life in sorted(self.entries["life"], key=lambda life: life["created"]):
            self.lives[life["vm"]].append(life)
            self.lives_on[life["host"]].append(life)
        for fault in self.entries["fault"]:
            fault.setdefault("landed", fault["began"] + 1), fault.setdefault("ended", math.inf)
            for target in set(fault["targets"]):
                self.faults[fault["kind"], target].append(fault)
        self.patches = sorted(self.entries["patch"], key=lambda run: run["began"])
        for run in self.patches:
            run["ended"] = run["ended"] or math.inf
        self.requests = {call["subject"]: call["value"] for call in self.calls["create"]}
        for call in self.calls["enrol"]:
            name, labels = call["subject"], call["value"]["labels"]
            self.requests[name] = {"id": name, "labels": labels, "domain": "its own"}
        self.name_of = {uid: views[0].item["id"] for uid, views in self.views["vm"].items()}
        self.moves = {
            id: max(views, key=lambda v: v.asked).item
            for id, views in self.views["migration"].items()
        }
        self.submissions, self.jobs = collections.defaultdict(list), collections.defaultdict(
            list
        )  # each by its marker
        for call in self.calls["submit"]:
            self.submissions[call["value"]["bandwidth_mbit"]].append(call)
        for id, views in self.views["job"].items():
            self.jobs[self.first_request(id).get("bandwidth_mbit")].append(id)

    def note_overtaken_calls(self):
        for ops in (("cordon", "uncordon"), ("pause", "resume", "change"), ("label",)):
            for call in (c for op in ops for c in self.calls[op] if not done(c)):
                call["overtaken"] = min(
                    (
                        later["answered"]
                        for op in ops
                        for later in self.calls[op, call["subject"]]
                        if done(later) and later["asked"] > call["answered"]
                    ),
                    default=math.inf,
                )

    def eras(self):
        """The history of each store. What an earlier store was told binds this one to nothing, but may still have its effect."""
        losses = self.entries["loss"]
        if not losses:
            yield self
            return
        for start, end in zip(
            [0] + [loss["ended"] for loss in losses],
            [loss["began"] for loss in losses] + [math.inf],
        ):
            calls = []
            for call in self.entries["call"]:
                if start <= call["asked"] and call["answered"] < end:
                    calls.append(call)
                elif call["asked"] < end and call["op"].split()[0] not in ("list", "show"):
                    calls.append(
                        call
                        | {"status": None, "exit": 3, "answered": math.inf, "answer": {"text": ""}}
                        | {"gave_up": call["answered"]}
                    )
            era = History(
                [
                    e
                    for kind, entries in self.entries.items()
                    if kind not in ("call", "loss")
                    for e in entries
                ]
                + calls
            )
            era.start, era.end, era.whole = start, end, self
            yield era

    def read(self, call):
        """Every answer that describes something is a view of it, whatever was asked."""
        noun, answer = call["path"].split("?")[0].split("/")[0].rstrip("s"), call["answer"]
        if noun not in self.views or call["via"] == "cli" or call["op"] == "dry run":
            return
        if done(call):
            items = answer.get("items", [answer] if "state" in answer else [])
            for item in items:
                self.views[noun][item.get("uid", item["id"])].append(
                    View(call["asked"], call["answered"], call["via"], item)
                )
            if call.get("whole"):
                self.absences[noun].append((call, {item.get("uid", item["id"]) for item in items}))
        elif call["status"] == 404 and call["op"] == f"show {noun}":
            self.absences[noun].append((call, None))

    def missing(self, noun, id, name=None):
        """The reads which say that there is no such thing."""
        return [
            c
            for c, ids in self.absences[noun]
            if (c["subject"] in (id, name) if ids is None else id not in ids)
        ]

    def counted(self):
        """Notes that a rule has had a case to judge."""
        self.whole.cases += 1
        return True

    def at(self, time):
        return f"{time - self.fleet['began']:.2f} s"

    def told(self, view):
        return f"at {self.at(view.asked)} by {view.via}"

    def first_request(self, job):
        item = self.views["job"][job][0].item
        return item.get("first_request", item["request"])

    def submitted(self, job):
        return min(
            (c["asked"] for c in self.submissions[self.first_request(job).get("bandwidth_mbit")]),
            default=0,
        )

    def end_of(self, job):
        return min(
            (v for v in self.views["job"][job] if v.item["state"] in ENDED),
            key=lambda v: v.answered,
            default=None,
        )

    def covered(self, request):
        return [
            name
            for name, place in self.fleet["hosts"].items()
            if {name, place["rack"], "all"} & set(request.get("hosts", []))
        ]

    def moves_of(self, job):
        return [move for move in self.moves.values() if move.get("job") == job]

    def reopenings(self, host):
        return self.calls["uncordon", host] + self.calls["patched", host]

    def reboots(self, host, start, end):
        return [
            f for f in self.faults["power_off", host] if f["ended"] > start and f["began"] < end
        ]

    def all_records_lost(self, host, start, end):
        """Whether both the whole store and the host's own disk were lost in that time."""
        faults = self.faults["power_off", host] + self.faults["crash", host]
        disks = [fault for fault in faults if fault.get("disk", "kept") != "kept"]
        hit = lambda events: any(one["ended"] > start and one["began"] < end for one in events)
        return hit(disks) and hit(self.entries["loss"])

    def control_troubled(self, start, end):
        """Whether a fault on a controller or the store may have changed a leader in that time."""
        return any(
            f["targets"]
            and f["targets"][0][0] == "c"
            and f["began"] < end
            and f["ended"] + 5 > start
            for f in self.entries["fault"]
        )

    def term_rose(self, host, start, end):
        """Whether its cell's term was higher just after that time than just before it.

        That needs no fault, since a controller that has returned is later handed a cell.
        """
        terms = [
            (call, cell["term"])
            for call in filter(done, self.calls["show status"])
            for cell in call["answer"]["cells"]
            if cell["id"] == self.fleet["hosts"][host]["cell"] and "term" in cell
        ]
        before = max((term for call, term in terms if call["answered"] < start), default=math.inf)
        return before < min((term for call, term in terms if call["asked"] > end), default=0)

    def deletion_asked(self, name, by=math.inf):
        return bool(between(self.calls["delete", name], 0, by))

    def declarations(self, name, by):
        """Those that may have called a host dead while the guest had a part on it, or was on its way there."""
        for life in self.lives[name]:
            yield from between(
                self.calls["declare-dead", life["host"]],
                life["created"] - 15,
                min(by, (life["gone"] or math.inf) + 15),
            )

    def called_dead(self, name, by=math.inf):
        return any(self.declarations(name, by))

    def was_off_throughout(self, call):
        """Whether the host that the call is about surely had no power when it took effect."""
        return any(
            cut["landed"] < call["asked"] and until(call) < cut["ended"] - 0.5
            for cut in self.faults["power_off", call["subject"]]
        )

    def booted_twice(self, name):
        return sum(not life["incoming"] for life in self.lives[name]) > 1

    def line(self, name):
        """The processes that ran it, in order."""
        return (
            []
            if self.booted_twice(name)
            else sorted(filter(ran, self.lives[name]), key=lambda life: life["runs"][0][0])
        )

    def harm(self, name, by=math.inf):
        """Whether something that the guest needed may have been killed by then."""
        line = self.line(name)
        for life in self.lives[name]:
            for fault in (fault for fault in self.deaths(life) if fault["began"] <= by):
                if life["incoming"] and not ran(life):
                    source = [one for one in line if one["generation"] == life["generation"] - 1]
                    if not any(
                        one["runs"][-1][1] is None or one["runs"][-1][0] > fault["landed"]
                        for one in source
                    ):
                        return True  # its source had stopped for good
                    continue
                if not (heir := self.heir(life, fault["began"])):
                    return True
                # Its image outlives both its process and its agent (P92), but not its host.
                if any(
                    0 <= cut["began"] - fault["began"] < 60
                    and cut["began"] <= by
                    and not self.had_every_page(heir, cut["began"])
                    for cut in self.faults["power_off", life["host"]]
                ):
                    return True
        return False

    def heir(self, life, by):
        """The process that had taken the guest over by then, if any."""
        later = [one for one in self.line(life["vm"]) if one["generation"] > life["generation"]]
        return later[0] if later and later[0]["runs"][0][0] < by else None

    def had_every_page(self, life, by):
        """It arrived whole (P155), or its move had been called completed."""
        move = self.move_that_made(life)
        return any(
            view.item.get("whole") or (view.item["state"] == "completed" and view.answered < by)
            for view in (self.views["migration"][move["id"]] if move else [])
        )

    def outlived(self, name, kind):
        """Whether its old process was killed, with a fault of that kind on that agent then or soon after."""
        return any(
            fault["ended"] > kill["began"] and fault["began"] < kill["began"] + 60
            for life in self.lives[name]
            for kill in self.deaths(life)
            if kill["kind"] != "power_off" and self.heir(life, kill["began"])
            for fault in self.faults[kind, life["host"]]
        )

    def work_given(self, host):
        """(when it was decided at the earliest, at the latest, what) for each guest that came to run there."""
        for move in self.moves.values():
            if move["destination"] == host and move["state"] == "completed":
                yield move["started_at"], move["started_at"], f"{move['vm']} was moved there"
        for life in self.lives_on[host]:
            if not life["incoming"] and (calls := self.calls["create", life["vm"]]):
                yield min(call["asked"] for call in calls), life[
                    "created"
                ], f"{life['vm']} was created there"

    def rolls(self):
        """(job, its request, the runs of the patch command that it began). One client rolls, one roll after another."""
        jobs = sorted(
            (job for job, views in self.views["job"].items() if views[0].item["kind"] == "rolling"),
            key=self.submitted,
        )
        # A backup may bring back a roll that had ended, and not the roll that patched its hosts next.
        of_forgotten_rolls = [
            run
            for job, _, runs in (self.whole.rolls() if self.start else [])
            for run in runs
            if job not in jobs and run["began"] < self.start
        ]
        for job in jobs:
            end = self.end_of(job)
            span = (
                self.views["job"][job][-1].item["created_at"],
                end.item["ended_at"] + 0.5 if end else self.end,
            )
            hosts = self.covered(request := self.first_request(job))
            others = [
                o
                for o in jobs
                if o != job
                and self.submitted(o) < span[1]
                and (not (e := self.end_of(o)) or e.item["ended_at"] + 0.5 > span[0])
            ]
            if not any(
                set(hosts) & set(self.covered(self.first_request(other))) for other in others
            ):
                yield job, request, [
                    run
                    for run in self.patches
                    if span[0] < run["began"] < span[1]
                    and run["host"] in hosts
                    and run not in of_forgotten_rolls
                ]

    def may_be_old(self, machine, start, end):
        """Whether it may have run the previous release in that time."""
        choices = [one for one in self.entries["release"] if one["machine"] == machine]
        ends = [one["time"] + PENDING_S for one in choices[1:]] + [math.inf]
        return any(
            one["is_old"] and one["time"] < end and over > start for one, over in zip(choices, ends)
        )

    def partings(self, a, b):
        """The cuts of just that pair of hosts, on all their networks."""
        return [
            cut
            for cut in self.faults["cut", a]
            if {a, b} in map(set, cut["pairs"])
            and (cut.get("network") == "both" or not self.fleet["fallback_mbit"])
        ]

    def is_only_fault(self, fault, start, end):
        return not any(
            other is not fault and other["began"] < end and other["ended"] > start
            for other in self.entries["fault"]
        )

    def handovers(self):
        """(the process that stopped, the one that ran the guest next)"""
        return [pair for name in list(self.lives) for pair in itertools.pairwise(self.line(name))]

    def deaths(self, life):
        """The faults that may have killed that process."""
        host = life["host"]
        kills = self.faults["kill_guest", host] + self.faults["firmware_kills", host]
        faults = self.faults["power_off", host] + [f for f in kills if f["pid"] == life["pid"]]
        return [fault for fault in faults if maybe_there(life, fault["began"], fault["landed"])]

    def move_that_made(self, life):
        moves = [
            move
            for move in self.moves.values()
            if (move["vm"], move["destination"]) == (life["vm"], life["host"])
            and move["started_at"] < life["created"] < move.get("ended_at", math.inf)
        ]
        return max(moves, key=lambda move: move["started_at"], default=None)

    def policy_of(self, name):
        labels = self.whole.requests.get(name, {}).get("labels", [])
        return next((one for one in self.fleet["policies"] if one["selector"] in labels), {})

    def all_events(self):
        """Those of the last store."""
        return max(self.rest["events"].values(), key=len)

    def summary(self):
        calls, count = self.entries["call"], lambda things: sum(1 for _ in things)
        writes = [c for c in calls if c["op"].split()[0] not in ("list", "show")]
        return (
            f"seed {self.fleet['seed']}, {self.fleet['mode']}, {self.at(self.rest['began'])}: {len(calls)} requests, of which {count(filter(done, writes))} writes were"
            f" acknowledged and {count(c for c in writes if not done(c) and not refused(c))} unsure; {len(self.views['job'])} jobs;"
            f" {count(life for life in self.entries['life'] if life['incoming'] and ran(life))} handovers;"
            f" {count(move for move in self.moves.values() if move.get('whole'))} whole;"
            f" {count(views for views in self.views['migration'].values() if any('forwarder' in v.item for v in views))} forwarded; {len(self.patches)} patches;"
            f" {count(f for f in self.entries['fault'] if f.get('why') == 'safe')} safe reboots;"
            f" {count(f for f in self.entries['fault'] if f.get('why') in (None, 'fault'))} faults;"
            f" {len(self.entries['loss'])} lost stores; {len(self.entries['late'])} late requests;"
            f" {count(life for life in self.entries['life'] if life['incoming'] and ran(life) and life['vm'].startswith('linux'))} handovers of real VMs"
        )


def every_view(h, noun):
    return ((id, view) for id, views in h.views[noun].items() for view in views)


def at_rest(h):
    """(name, whether it makes steps, how it is shown) for each guest that ever ran."""
    listing = [
        call
        for call in h.calls["list vms"]
        if call.get("whole") and call["asked"] > h.rest["began"]
    ]
    for name, lives in list(h.lives.items()):
        if any(map(ran, lives)) and listing:
            steps = any(
                p["vm"] == name and p["steps"] and p["replay"]["ok"] for p in h.rest["processes"]
            )
            yield name, steps, [vm for vm in listing[-1]["answer"]["items"] if vm["id"] == name]


def standing(h, op, undone_by, subject, start, end):
    """The last write of that kind that was acknowledged by `start`, unless another may have undone it by `end`."""
    call = last_done(h.calls[op, subject], start) if end < h.end else None
    others = [c for other in undone_by for c in h.calls[other, subject]]
    return call if call and not rivals(others, call, end) else None


def outlasts_a_lost_store(h, write, hosts, end):
    """Whether the store was lost after that write, which those hosts must remember (P127).

    Only the store has it if its answer says so, until a calm has let its host hear of it.
    """
    start = write["answered"]
    losses = [loss["began"] for loss in h.entries["loss"] if start < loss["began"] < end]
    if not losses or any(h.all_records_lost(host, write["asked"], end) for host in hosts):
        return False
    is_saved = write["via"] != "cli" and not write["answer"].get("only_in_store")
    if is_saved:
        return True
    return any(start < calm["began"] and calm["ended"] < losses[0] for calm in h.entries["calm"])


def held_by_jobs(h):
    """For each host, the times in which a job may have held it, and that job's marker."""
    spans = collections.defaultdict(list)
    for marker, calls in h.submissions.items():
        ends = [
            (end := h.end_of(job)) and end.answered or math.inf for job in h.jobs.get(marker, [])
        ]
        if (
            ends
            or not all(map(refused, calls))
            or len({h.fleet["hosts"][host]["cell"] for host in h.covered(calls[0]["value"])}) > 1
        ):
            for host in h.covered(calls[0]["value"]):
                spans[host].append(
                    (
                        calls[0]["asked"],
                        max(ends + [until(call) for call in calls if not done(call)] or [math.inf]),
                        marker,
                    )
                )
    return spans


def is_closed(host):
    """It is out of service, and not because it failed or was barred."""
    return host["state"] in ("cordoned", "safe_to_reboot") and not any(
        word in host.get("reason", "") for word in ("died", "failed")
    )


def level_of(h, host, time):
    levels = [
        f["level"]
        for f in h.faults["power_off", host] + h.faults["live_patch", host]
        if f.get("level") and f["began"] < time
    ]
    return ["unpatched"] + levels


def completed(h, kind):
    for job in list(h.views["job"]):
        if (end := h.end_of(job)) and end.item["state"] == "completed" and end.item["kind"] == kind:
            yield job, h.first_request(job), end.item
