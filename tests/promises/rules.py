"""Judges the record of history_recorder.py. Each rule is named for a row of README.md, and yields (what, example).

A write is *done* if it got a 2xx, *refused* if it got a 4xx, and otherwise *unsure*: it may then take effect at any time
until PENDING_S after its client gave up. A rule blames Ferry only if no order of the overlapping requests explains an answer.
"""

import collections
import itertools
import math

PENDING_S = 25  # longer than any one fault, and Ferry's own retries after it
JOBS_KEPT = 150  # an ended job may be forgotten once this many newer ones have been submitted
# P21: these hold through the loss of the whole store. The others are judged for each store apart.
BEYOND_THE_STORE = {
    1,
    2,
    3,
    5,
    6,
    7,
    10,
    11,
    13,
    16,
    17,
    21,
    24,
    26,
    29,
    30,
    31,
    32,
    33,
    43,
    44,
    49,
    50,
    51,
    52,
    65,
    66,
    67,
    68,
    75,
    79,
    83,
    90,
    115,
    125,
}
ENDED = ("completed", "failed", "cancelled")
View = collections.namedtuple("View", "asked answered via item")
RULES = []


def rule(number):
    return lambda function: RULES.append((number, function)) or function


def done(call):
    return call["status"] is not None and call["status"] < 300


def refused(call):
    return call["status"] is not None and 400 <= call["status"] < 500


def until(call):
    """The latest moment at which it can have taken effect. A try that the CLI gave up on must not act after the one that succeeded."""
    return call["answered"] + PENDING_S * (not done(call))


def last_done(calls, before):
    return max(
        (c for c in calls if done(c) and c["answered"] < before),
        key=lambda c: c["asked"],
        default=None,
    )


def between(calls, start, end):
    """Those that may have taken effect in that time."""
    return [c for c in calls if not refused(c) and until(c) > start and c["asked"] < end]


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
        self.checked, self.start, self.end = collections.Counter(), 0, math.inf
        self.whole = self  # or the history of which this is an era
        for entry in record:
            self.entries[entry["is"]].append(entry)
        self.fleet, self.rest = {"extras": []} | self.entries["fleet"][0], self.entries["rest"][0]
        for call in self.entries["call"]:
            self.calls[call["op"]].append(call)
            self.calls[call["op"], call["subject"]].append(call)
            self.read(call)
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
            era.checked, era.start, era.end, era.whole = self.checked, start, end, self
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

    def counted(self, number):
        """Notes that a rule has had a case to judge."""
        self.checked[number] += 1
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

    def deletion_asked(self, name, by=math.inf):
        return bool(between(self.calls["delete", name], 0, by))

    def called_dead(self, name, by=math.inf):
        """Whether a host may have been declared dead while the guest had a part on it, or was on its way there."""
        for life in self.lives[name]:
            if between(
                self.calls["declare-dead", life["host"]],
                life["created"] - 15,
                min(by, (life["gone"] or math.inf) + 15),
            ):
                return True
        return False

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
        """Why the guest may be dead by then: `killed`; `upgrade`, which is no excuse; or None."""
        found, line = None, self.line(name)
        for life in self.lives[name]:
            host = life["host"]
            kills = [
                f
                for kind in ("kill_guest", "firmware_kills")
                for f in self.faults[kind, host]
                if f["pid"] == life["pid"]
            ]
            for fault in self.faults["power_off", host] + kills:
                if fault["began"] > by or not maybe_there(life, fault["began"], fault["landed"]):
                    continue
                if life["incoming"] and not ran(life):
                    source = [one for one in line if one["generation"] == life["generation"] - 1]
                    if not any(
                        one["runs"][-1][1] is None or one["runs"][-1][0] > fault["landed"]
                        for one in source
                    ):
                        return "killed"  # its source had stopped for good
                    continue
                handed_over = any(
                    one["generation"] > life["generation"] and one["runs"][0][0] < fault["began"]
                    for one in line
                )
                if fault["kind"] == "power_off" or not handed_over:
                    return "killed"
                # The agent now holds the only copy of the unsent pages.
                later = lambda kind: any(
                    0 < f["began"] - fault["began"] < 60 and f["began"] < by
                    for f in self.faults[kind, host]
                )
                down = any(
                    f["began"] < fault["landed"] and f["ended"] + 1 > fault["began"]
                    for k in ("crash", "restart")
                    for f in self.faults[k, host]
                )
                if later("crash") or later("power_off") or down:
                    return "killed"
                found = "upgrade" if later("restart") else found
        return found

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

    def summary(self):
        calls, count = self.entries["call"], lambda things: sum(1 for _ in things)
        writes = [c for c in calls if c["op"].split()[0] not in ("list", "show")]
        return (
            f"seed {self.fleet['seed']}, {self.fleet['mode']}, {self.at(self.rest['began'])}: {len(calls)} requests, of which {count(filter(done, writes))} writes were"
            f" acknowledged and {count(c for c in writes if not done(c) and not refused(c))} unsure; {len(self.views['job'])} jobs;"
            f" {count(life for life in self.entries['life'] if life['incoming'] and ran(life))} handovers; {len(self.patches)} patches;"
            f" {count(f for f in self.entries['fault'] if f.get('why') == 'safe')} safe reboots;"
            f" {count(f for f in self.entries['fault'] if f.get('why') in (None, 'fault'))} faults;"
            f" {len(self.entries['loss'])} lost stores; {len(self.entries['late'])} late requests;"
            f" {count(life for life in self.entries['life'] if life['incoming'] and ran(life) and life['vm'].startswith('linux'))} handovers of real VMs"
        )


def report(history, every=False):
    lines, eras = [], list(history.eras())
    for number, function in sorted(RULES, key=lambda pair: pair[0]):
        found = collections.defaultdict(list)
        for era in [history] if number in BEYOND_THE_STORE else eras:
            for what, example in function(era):
                found[what].append(example)
        for what, examples in found.items():
            subjects = list(
                {example.split()[0]: example for example in reversed(examples)}.values()
            )[::-1]
            shown = subjects if every else subjects[:1]
            lines += [
                f"P{number} broken: {what} ({len(subjects)} of them): {example}"
                for example in shown
            ]
    return lines


def each(h, number, things):
    """Counts the cases that a rule has judged."""
    for thing in things:
        h.checked[number] += 1
        yield thing


def every_view(h, noun):
    return ((id, view) for id, views in h.views[noun].items() for view in views)


# Guests and their memory


@rule(1)
def one_host_runs_each_guest(h):
    for name in list(h.lives):
        for a, b in each(h, 1, itertools.pairwise(h.line(name))):
            if (
                a["last_access"] > b["runs"][0][0]
                or a["last_steps"] != b["first_steps"]
                or b["generation"] != a["generation"] + 1
            ):
                yield "a process did not begin where the one before had stopped", f"{name} on {a['host']} and {b['host']} at {h.at(b['runs'][0][0])}"


@rule(2)
def a_source_never_resumes(h):
    for name in list(h.lives):
        for a, b in each(h, 2, itertools.pairwise(h.line(name))):
            if a["runs"][-1][0] > b["runs"][0][0] or a["runs"][-1][1] is None:
                yield "a source ran on after the handover", f"{name} on {a['host']} at {h.at(a['runs'][-1][0])}"


@rule(3)
def memory_is_right(h):
    for life in h.entries["life"]:
        if life["bad_pages"]:
            yield "a guest read a bad page", f"{life['vm']} on {life['host']}"
    for process in each(h, 3, (p for p in h.rest["processes"] if p["steps"])):
        if not process["replay"]["ok"] and not h.harm(process["vm"]):
            yield "a guest differs from its replay", f"{process['vm']} on {process['host']}: {process['replay']}"


@rule(5)
def guests_run_after_a_heal(h):
    for calm in h.entries["calm"]:
        end = calm["began"] + 10
        for name in each(h, 5, calm["guests"]):
            hung = any(
                f["kind"] == "firmware_hangs"
                and f["vm"] == name
                and f["began"] < end
                and f["ended"] > calm["began"]
                for f in h.entries["fault"]
            )
            if name in calm["idle"] and not (
                hung or h.harm(name, end) or h.deletion_asked(name, end)
            ):
                yield "a guest made no step in 10 s with no fault" + " (a host of it was declared dead)" * h.called_dead(
                    name, end
                ), f"{name} from {h.at(calm['began'])}"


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


@rule(6)
def a_loss_is_reported(h):
    for name, steps, shown in each(h, 6, (guest for guest in at_rest(h) if h.harm(guest[0]))):
        if not steps and any(vm["state"] not in ("lost", "failed") for vm in shown):
            yield "a dead guest is not shown as lost", f"{name} is {shown[0]['state']} at the end"


@rule(7)
def a_loss_is_exact(h):
    for call in each(
        h,
        7,
        (c for c in h.calls["show migration"] if done(c) and c["answer"].get("missing_ranges")),
    ):
        move = call["answer"]
        if len(move["missing_ranges"]) < 2048 and sum(move["missing_ranges"][1::2]) != move.get(
            "pages_missing"
        ):
            yield "the missing ranges don't add up to the missing pages", move["id"]


def died_unharmed(h, harm):
    for name, steps, shown in each(h, 10 + bool(harm), at_rest(h)):
        lost = [
            v
            for uid, views in h.views["vm"].items()
            if h.name_of[uid] == name
            for v in views
            if v.item["state"] == "lost"
        ]
        lost = [
            view
            for view in lost
            if all(life["last_access"] < view.answered for life in h.lives[name])
        ]  # not one that was retracted
        # A guest that was deleted once it was shown as lost is judged by that moment.
        if (
            not steps
            and (not h.deletion_asked(name) or (lost and not h.called_dead(name)))
            and not h.booted_twice(name)
        ):
            by = min((v.answered for v in lost), default=math.inf)
            if h.harm(name, by) == harm and not h.deletion_asked(name, by):
                yield f"{name} last ran on {h.line(name)[-1]['host']} at {h.at(h.line(name)[-1]['last_access'])}, and is {shown and shown[0]['state'] or 'deleted'}"


@rule(10)
def only_a_kill_costs_a_guest(h):
    for example in died_unharmed(h, None):
        yield "a guest is dead though nothing that it needed was killed", example


@rule(11)
def an_agents_restart_is_safe(h):
    for example in died_unharmed(h, "upgrade"):
        yield "a planned restart of an agent lost a guest", example


# Nodes that fail


@rule(13)
def answers_are_well_formed(h):
    for call in each(h, 13, (c for c in h.entries["call"] if c["via"] != "cli" and c["status"])):
        if (
            call["status"] not in (200, 201, 202, 400, 401, 403, 404, 405, 409, 413, 422, 503)
            or "malformed" in call["answer"]
        ):
            yield "an answer is malformed", f"{call['path']} gave {call['status']} at {h.at(call['asked'])}"


@rule(14)
def a_controller_catches_up_before_it_answers(h):
    reads = [c for c in h.calls["list newest events"] if done(c)]
    views = [
        View(
            c["asked"],
            c["answered"] + 3,
            c["via"],
            (c["answer"]["items"] or [{"id": ""}])[-1]["id"],
        )
        for c in each(h, 14, reads)
    ]
    for _, view in in_order(views, lambda id: id):
        if not view.item:
            yield "a controller that had just started said that there are no events", f"{view.via} at {h.at(view.asked)}"


@rule(16)
def no_program_dies(h):
    h.checked[16] += 1
    for machine in h.rest["died"]:
        yield "a program exited by itself", f"{machine} had one"
    for call in h.entries["call"]:
        if call["via"] == "cli" and call["exit"] not in range(6):
            yield "the CLI crashed", f"{call['path']} ended with {call['exit']}"


@rule(17)
def service_returns(h):
    for calm in each(h, 17, h.entries["calm"]):
        for key, limit_s, what in (("api_s", 30, "the API"), ("store_s", 60, "the store")):
            if calm[key] is None or calm[key] > limit_s:
                yield f"{what} was not whole after {limit_s} s with no fault", f"{h.at(calm['began'])} was the calm's start"


@rule(18)
def answers_never_go_back(h):
    for uid, views in h.views["vm"].items():
        for old, new in in_order(list(each(h, 18, views)), lambda vm: vm.get("generation", 0)):
            if not h.deletion_asked(h.name_of[uid], new.answered):  # P27 and P28 judge those
                yield "a guest's generation went back", f"{h.name_of[uid]} {h.told(old)}, then {h.told(new)}"
    for job, views in h.views["job"].items():
        for old, new in in_order(
            list(
                each(
                    h, 18, (v for v in views if "some of its cells" not in v.item.get("reason", ""))
                )
            ),
            lambda j: j["vms"].get("moved", 0),
        ):
            yield "a job's count of moved guests went back", f"{job} {h.told(old)}, then {h.told(new)}"
    for host, views in h.views["host"].items():
        boots = list(
            dict.fromkeys(
                v.item.get("incarnation") for v in sorted(views, key=lambda v: v.answered)
            )
        )
        for old, new in in_order(
            list(each(h, 18, views)), lambda item: boots.index(item.get("incarnation"))
        ):
            if (
                min(
                    v.answered
                    for v in views
                    if v.item.get("incarnation") == new.item.get("incarnation")
                )
                < old.asked
            ):
                yield "a host's earlier boot was shown again", f"{host} {h.told(old)}, then {h.told(new)}"


@rule(19)
def terms_rise(h):
    cells, leaders = collections.defaultdict(list), collections.defaultdict(set)
    for call in filter(done, h.calls["show status"]):
        for cell in each(h, 19, (cell for cell in call["answer"]["cells"] if "term" in cell)):
            cells[cell["id"]].append(View(call["asked"], call["answered"], call["via"], cell))
            # The leader's name is filled in by the controller that was asked, once the answer has come.
            if "leader" in cell and call["answered"] - call["asked"] < 0.1:
                leaders[cell["id"], cell["term"]].add(cell["leader"])
    for cell, views in cells.items():
        for old, new in in_order(views, lambda item: item["term"]):
            yield "a term went back", f"{cell} {h.told(old)}, then {h.told(new)}"
    for (cell, term), names in leaders.items():
        if len(names) > 1:
            yield "a term had two leaders", f"{cell} in term {term}: {sorted(names)}"


# The API and the command line


@rule(21)
def a_restored_job_starts_nothing(h):
    for loss in (loss for loss in h.entries["loss"] if loss["restored"]):
        for job, view in every_view(h, "job"):
            if (
                view.item["created_at"] < loss["began"]
                and view.asked > loss["ended"]
                and h.counted(21)
            ):
                if view.item["state"] == "running" and not between(
                    h.calls["resume", job], loss["began"], view.answered
                ):
                    yield "a job came back from a backup as running", f"{job} {h.told(view)}"


@rule(22)
def a_refusal_changes_nothing(h):
    reasons = {view.item.get("reason") for _, view in every_view(h, "host")}
    speeds = {view.item["request"].get("bandwidth_mbit") for _, view in every_view(h, "job")}
    for op, key, seen in (("cordon", "reason", reasons), ("change", "bandwidth_mbit", speeds)):
        tries = collections.defaultdict(list)
        for call in h.calls[op]:
            tries[call["value"][key]].append(call)
        for value, calls in each(
            h, 22, (pair for pair in tries.items() if all(map(refused, pair[1])))
        ):
            if value in seen:
                yield f"a refused {op} took effect", f"{calls[0]['subject']} at {h.at(calls[0]['asked'])}"
    for marker, calls in each(
        h, 22, (pair for pair in h.submissions.items() if all(map(refused, pair[1])))
    ):
        for job in h.jobs.get(marker, []):
            last = h.views["job"][job][-1].item
            if len(last.get("cells", [])) < 2 or h.moves_of(job) and last["state"] == "completed":
                yield "a refused job was started", f"{job} at {h.at(calls[0]['asked'])}: {calls[0]['answer']}"
    for name in each(
        h, 22, (name for name in h.requests if all(map(refused, h.calls["create", name])))
    ):
        asked_again = [c for c in h.whole.calls["create", name] if not refused(c)]
        if h.lives[name] and not any(c["asked"] < h.lives[name][0]["created"] for c in asked_again):
            yield "a refused guest was created", f"{name} at {h.at(h.lives[name][0]['created'])}"
    for uid, view in every_view(h, "vm"):
        if (
            view.item["state"] == "deleting"
            and not h.deletion_asked(name := h.name_of[uid], view.answered)
            and len(h.calls["create", name]) < 2
        ):
            yield "a guest is being deleted though no deletion was accepted", f"{name} {h.told(view)}"
    for job, view in every_view(h, "job"):
        if (
            view.item["state"] in ("cancelling", "cancelled")
            and len(view.item.get("cells", [])) < 2
        ):
            # The move may have been listed only while an earlier store lasted.
            moves = h.whole.moves_of(job)
            aborts = [call for move in moves for call in h.whole.calls["abort", move["id"]]]
            if not between(h.calls["cancel", job] + aborts, 0, view.answered):
                yield "a job was cancelled though no cancel was accepted", f"{job} {h.told(view)}"


@rule(23)
def a_key_gives_one_job(h):
    for marker, jobs in each(h, 23, list(h.jobs.items())):
        births = {
            c["answer"]["created_at"]
            for c in h.submissions[marker]
            if done(c) and c["via"] != "cli"
        }
        if len(jobs) > 1 or len(births) > 1:
            yield "one request made two jobs", f"{jobs} for request {marker}"
    by_key = collections.defaultdict(list)
    for call in h.calls["submit"]:
        by_key[call["key"]].append(call)
    for key, calls in by_key.items():
        for call in each(h, 23, (c for c in calls if key and last_done(calls, c["asked"]))):
            same = call["value"] == last_done(calls, call["asked"])["value"]
            if call["status"] not in (None, 503, 201 if same else 409):
                yield "a repeated key got the wrong answer", f"{key} with {'the same' if same else 'another'} body got {call['status']} {call['answer']}"


@rule(24)
def a_name_has_one_guest(h):
    for name in each(h, 24, (name for name in h.requests if len(h.calls["create", name]) > 1)):
        boots = [life for life in h.lives[name] if not life["incoming"]]
        for second in boots[1:]:
            if not h.called_dead(name) and any(
                ran(life) and life["created"] < second["created"] < life["last_access"]
                for life in h.lives[name]
            ):
                yield "a repeated creation made a second guest", f"{name} at {h.at(second['created'])}"


@rule(24)
def a_late_creation_makes_no_guest(h):
    for name, lives in list(h.lives.items()):
        deletion = min(
            (c["answered"] for c in h.calls["delete", name] if done(c)), default=math.inf
        )
        for life in each(h, 24, (life for life in lives if not life["incoming"])):
            if (
                life["created"] > deletion + 1
                and life is not lives[0]
                and not between(h.calls["create", name], deletion, life["created"])
            ):
                yield "a deleted guest was created again, though nobody asked", f"{name} at {h.at(life['created'])}"


@rule(25)
def a_created_guest_is_found(h):
    for uid, views in h.views["vm"].items():
        name, first = h.name_of[uid], min(view.answered for view in views)
        replaced = list(h.name_of.values()).count(name) > 1
        for call in h.missing("vm", uid, name):
            if (
                call["asked"] > first
                and not replaced
                and not h.deletion_asked(name, call["answered"])
            ):
                yield "a guest that nobody deleted is missing", f"{name} at {h.at(call['asked'])} by {call['via']}"
        for view in each(h, 25, views):
            steps = not replaced and any(
                life["last_access"] > view.answered for life in h.lives[name]
            )
            if view.item["state"] == "failed" and steps and not h.called_dead(name):
                yield "a guest that is shown as failed runs", f"{name} {h.told(view)}"


@rule(26)
def a_guest_keeps_its_facts(h):
    for uid, view in each(h, 26, every_view(h, "vm")):
        request = h.requests.get(h.name_of[uid], {})
        if "domain" in request:
            request = request | {"memory_mib": 256, "vcpus": 1}
        item = dict(view.item)
        if between(h.calls["label", uid], 0, view.answered):  # P95 judges that label
            item["labels"] = [one for one in item.get("labels", []) if not one.startswith("mark=")]
        if any(
            item.get(key) != request.get(key)
            for key in ("id", "memory_mib", "vcpus", "labels", "anti_affinity", "host_selector")
        ):
            yield "a guest is not as it was created", f"{h.name_of[uid]} {h.told(view)}: {view.item}"


def deletions(h, uid):
    """Those that can only have meant this guest."""
    name = h.name_of[uid]
    return [
        c
        for c in h.calls["delete", name]
        if uid in c["path"] or (c["via"] == "cli" and list(h.name_of.values()).count(name) == 1)
    ]


@rule(27)
def a_deletion_is_carried_out(h):
    for uid, views in h.views["vm"].items():
        for call in each(
            h, 27, sorted(filter(done, deletions(h, uid)), key=lambda c: c["answered"])[:1]
        ):
            gone = min(
                (c["asked"] for c in h.missing("vm", uid) if c["asked"] > call["asked"]),
                default=math.inf,
            )
            for view in views:
                if (
                    call["answered"] < view.asked < gone
                    and view.item["state"] != "deleting"
                    and call["via"] != "cli"
                    and not h.called_dead(h.name_of[uid], view.answered)
                ):
                    yield "an acknowledged deletion was forgotten", f"{h.name_of[uid]} was deleted at {h.at(call['answered'])}, and is {view.item['state']} {h.told(view)}"


@rule(28)
def a_deleted_guest_stays_gone(h):
    for uid, views in h.views["vm"].items():
        name, first = h.name_of[uid], min(view.answered for view in views)
        gone = min(
            (c["answered"] for c in h.missing("vm", uid) if c["asked"] > first), default=None
        )
        if not gone or not between(deletions(h, uid), 0, gone) or h.called_dead(name):
            continue
        for view in each(h, 28, [v for v in views if v.asked > gone] or [None]):
            if view:
                yield "a deleted guest came back", f"{name} was gone at {h.at(gone)}, and is {view.item['state']} {h.told(view)}"
        if not h.booted_twice(name) and any(life["last_access"] > gone for life in h.lives[name]):
            yield "a deleted guest ran on", f"{name} was gone at {h.at(gone)}"


@rule(29)
def a_guest_is_where_it_is_shown(h):
    for uid, view in every_view(h, "vm"):
        vm, name = view.item, h.name_of[uid]
        if (
            vm["state"] not in ("running", "migrating")
            or h.booted_twice(name)
            or not vm.get("generation")
        ):
            continue
        h.checked[29] += 1
        own = [
            life
            for life in h.lives[name]
            if (life["host"], life["generation"]) == (vm["host"], vm["generation"])
            and life["created"] < view.answered
        ]
        if not own:
            yield "a guest is shown where it never was", f"{name} on {vm['host']} {h.told(view)}"
        elif vm["state"] == "running" and not any(
            maybe_there(life, view.asked - 10, view.answered) for life in own
        ):
            yield "a guest that has no process is shown as running", f"{name} on {vm['host']} {h.told(view)}"
        elif vm["state"] == "running" and any(
            life["generation"] > vm["generation"] and life["runs"][0][0] < view.asked
            for life in h.line(name)
        ):
            yield "a guest is shown as running on a host that it has left", f"{name} on {vm['host']} {h.told(view)}"
    shown = {name: vms for name, _, vms in at_rest(h)}
    for process in h.rest["processes"]:
        vms = shown.get(process["vm"], [])
        right = any(
            (vm["state"], vm["host"], vm["generation"])
            == ("running", process["host"], process["generation"])
            for vm in vms
        )
        if not right and (process["steps"] or not any(vm["state"] == "lost" for vm in vms)):
            yield "at rest, a process is not in the listing", f"{process['vm']} on {process['host']} is shown as {[vm['state'] for vm in vms]}"


def is_only_in_a_backup(h, first, view):
    """A backup was restored between the two views, and the guest's last host can't know of its death:
    the guest went with its power, or it has lost its disk since."""

    def left_no_trace(life):
        host = life["host"]
        return h.all_records_lost(host, life["last_seen"], view.answered) or any(
            there(life, fault["began"] - 0.2, fault["began"] - 0.2)
            and maybe_there(life, fault["began"], fault["landed"])
            for fault in h.faults["power_off", host]
        )

    return (
        view.item["state"] == "presumed_lost"
        and view.item.get("reason", "").startswith("only a restored backup names it")
        and any(
            loss["restored"] and first.asked < loss["began"] < view.answered
            for loss in h.entries["loss"]
        )
        and any(map(left_no_trace, h.line(view.item["id"])[-1:]))
    )


@rule(30)
def lost_is_true_and_final(h):
    for uid, views in h.views["vm"].items():
        name = h.name_of[uid]
        for view in each(h, 30, (v for v in views if v.item["state"] == "lost")):
            if (
                h.called_dead(name, view.answered)
                or h.deletion_asked(name, view.answered)
                or h.booted_twice(name)
            ):
                continue
            if any(life["last_access"] > view.answered for life in h.lives[name]):
                yield "a guest that is shown as lost runs", f"{name} {h.told(view)}"
            elif not h.harm(name, view.answered):
                yield "a guest is shown as lost for no cause", f"{name} {h.told(view)}: {view.item.get('reason')}"
        for first, view in after_first(views, lambda vm: vm["state"] == "lost"):
            if (
                view.item["state"] not in ("lost", "deleting")
                and not h.called_dead(name, first.answered)
                and not h.deletion_asked(name, view.answered)
                and not is_only_in_a_backup(h, first, view)
            ):
                yield "lost was not final", f"{name} was lost {h.told(first)}, and is {view.item['state']} {h.told(view)}"


@rule(31)
def a_loss_is_presumed_only_in_silence(h):
    for uid, view in each(
        h, 31, (pair for pair in every_view(h, "vm") if pair[1].item["state"] == "presumed_lost")
    ):
        runs = any(life["last_access"] > view.answered for life in h.lives[h.name_of[uid]])
        restored = any(
            loss["restored"] and loss["began"] < view.asked for loss in h.entries["loss"]
        )
        if restored and not runs and "restored backup" in view.item.get("reason", ""):
            continue
        if any(
            calm["began"] + 6 < view.asked
            and view.answered < calm["ended"]
            and (calm["api_s"] or 99) < 5
            for calm in h.entries["calm"]
        ):
            if not any(
                f["began"] < view.answered and f["ended"] + 3 > view.asked
                for f in h.entries["fault"]
            ):
                yield "a guest is presumed lost though every host is heard", f"{h.name_of[uid]} {h.told(view)}: {view.item.get('reason')}"


def tells_of_another_process(h, life, view):
    """A copy that hung before it ever ran may be given up. The next has the same generation."""
    return not ran(life) and any(
        other is not life
        and (other["generation"], other["host"]) == (life["generation"], view.item.get("host"))
        and ran(other)
        and other["runs"][0][0] < view.answered
        for other in h.lives[life["vm"]]
    )


@rule(32)
def a_hung_guest_is_shown(h):
    for fault in (f for f in h.entries["fault"] if f["kind"] in ("hang_guest", "firmware_hangs")):
        life = next((life for life in h.lives[fault["vm"]] if life["pid"] == fault["pid"]), None)
        others = [
            f
            for f in h.entries["fault"]
            if f is not fault
            and f["ended"] + 1 > fault["began"]
            and {fault["targets"][0], fault["targets"][0][:2]} & set(f["targets"])
        ]
        for uid, view in every_view(h, "vm") if life else []:
            if (
                h.name_of[uid] == fault["vm"]
                and view.item.get("generation") == life["generation"]
                and not tells_of_another_process(h, life, view)
                and fault["landed"] + 6 < view.asked
                and view.answered < fault["ended"]
            ):
                if (
                    not any(f["began"] < view.answered for f in others)
                    and h.counted(32)
                    and view.item["state"] == "running"
                ):
                    if life["last_access"] < fault["landed"] + 0.1:  # and nothing has woken it
                        yield "a guest that has hung for 6 s is shown as running", f"{fault['vm']} {h.told(view)}"


@rule(33)
def no_guest_is_called_corrupt(h):
    for uid, view in each(
        h, 33, (pair for pair in every_view(h, "vm") if "verification" in pair[1].item)
    ):
        result = view.item["verification"]["result"]
        if result == "corrupt" or (result == "pending" and view.asked > h.rest["began"]):
            yield f"a verification is {result}", f"{h.name_of[uid]} {h.told(view)}"


def came_by_a_forgotten_move(h, life, aborted):
    """Whether it was made after the abort, and handed over while the store was being lost.

    No client may then see its move, or only with the `started_at` at which a new leader found it.
    """
    return life["created"] > aborted["ended_at"] and any(
        aborted["ended_at"] < loss["began"] < life["runs"][0][0] < loss["ended"]
        for loss in h.whole.entries["loss"]
    )


@rule(34)
def a_moves_end_is_true_and_final(h):
    for id, move in each(h, 34, h.moves.items()):
        views = h.views["migration"][id]
        for first, view in after_first(
            views, lambda item: item["state"] in ("completed", "aborted")
        ):
            if view.item["state"] != first.item["state"]:
                yield "a move's end changed", f"{id} was {first.item['state']} {h.told(first)}, and is {view.item['state']} {h.told(view)}"
        first_seen = min(view.answered for view in views)
        # A backup may bring back a move in flight, whose end nobody can tell any more.
        revived = move["started_at"] < h.start and move["state"] not in (
            "completed",
            "aborted",
            "lost",
        )
        for call in [] if revived else h.missing("migration", id):
            if call["asked"] > first_seen and not (
                move["state"] == "lost" and h.called_dead(move["vm"])
            ):  # a retracted loss may be dropped
                yield "a move is no longer listed", f"{id} of {move['vm']} at {h.at(call['asked'])} by {call['via']}"
        # The `started_at` of such a move is when the leader of a new store heard of it.
        job = move.get("job")
        relearned = h.start and not (h.views["job"].get(job) and h.submitted(job) > h.start)
        if move["state"] not in ("completed", "aborted") or h.booted_twice(move["vm"]) or relearned:
            continue
        later = [
            m["started_at"]
            for m in (h.whole.moves | h.moves).values()
            if m["vm"] == move["vm"] and m["started_at"] > move["started_at"]
        ]
        span = move["started_at"], min(later, default=h.end)
        arrived = any(
            life["host"] == move["destination"] and span[0] < life["created"] < span[1]
            for life in h.line(move["vm"])
            if move["state"] == "completed" or not came_by_a_forgotten_move(h, life, move)
        )
        if arrived != (move["state"] == "completed"):
            yield f"a move is {move['state']}, though its guest {'ran' if arrived else 'never ran'} on the destination", f"{id} of {move['vm']} at {h.at(span[0])}"


@rule(36)
def listings_are_whole(h):
    for noun in ("vm", "host", "migration"):
        for call in each(h, 36, filter(done, h.calls[f"list {noun}s"])):
            ids = [(item["id"], item.get("uid")) for item in call["answer"]["items"]]
            if [id for id, _ in ids] != sorted(id for id, _ in ids) or len(set(ids)) < len(ids):
                yield "a listing is out of order", f"{call['path']} at {h.at(call['asked'])}"
            if noun == "host" and call.get("whole") and len(ids) != len(h.fleet["hosts"]):
                yield "a listing lacks a host", f"{call['path']} at {h.at(call['asked'])}"


@rule(37)
def events_have_one_order(h):
    if h.end < math.inf:  # its events are gone
        return
    longest = max(h.rest["events"].values(), key=len)
    place = {event["id"]: index for index, event in enumerate(longest)} | {"start": -1}
    for call in each(h, 37, filter(done, h.calls["list events"])):
        page, start = call["answer"]["items"], place.get(call["subject"], -2) + 1
        if start < 0 and h.start and page:  # it asked with an id of the earlier store
            start = place.get(page[0]["id"], -1)
        known = longest[start : start + len(page)]
        if page and (start < 0 or known != page[: len(known)]):
            yield "events differ from those shown later", f"{call['via']} at {h.at(call['asked'])}"


@rule(38)
def the_audit_trail_is_whole(h):
    if h.end < math.inf:
        return
    trail = "\n".join(
        event["message"]
        for event in max(h.rest["events"].values(), key=len)
        if event["kind"] == "audit"
    )
    for call in each(
        h,
        38,
        (
            c
            for c in h.calls["cordon"] + h.calls["change"] + h.calls["submit"]
            if done(c) and c["via"] != "cli"
        ),
    ):
        mark = call["value"].get("reason") or f'"bandwidth_mbit": {call["value"]["bandwidth_mbit"]}'
        if mark in trail:
            continue
        ends = [
            f
            for kind in ("crash", "power_off", "restart", "upgrade")
            for f in h.faults[kind, call["via"]]
            if f["landed"] > call["asked"]
        ]
        end = min(ends, key=lambda f: f["began"], default=None)
        example = f"{call['path']} at {h.at(call['answered'])} by {call['via']}"
        if not end or not h.control_troubled(call["answered"], call["answered"] + 1):
            yield "an acknowledged write has no audit event, though its controller was well for a second more", example
        elif end["kind"] in ("restart", "upgrade") and end["began"] < call["answered"] + 1:
            yield "a controller's planned restart lost an audit event", example


@rule(39)
def webhooks_get_every_event(h):
    if h.end == math.inf:
        events = [event["id"] for event in max(h.rest["events"].values(), key=len)]
        heard = list(dict.fromkeys(id for post in h.entries["webhook"] for id in post["ids"]))
        if h.start:  # it has also had the events of earlier stores
            kept = set(events)
            heard = [id for id in heard if id in kept]
        for due, got in each(h, 39, itertools.zip_longest(events, heard[: len(events)])):
            if due != got:
                return [("a webhook missed an event", f"{due} was due, and {got} came")]
    return []


@rule(40)
def exit_codes_are_true(h):
    for call in each(h, 40, (c for c in h.entries["call"] if c["via"] == "cli")):
        name, code, example = (
            call["subject"],
            call["exit"],
            f"{call['path'].replace(' ', '_')} at {h.at(call['asked'])}: {call['answer']['text'][-150:]!r}",
        )
        if call["op"] == "submit" and code in (0, 1):
            for job in h.jobs.get(call["value"]["bandwidth_mbit"]) or [None]:
                end = job and h.end_of(job)
                if (
                    not end and h.end < math.inf
                ):  # it was lost with the store before anybody else saw its end
                    continue
                good = (
                    bool(end)
                    and end.item["state"] == "completed"
                    and not end.item["vms"].get("lost")
                )
                halted = job and code == 1 and "halted" in call["answer"]["text"]
                if good != (code == 0) and not halted:
                    yield f"a job's command exited with {code} against the job's outcome", example
        elif call["op"] == "create" and code in (0, 1):
            runs = any(
                life["created"] < call["answered"]
                and (code == 0 or life["last_access"] > call["answered"])
                for life in h.lives[name]
            )
            if runs != (code == 0) and not (code == 1 and h.called_dead(name)):
                yield f"`vm create` exited with {code}, and the guest {'runs' if runs else 'never ran'}", example
        elif call["op"] == "delete" and code == 0:
            if any(
                life["last_access"] > call["answered"] for life in h.lives[name]
            ) and not h.called_dead(name):
                yield "`vm delete` exited with 0, and the guest runs", example
        elif call["op"] == "delete" and code == 5:
            late = [
                v
                for uid, v in every_view(h, "vm")
                if h.name_of[uid] == name
                and call["answered"] - 15 < v.asked < call["answered"] - 10
            ]
            if late and all(view.item["state"] != "deleting" for view in late):
                yield "`vm delete` waited for a deletion that was no longer under way", example
        elif call["op"] == "verify" and code == 1 and not h.deletion_asked(name):
            yield "`vm verify` exited with 1", example


# Hosts


def safe_views(h, host):
    by_cli = [View(c["asked"], c["answered"], "cli", {}) for c in h.calls["safe", host] if done(c)]
    return [view for view in h.views["host"][host] if view.item["safe_to_reboot"]] + by_cli


@rule(43)
def safe_is_true(h):
    for host in h.fleet["hosts"]:
        for view in each(h, 43, safe_views(h, host)):
            for life in h.lives_on[host]:
                if there(life, view.asked, view.answered):
                    yield "a host with a guest's process was called safe", f"{host} with {life['vm']} {h.told(view)}"


@rule(44)
def safe_stays_safe(h):
    for host in h.fleet["hosts"]:
        views = safe_views(h, host)
        for life in h.lives_on[host]:
            view = max(
                (v for v in views if v.answered < life["created"]),
                key=lambda v: v.asked,
                default=None,
            )
            # The lab's reboots are so short that the API may still tell of the boot before.
            if view and h.counted(44) and not h.reboots(host, view.asked - 3, life["created"]):
                patched = any(
                    run["host"] == host
                    and run["began"] < life["created"]
                    and run["ended"] + 30 > view.asked
                    for run in h.patches
                )  # P66 judges those
                # `patched` opens a host only when its health command has passed.
                patched = patched or (
                    "health is being checked" in view.item.get("reason", "")
                    and between(h.calls["patched", host], view.asked - 5, view.answered)
                )
                if not patched and not between(h.reopenings(host), view.asked, life["created"]):
                    yield "a host that was called safe took a guest", f"{host} was safe {h.told(view)}, and got {life['vm']} at {h.at(life['created'])}"


def standing(h, op, undone_by, subject, start, end):
    """The last write of that kind that was acknowledged by `start`, unless another may have undone it by `end`."""
    call = last_done(h.calls[op, subject], start) if end < h.end else None
    return (
        call
        if call
        and not between(
            [c for other in undone_by for c in h.calls[other, subject]], call["asked"], end
        )
        else None
    )


@rule(45)
def a_cordon_is_kept(h):
    for host, view in every_view(h, "host"):
        if cordon := standing(h, "cordon", ["uncordon"], host, view.asked, view.answered):
            h.checked[45] += 1
            reasons = [
                c["value"]["reason"]
                for c in between(h.calls["cordon", host], cordon["asked"], view.answered)
            ]
            state, reason = view.item["state"], view.item.get("reason", "")
            wrong_reason = (
                state in ("cordoned", "safe_to_reboot", "draining")
                and reason not in reasons
                and not any(word in reason for word in ("patch", "failed in a roll"))
            )
            if state == "in_service" or wrong_reason:
                yield "an acknowledged cordon is not shown", f"{host} was cordoned at {h.at(cordon['answered'])}, and is {state} ({reason}) {h.told(view)}"


@rule(46)
def a_cordoned_host_gets_no_guest(h):
    for host in h.fleet["hosts"]:
        for start, end, what in each(h, 46, h.work_given(host)):
            if cordon := standing(h, "cordon", ["uncordon"], host, start, end):
                yield "a cordoned host was given a guest", f"{host} was cordoned at {h.at(cordon['answered'])}, and {what} at {h.at(end)}"
        for life in h.lives_on[host]:
            source = [
                one
                for one in h.line(life["vm"])
                if ran(life) and one["generation"] == life["generation"] - 1
            ]
            stop = source and source[0]["runs"][-1][1]
            if stop and (cordon := standing(h, "cordon", ["uncordon"], host, stop - 2, stop)):
                if not any(
                    f["began"] < stop and f["ended"] + 1 > stop - 2 for f in h.entries["fault"]
                ):
                    yield "a guest was handed over to a host long after its cordon", f"{host} was cordoned at {h.at(cordon['answered'])}, and {life['vm']} stopped for it at {h.at(stop)}"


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


@rule(47)
def an_uncordon_is_kept(h):
    spans = held_by_jobs(h)
    for host, view in every_view(h, "host"):
        uncordon = standing(h, "uncordon", ["cordon"], host, view.asked, view.answered)
        if uncordon and not any(
            start < view.answered and end > uncordon["asked"] for start, end, _ in spans[host]
        ):
            h.checked[47] += 1
            if is_closed(view.item):
                yield "an acknowledged uncordon was forgotten", f"{host} was uncordoned at {h.at(uncordon['answered'])}, and is {view.item['state']} {h.told(view)}"


@rule(48)
def a_declaration_is_kept(h):
    for host, view in every_view(h, "host"):
        if (
            call := standing(h, "declare-dead", ["uncordon"], host, view.asked, view.answered)
        ) and h.counted(48):
            if view.item["state"] not in ("dead", "unreachable", "quarantined", "patching"):
                yield "a host that was declared dead is not quarantined", f"{host} was declared at {h.at(call['answered'])}, and is {view.item['state']} {h.told(view)}"
    for host in h.fleet["hosts"]:
        for start, end, what in h.work_given(host):
            if call := standing(h, "declare-dead", ["uncordon"], host, start, end):
                yield "a quarantined host was given work", f"{host} was declared at {h.at(call['answered'])}, and {what} at {h.at(end)}"


@rule(49)
def dead_is_true(h):
    for host, view in each(
        h, 49, (pair for pair in every_view(h, "host") if pair[1].item["state"] == "dead")
    ):
        start = view.asked - 60
        if not h.reboots(host, start, view.answered) and not between(
            h.calls["declare-dead", host], start, view.answered
        ):
            yield "a live host is shown as dead", f"{host} {h.told(view)}"


@rule(50)
def room_is_respected(h):
    for life in each(h, 50, h.entries["life"]):
        now = life["created"]
        if (
            mib := sum(one["mib"] for one in h.lives_on[life["host"]] if there(one, now, now + 0.2))
        ) > h.fleet["host_mib"]:
            yield "a host holds more than its memory", f"{life['host']} had {mib:.0f} MiB at {h.at(now)}"


@rule(51)
def placement_rules_hold(h):
    for job in list(h.views["job"]):
        for move in (
            h.moves_of(job)
            if (selector := h.first_request(job).get("destination_selector"))
            else []
        ):
            if h.fleet["hosts"][move["destination"]]["label"] != selector:
                yield "a job sent a guest to a host that its selector excludes", f"{job} sent {move['vm']} to {move['destination']}"
    for host, place in h.fleet["hosts"].items():
        lives = [(life, h.requests.get(life["vm"], {})) for life in h.lives_on[host] if ran(life)]
        for life, request in each(h, 51, lives):
            if request.get("host_selector", place["label"]) != place["label"]:
                yield "a guest ran on a host that its selector excludes", f"{life['vm']} on {host}"
        for (a, first), (b, second) in itertools.combinations(lives, 2):
            if (
                first.get("anti_affinity", 1) == second.get("anti_affinity", 2)
                and a["vm"] != b["vm"]
            ):
                if max(a["runs"][0][0], b["runs"][0][0]) < min(a["last_access"], b["last_access"]):
                    yield "guests of one anti-affinity group shared a host", f"{a['vm']} and {b['vm']} on {host} at {h.at(b['created'])}"


def level_of(h, host, time):
    levels = [
        f["level"]
        for f in h.faults["power_off", host] + h.faults["live_patch", host]
        if f.get("level") and f["began"] < time
    ]
    return ["unpatched"] + levels


@rule(52)
def a_hosts_facts_are_true(h):
    for host, view in each(
        h, 52, (pair for pair in every_view(h, "host") if pair[1].item["reachable"])
    ):
        if view.item.get("labels") != [h.fleet["hosts"][host]["label"]] or view.item.get(
            "patch_level"
        ) not in level_of(h, host, view.answered):
            yield "a host's labels or level are wrong", f"{host} {h.told(view)}"


# Jobs


@rule(53)
def a_job_is_kept(h):
    for call in each(h, 53, (c for c in h.calls["submit"] if done(c) and c["via"] != "cli")):
        job = call["answer"]["id"]
        end = h.end_of(job)
        for read in h.missing("job", job):
            if read["asked"] > call["answered"]:
                newer = sum(
                    call["asked"] - 90 < calls[0]["asked"] < read["answered"]
                    for calls in h.submissions.values()
                    if calls
                )
                if not end or end.answered > read["answered"] or newer < JOBS_KEPT:
                    yield "an acknowledged job is missing", f"{job} at {h.at(read['asked'])} by {read['via']}"
                    break


@rule(53)
def open_jobs_are_kept(h):
    if "many_jobs" in h.fleet["extras"] and not h.start:
        listings = [call for call in h.calls["list jobs"] if call.get("whole")]
        for call in each(h, 53, listings):
            if call["answer"]["parked"] < listings[0]["answer"]["parked"]:
                yield "a job that waits for its window is missing", f"{call['via']} at {h.at(call['asked'])}"


@rule(54)
def a_jobs_end_is_final(h):
    for job, views in each(h, 54, h.views["job"].items()):
        for first, view in after_first(views, lambda item: item["state"] in ENDED):
            if view.item["state"] != first.item["state"]:
                yield "a job's end changed", f"{job} was {first.item['state']} {h.told(first)}, and is {view.item['state']} {h.told(view)}"
        if (last := max(views, key=lambda v: v.asked)).asked > h.rest["began"] and last.item[
            "state"
        ] in ("running", "cancelling"):
            yield "a job never ended", f"{job} is {last.item['state']}: {last.item['request']}"


def starts(h, job):
    """(when, what) for all that the job began. A patch command is seen a moment after it was launched."""
    found = [
        (move["started_at"], move["started_at"], f"a move of {move['vm']}")
        for move in h.moves_of(job)
    ]
    return found + [
        (run["began"] - 2, run["began"], f"the patch of {run['host']}")
        for id, _, runs in h.rolls()
        if id == job
        for run in runs
    ]


@rule(55)
def pause_and_resume_hold(h):
    for job, view in every_view(h, "job"):
        for op, other, wrong in (("pause", "resume", "running"), ("resume", "pause", "paused")):
            if call := standing(h, op, [other], job, view.asked, view.answered):
                h.checked[55] += 1
                if view.item["state"] == wrong and not (
                    wrong == "paused" and view.item.get("halted")
                ):
                    yield f"an acknowledged {op} is not shown", f"{job} at {h.at(call['answered'])}, and is {wrong} {h.told(view)}"
    for job in {call["subject"] for call in h.calls["pause"]} & set(h.views["job"]):
        for start, end, what in starts(h, job):
            if call := standing(h, "pause", ["resume"], job, start, end):
                yield "a paused job started something", f"{job} was paused at {h.at(call['answered'])}, and began {what} at {h.at(end)}"


@rule(56)
def cancel_holds(h):
    for job, view in every_view(h, "job"):
        if (call := last_done(h.calls["cancel", job], view.asked)) and h.counted(56):
            if view.item["state"] not in ("cancelling", "cancelled"):
                yield "an acknowledged cancel is not shown", f"{job} at {h.at(call['answered'])}, and is {view.item['state']} {h.told(view)}"
    for job in {call["subject"] for call in h.calls["cancel"]} & set(h.views["job"]):
        for start, end, what in starts(h, job):
            if call := last_done(h.calls["cancel", job], start):
                yield "a cancelled job started something", f"{job} was cancelled at {h.at(call['answered'])}, and began {what} at {h.at(end)}"


@rule(57)
def a_change_is_kept(h):
    for job, view in every_view(h, "job"):
        if call := last_done(h.calls["change", job], view.asked):
            h.checked[57] += 1
            allowed = [
                c["value"]["bandwidth_mbit"]
                for c in between(h.calls["change", job], call["asked"], view.answered)
            ]
            if (shown := view.item["request"].get("bandwidth_mbit")) not in allowed:
                where = "several cells" if len(view.item.get("cells", [])) > 1 else "one cell"
                yield f"an acknowledged change of a job in {where} is not shown", f"{job} was set to {allowed[0]} at {h.at(call['answered'])}, and has {shown} {h.told(view)}"


def completed(h, kind):
    for job in list(h.views["job"]):
        if (end := h.end_of(job)) and end.item["state"] == "completed" and end.item["kind"] == kind:
            yield job, h.first_request(job), end.item


@rule(58)
def an_evacuation_empties_its_hosts(h):
    for job, request, end in completed(h, "evacuate"):
        start, over = h.submitted(job), end["ended_at"]
        for host in each(
            h, 58, (host for host in h.covered(request) if host not in end.get("reason", ""))
        ):
            for life in (
                life for life in h.lives_on[host] if there(life, over - 0.01, over + 0.01)
            ):
                if any(
                    m["destination"] == host and m["vm"] == life["vm"] and m["state"] == "completed"
                    for m in h.moves_of(job)
                ):
                    yield "an evacuation sent a guest to one of its own hosts", f"{job} left {life['vm']} on {host} at {h.at(over)}"
                elif life["created"] < start or not (
                    h.reboots(host, start - 3, over) or between(h.reopenings(host), start, over)
                ):
                    yield "an evacuation completed with a guest on its host", f"{job} left {life['vm']} on {host} at {h.at(over)}"


@rule(59)
def a_migrate_job_moves_its_guest(h):
    for job, request, end in each(h, 59, completed(h, "migrate")):
        name = request["vm"]
        arrivals = [
            life
            for life in h.line(name)
            if life["incoming"] and h.submitted(job) < life["created"] < end["ended_at"]
        ]
        if (
            end["vms"].get("lost")
            or h.deletion_asked(name, end["ended_at"])
            or h.booted_twice(name)
        ):
            continue
        if not any(life["host"] == request.get("destination", life["host"]) for life in arrivals):
            yield "a migrate job completed without its move", f"{job} of {name} at {h.at(end['ended_at'])}: {end['vms']}"
        if sum(move["state"] == "completed" for move in h.moves_of(job)) > 1:
            yield "a migrate job moved its guest twice", f"{job} of {name}"


@rule(60)
def a_job_counts_its_losses(h):
    for job in list(h.views["job"]):
        if end := h.end_of(job):
            lost = {
                m["vm"]
                for m in h.moves_of(job)
                if m["state"] == "lost" and m["ended_at"] <= end.item["ended_at"]
            }
            h.checked[60] += bool(lost)
            if end.item["vms"].get("lost", 0) < sum(not h.called_dead(name) for name in lost):
                yield "a job does not count a guest that was lost in its move", f"{job} has {end.item['vms']}, and lost {sorted(lost)}"


@rule(61)
def ceilings_hold(h):
    for job in list(h.views["job"]):
        if ceiling := h.first_request(job).get("max_in_flight"):
            moves = [
                move
                for move in h.moves_of(job)
                if move["state"] == "completed" and not h.called_dead(move["vm"])
            ]
            for move in each(h, 61, moves):
                if (
                    sum(
                        other["started_at"] <= move["started_at"] < other["ended_at"]
                        for other in moves
                    )
                    > ceiling
                ):
                    yield "a job had more moves in flight than its ceiling", f"{job} at {h.at(move['started_at'])}"
        if ceiling := h.first_request(job).get("max_per_host"):
            moves = [
                move
                for move in h.moves_of(job)
                if move["state"] == "completed" and not h.called_dead(move["vm"])
            ]
            for move, end in itertools.product(each(h, 61, moves), ("source", "destination")):
                if (
                    sum(
                        other[end] == move[end]
                        and other["started_at"] <= move["started_at"] < other["ended_at"]
                        for other in moves
                    )
                    > ceiling
                ):
                    yield "a job had more moves on one host than its ceiling", f"{job} on {move[end]} at {h.at(move['started_at'])}"


@rule(62)
def nothing_starts_early(h):
    for call in each(h, 62, h.calls["dry run"]):
        if h.jobs.get(call["value"]["bandwidth_mbit"]):
            yield "a dry run started a job", h.at(call["asked"])
    for job in list(h.views["job"]):
        if {"not_before", "not_after"} & set(request := h.first_request(job)):
            for move in each(h, 62, h.moves_of(job)):
                if (
                    not request.get("not_before", 0) - 0.01
                    < move["started_at"]
                    < request.get("not_after", math.inf) + 0.01
                ):
                    yield "a move began outside its job's window", f"{job} at {h.at(move['started_at'])}"


@rule(63)
def budgets_hold(h):
    moves = [
        m
        for m in h.moves.values()
        if "tier=db" in h.requests.get(m["vm"], {}).get("labels", [])
        and "ended_at" in m
        and not h.called_dead(m["vm"])
    ]
    for move in each(h, 63, moves):
        for other in moves:
            if other["started_at"] < move["started_at"] < other["ended_at"]:
                yield "two guests of a budget of one were moving", f"{move['vm']} and {other['vm']} at {h.at(move['started_at'])}"


@rule(64)
def commands_surround_each_move(h):
    steps = collections.defaultdict(dict)
    for line in h.entries["hook"]:
        steps[line["vm"], line["move"], line["when"]][line["step"]] = line["time"]
    for id, move in h.moves.items() if h.fleet.get("hooks") else []:
        if move["state"] == "completed" and h.counted(64):
            arrivals = [
                life["runs"][0][0]
                for life in h.line(move["vm"])
                if life["created"] > move["started_at"]
            ]
            if arrivals and steps[move["vm"], id, "before"].get("0", math.inf) > arrivals[0]:
                yield "a move went ahead though its command had not succeeded", f"{id} of {move['vm']} at {h.at(arrivals[0])}"
        if "ended_at" in move and not steps[move["vm"], id, "after"]:
            if not h.control_troubled(move["ended_at"], move["ended_at"] + 1):
                yield "no command ran after a move, though its leader was well", f"{id} of {move['vm']} at {h.at(move['ended_at'])}"
    runs = sorted(
        (vm, times["began"], max(times.values()))
        for (vm, _, _), times in steps.items()
        if len(times) == 2 and max(times.values()) - times.get("began", 0) < 1
    )
    for (vm, _, end), (other, start, _) in itertools.pairwise(runs):
        if vm == other and start < end:
            yield "two commands for one guest overlapped", f"{vm} at {h.at(start)}"


# Rolls


@rule(65)
def only_an_empty_host_is_patched(h):
    for run in each(h, 65, h.patches):
        for life in h.lives_on[run["host"]]:
            if there(life, run["began"] - 0.05, run["began"] + 0.05):
                yield "a host with a guest was patched", f"{run['host']} with {life['vm']} at {h.at(run['began'])}"


def first_guests_after_patches(h):
    """(a run, the first guest's process on its host after its start), unless an operator reopened the host in between."""
    for run in h.patches:
        host = run["host"]
        next_run = min(
            (
                other["began"]
                for other in h.patches
                if other["host"] == host and other["began"] > run["began"]
            ),
            default=math.inf,
        )
        for life in [
            life for life in h.lives_on[host] if run["began"] < life["created"] < next_run
        ][:1]:
            if life["created"] < run["ended"] or not between(
                h.reopenings(host), run["ended"], life["created"]
            ):
                yield run, life


@rule(66)
def a_host_waits_for_its_patch(h):
    for run, life in each(h, 66, first_guests_after_patches(h)):
        example = f"{run['host']} got {life['vm']} at {h.at(life['created'])}"
        if life["created"] < run["ended"]:
            yield "a host got a guest while its patch command ran", example
        elif run["killed"]:
            yield "a host got a guest though its patch command was killed", example
        elif run["exit"]:
            retried = between(h.calls["retry", run["host"]], run["ended"], life["created"])
            yield "a host got a guest though its patch command exited with 1" + ", and `retry` did not run it again" * bool(
                retried
            ), example


@rule(67)
def patches_never_overlap(h):
    for run in each(h, 67, h.patches):
        if any(
            other["host"] == run["host"] and run["began"] < other["began"] < run["ended"]
            for other in h.patches
        ):
            yield "two runs of the patch command overlapped", f"{run['host']} at {h.at(run['began'])}"
        for call in filter(done, h.reopenings(run["host"])):
            if run["began"] < call["asked"] and call["answered"] < run["ended"]:
                yield "a host was uncordoned while its patch command ran", f"{run['host']} at {h.at(call['asked'])}, {call['asked'] - run['began']:.2f} s into the run"


@rule(68)
def a_patched_host_is_checked(h):
    for run, life in each(
        h, 68, (pair for pair in first_guests_after_patches(h) if pair[0]["exit"] == 0)
    ):
        if h.all_records_lost(run["host"], run["began"], life["created"]):
            continue
        if not any(
            check["host"] == run["host"] and run["ended"] < check["time"] < life["created"]
            for check in h.entries["health"]
        ):
            yield "a patched host got a guest before its health command had passed", f"{run['host']} got {life['vm']} at {h.at(life['created'])}"


def may_have_been_cut_short(h, run):
    """The command takes a moment to read its exit status, and its machine may have lost power in that."""
    return any(
        fault["began"] < run["ended"] + 0.5 and fault["landed"] > run["ended"] - 0.1
        for (kind, target), faults in h.faults.items()
        if kind == "power_off" and target[0] == "c"
        for fault in faults
    )


@rule(69)
def a_roll_halts_at_the_first_harm(h):
    for job, _, runs in h.rolls():
        failures = [run for run in runs if run["exit"] and not may_have_been_cut_short(h, run)]
        for failure, run in itertools.product(failures, runs):
            if (
                run["host"] == failure["host"]
                and run["began"] > failure["ended"]
                and not between(h.calls["retry", run["host"]], failure["ended"], run["began"])
                and not any(
                    loss["ended"] > failure["began"] and loss["began"] < run["began"]
                    for loss in h.whole.entries["loss"]
                )
            ):
                yield "a patch that had failed was run again unasked", f"{job} failed on {run['host']} at {h.at(failure['ended'])}, and patched it at {h.at(run['began'])}"
        harms = [(run["ended"], run["host"], "a patch had failed") for run in failures]
        lost_before = {  # and so not by this roll, though an earlier one may have had its level
            uid
            for uid, view in every_view(h, "vm")
            if view.item["state"] == "lost"
            and view.answered < h.submitted(job)
            and all(life["last_access"] < view.answered for life in h.lives[h.name_of[uid]])
        }
        for uid, view in every_view(h, "vm"):
            state, host = view.item["state"], view.item.get("host")
            if uid in lost_before:
                continue
            if state in ("lost", "unresponsive") and any(
                run["host"] == host and run["ended"] < view.asked for run in runs
            ):
                if any(
                    f["vm"] == h.name_of[uid]
                    and f["level"] == runs[0]["level"]
                    and f["began"] < view.asked
                    for k in ("hangs", "kills")
                    for f in h.faults["firmware_" + k, host]
                ):
                    harms.append(
                        (view.answered, host, f"a guest on a patched host was shown as {state}")
                    )
        first = {}
        for time, host, what in sorted(harms, reverse=True):
            first[host, what] = time
        for (host, what), time in each(h, 69, first.items()):
            for run in runs:
                same_cell = h.fleet["hosts"][run["host"]]["cell"] == h.fleet["hosts"][host]["cell"]
                calm = not h.control_troubled(time, run["began"])
                steered = between(
                    h.calls["resume", job] + h.calls["retry", host] + h.calls["skip", host],
                    time - 5,
                    run["began"],
                )
                if (
                    run["began"] > time + 3
                    and (same_cell or calm)
                    and not steered
                    and run["host"] != host
                ):
                    yield f"a roll went on after {what}", f"{job} had harm on {host} at {h.at(time)}, and patched {run['host']} at {h.at(run['began'])}"


def given_up(h, run, by):
    """Whether the roll may have written that host off."""
    return run["killed"] or between(
        h.calls["skip", run["host"]] + h.calls["declare-dead", run["host"]], run["began"] - 5, by
    )


@rule(70)
def the_canary_goes_first(h):
    for job, request, runs in each(
        h, 70, (roll for roll in h.rolls() if roll[1].get("canary_hosts") and roll[2])
    ):
        first = runs[0]
        for run in runs[1:]:
            # A canary that can take no guest gives its place to the next host.
            shown = [
                view.item
                for view in h.views["host"][first["host"]]
                if first["began"] < view.asked < run["began"] + 2
            ]
            closed = any(
                host["state"] not in ("patching", "in_service")
                or any(word in host.get("reason", "") for word in ("cordon", "barred"))
                for host in shown
            )
            passed_on = (
                first["exit"]
                or closed
                or between(h.calls["cordon", first["host"]], first["began"], run["began"])
            )
            if (
                run["host"] != first["host"]
                and run["began"] < first["ended"] + request["soak_s"] * (not passed_on)
                and not given_up(h, first, run["began"])
            ):
                yield "a host was patched before the canary had soaked", f"{job} patched {runs[0]['host']} until {h.at(runs[0]['ended'])}, and {run['host']} from {h.at(run['began'])}"


@rule(71)
def few_hosts_are_down(h):
    for job, request, runs in h.rolls():
        for run in each(h, 71, runs):  # with so few hosts, the default is one
            down = {
                other["host"]
                for other in runs
                if other["began"] <= run["began"] < other["ended"]
                and not given_up(h, other, run["began"])
            }
            if len(down) > request.get("max_hosts_down", 1):
                yield "more hosts were being patched than the ceiling", f"{job} had {sorted(down)} at {h.at(run['began'])}"


def evacuated(h, host, spans, by):
    """Whether an evacuation may have closed the host since its last uncordon. Only an uncordon ends that."""
    uncordon = last_done(h.calls["uncordon", host], by)
    since = uncordon["asked"] if uncordon else 0
    return any(
        start < by and end > since and h.submissions[marker][0]["value"]["kind"] == "evacuate"
        for start, end, marker in spans[host]
    )


@rule(72)
def a_completed_roll_has_patched_once(h):
    for job, request, end in completed(h, "rolling"):
        left_out = end.get("reason", "") + str(end.get("failures", ""))
        for host in each(h, 72, (host for host in h.covered(request) if host not in left_out)):
            runs = [
                run for run in h.patches if run["host"] == host and run["ended"] > end["created_at"]
            ]
            touched = (
                runs
                or h.reboots(host, end["created_at"] - 10, end["ended_at"])
                or between(h.calls["patched", host], end["created_at"], end["ended_at"])
            )
            if (
                request["patch_level"] not in level_of(h, host, end["ended_at"])
                if "patch_level" in request
                else not touched
            ):
                yield "a roll completed without patching a host", f"{job} left {host}"
    spans = held_by_jobs(h)
    for job, request, runs in h.rolls():
        for run in (run for run in runs if run["exit"] == 0):
            host = run["host"]
            for view in (
                v
                for v in h.views["host"][host]
                if run["ended"] < v.asked < run["ended"] + 20
                and v.item.get("patched")
                and is_closed(v.item)
            ):
                others = any(
                    start < view.answered
                    and end > run["began"]
                    and marker != request["bandwidth_mbit"]
                    for start, end, marker in spans[host]
                )
                if (
                    not others
                    and not evacuated(h, host, spans, view.answered)
                    and not between(
                        h.calls["cordon", host] + h.calls["declare-dead", host],
                        run["began"] - 30,
                        view.answered,
                    )
                    and not view.item.get("reason", "").startswith("cordon")
                ):
                    yield "a roll did not take a patched host back", f"{host} was patched at {h.at(run['ended'])}, and is {view.item['state']} {h.told(view)}"
    failed = {
        (f["host"], view.item["request"].get("patch_level"))
        for _, view in every_view(h.whole, "job")
        for f in view.item.get("failures", [])
    }

    def failed_and_was_retried(job, a, b):
        host, start, end = a["host"], a["began"], b["began"]
        has_failed = (
            (host, a["level"]) in failed
            or any(one["host"] == host and start < one["time"] < end for one in h.entries["ill"])
            or any(
                f" {host} (" in call["answer"].get("error", "")
                for call in h.whole.calls["resume", job]
                if refused(call) and start < call["answered"] and call["asked"] < end
            )
        )
        return has_failed and between(h.calls["retry", host], start, end)

    for job, request, runs in h.rolls():
        for a, b in itertools.combinations(runs, 2):
            if (
                a["host"] == b["host"]
                and a["exit"] == 0
                and a["level"] == request.get("patch_level")
                and not failed_and_was_retried(job, a, b)
            ):
                if not h.control_troubled(
                    a["began"], b["began"]
                ):  # a new leader can't know how the run ended, and may repeat it
                    yield "a host that had the level was patched again", f"{job} patched {a['host']} at {h.at(a['began'])} and {h.at(b['began'])}"


@rule(83)
def a_safe_host_stays_closed_through_reboots(h):
    spans = held_by_jobs(h)
    for host in h.fleet["hosts"]:
        views = safe_views(h, host)
        for life in h.lives_on[host]:
            view = max(
                (v for v in views if v.answered < life["created"]),
                key=lambda v: v.asked,
                default=None,
            )
            if not view or between(h.reopenings(host), view.asked - 3, life["created"]):
                continue
            rolled = any(
                start < life["created"]
                and end > view.asked - 3
                and h.submissions[marker][0]["value"]["kind"] == "rolling"
                for start, end, marker in spans[host]
            )
            forgotten = h.all_records_lost(host, view.asked - 3, life["created"])
            if not rolled and h.counted(83) and not forgotten:
                yield "a host that was called safe took a guest, and nobody had opened it", f"{host} was safe {h.told(view)}, and got {life['vm']} at {h.at(life['created'])}"


@rule(85)
def a_halted_job_starts_nothing(h):
    for job, views in h.views["job"].items():
        halts = [view for view in views if view.item["state"] == "halted"]
        for start, end, what in each(h, 85, starts(h, job) if halts else []):
            # Another cell may take a second to hear of it.
            view = max(
                (v for v in halts if v.answered + 1.5 * (len(v.item.get("cells", [])) > 1) < start),
                key=lambda v: v.asked,
                default=None,
            )
            if view and not between(h.calls["resume", job], view.asked, end):
                yield "a halted job started something", f"{job} was halted {h.told(view)}, and began {what} at {h.at(end)}"


@rule(88)
def a_job_that_lost_a_guest_has_not_completed(h):
    for job, view in each(
        h, 88, (pair for pair in every_view(h, "job") if pair[1].item["state"] == "completed")
    ):
        if view.item["vms"].get("lost") or view.item["vms"].get("sick"):
            yield "a job is completed with a lost or sick guest", f"{job} {h.told(view)}: {view.item['vms']}"


@rule(89)
def concerns_are_whole_and_ranked(h):
    spans = []  # in which a guest was surely shown as lost
    for uid, views in h.views["vm"].items():
        if (lost := [v for v in views if v.item["state"] == "lost"]) and not h.called_dead(
            name := h.name_of[uid]
        ):
            spans.append((name, min(v.answered for v in lost), max(v.asked for v in lost)))
    for call in each(h, 89, filter(done, h.calls["show status"])):
        concerns = call["answer"].get("concerns", [])
        ranks = [
            ["critical", "warning", "notice"].index(concern["severity"]) for concern in concerns
        ]
        if ranks != sorted(ranks):
            yield "the concerns are not listed worst first", f"{call['via']} at {h.at(call['asked'])}"
        named = [
            name
            for concern in concerns
            if concern["kind"] == "guest_lost"
            for name in concern["subjects"]
        ]
        if len(named) < 20 and {cell["available"] for cell in call["answer"]["cells"]} == {True}:
            for name, start, end in spans:
                if start + 3 < call["asked"] and call["answered"] < end and name not in named:
                    yield "a lost guest is no concern", f"{name} at {h.at(call['asked'])} by {call['via']}"


@rule(90)
def honest_hosts_never_conflict(h):
    for uid, view in each(h, 90, every_view(h, "vm")):
        if view.item["state"] == "conflict":
            yield "a guest is in conflict, though no host lied", f"{h.name_of[uid]} {h.told(view)}"


@rule(95)
def a_label_is_kept(h):
    for uid, view in every_view(h, "vm"):
        if (call := last_done(h.calls["label", uid], view.asked)) and h.counted(95):
            name = h.name_of[uid]
            deleted = between(h.calls["delete", name], call["asked"], view.answered)
            if deleted and h.called_dead(name, view.answered):
                continue  # its record was deleted, and it came back with its host
            later = between(h.calls["label", uid], call["asked"], view.answered)
            if not any(c["value"]["set"][0] in view.item.get("labels", []) for c in later):
                yield "an acknowledged label is not shown", f"{name} got {call['value']['set'][0]} at {h.at(call['answered'])}, and has {view.item.get('labels')} {h.told(view)}"


@rule(115)
def a_running_guest_is_never_denied(h):
    for call in each(h, 115, (c for c in h.calls["show vm"] if c["status"] == 404)):
        name = h.name_of.get(call["subject"], call["subject"])
        if h.called_dead(name, call["answered"]) or h.booted_twice(name):
            continue
        line = h.line(name)
        if line and line[0]["created"] < call["asked"] < call["answered"] < line[-1]["last_access"]:
            yield "a guest that runs got 404", f"{name} at {h.at(call['asked'])} by {call['via']}"


@rule(117)
def a_verification_is_kept(h):
    for uid, views in h.views["vm"].items():
        name = h.name_of[uid]
        for first, view in each(h, 117, after_first(views, lambda vm: "verification" in vm)):
            came_back = h.deletion_asked(name, view.answered) and h.called_dead(name, view.answered)
            if "verification" not in view.item and not came_back:
                yield "a verification was forgotten", f"{name} had one {h.told(first)}, and none {h.told(view)}"


def safe_answers(h):
    """Only those to a request for that one host."""
    return [c for c in h.calls["show host"] if done(c) and c["answer"].get("safe_to_reboot")]


@rule(125)
def safe_is_said_of_this_boot(h):
    for call in each(h, 125, safe_answers(h)):
        host = call["subject"]
        first = min(
            view.answered
            for view in h.views["host"][host]
            if view.item.get("incarnation") == call["answer"]["incarnation"]
        )
        if any(
            first < f["began"] and f["landed"] < call["asked"] for f in h.faults["power_off", host]
        ):
            yield "a boot that had ended was called safe", f"{host} at {h.at(call['asked'])} by {call['via']}"


@rule(126)
def a_host_is_its_patch_commands_alone(h):
    for call in each(h, 126, safe_answers(h)):
        for run in h.patches:
            if (
                run["host"] == call["subject"]
                and h.start < run["began"] < call["asked"]
                and call["answered"] < run["ended"] - 0.5
            ):
                yield "a host was called safe while its patch command ran", f"{run['host']} at {h.at(call['asked'])} by {call['via']}"


@rule(79)
def a_real_vm_keeps_its_data(h):
    for reading in each(h, 79, (r for r in h.entries["reading"] if "error" not in r["verdict"])):
        if not reading["verdict"]["ok"]:
            yield "a real VM gave back wrong data, or its kernel logged a bug", f"{reading['vm']} at {h.at(reading['time'])}: {reading['verdict']}"


@rule(75)
def roles_hold(h):
    for call in each(h, 75, (c for c in h.entries["call"] if c["role"] != "admin" and c["status"])):
        if call["status"] != (401 if call["role"] == "nobody" else 403):
            yield "a token did more than its role allows", f"{call['role']} got {call['status']} for {call['path']}"
