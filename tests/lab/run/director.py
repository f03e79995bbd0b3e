"""Fires a scenario's faults when their triggers say."""

import collections
import random
import threading
import time

from tests.lab.fleet import targets

_POLL_S = 0.01
# A look at thousands of moves holds Python's lock for longer than that, and other threads need it.
_SHARE_OF_A_CORE = 0.05


def hold_points(faults):
    points = {"half" if fault.when.in_flight else fault.when.phase for fault in faults}
    return sorted(points - {None})


class Director:
    def __init__(self, plan, deployment, background, say):
        self._plan = plan
        self._faults = plan.scenario.faults
        self._deployment = deployment
        self._background = background
        self._say = say
        self._lock = threading.Lock()
        self._job_over = threading.Event()
        self._began = None
        self._landed = []
        self._busy = 0  # threads that may still inject a fault
        self._reached = collections.defaultdict(set)  # point -> migrations
        self._halfway = []
        self._awaiting_crowd = sum(fault.when.in_flight is not None for fault in self._faults)
        deployment.holds.on_hold = self._on_hold

    def begin(self):
        self._began = time.monotonic()
        for index, fault in enumerate(self._faults):
            if fault.when.mean_gap_s:
                self._in_background(self._repeat, index)
            elif not fault.when.phase:
                self._in_background(self._fire_once, index)

    def job_ended(self):
        """Faults that wait for a migration can't fire any more."""
        self._job_over.set()

    def finished(self):
        """Whether no fault is still to begin, and none is still to end."""
        timed = [landed for landed, fault in self._landed if fault.for_s is not None]
        return self._busy == 0 and all(landed.ended.is_set() for landed in timed)

    def cut_short(self):
        self._job_over.set()
        for landed, fault in self._landed:
            if fault.for_s is not None:
                landed.end()

    def _in_background(self, action, *arguments):
        def counted():
            try:
                action(*arguments)
            finally:
                with self._lock:
                    self._busy -= 1

        with self._lock:
            self._busy += 1
        self._background.once(counted)

    def _elapsed_s(self):
        return time.monotonic() - self._began

    def _draws(self, index, purpose):
        return random.Random(f"{self._plan.scenario.seed}/fault {index}/{purpose}")

    def _fire_once(self, index):
        when = self._faults[index].when
        if when.at_s is not None:
            due = not self._background.stopping.wait(when.at_s - self._elapsed_s())
        elif when.in_flight is not None:
            due = self._await(lambda: self._crowd_is_ready(when.in_flight))
        else:
            migrations, guests = self._deployment.migrations, self._plan.to_move
            due = self._await(
                lambda: migrations.share_arrived(guests) * 100 >= when.progress_percent
            )
        if due:
            self._land(index, self._draws(index, "target"))
        if when.in_flight is not None:
            self._release_crowd()

    def _repeat(self, index):
        when = self._faults[index].when
        gaps, choices = self._draws(index, "gaps"), self._draws(index, "target")
        # Wrap the first delay into the time allowed, so that the fault fires with every seed.
        due_s = gaps.expovariate(1 / when.mean_gap_s) % when.until_s
        while due_s <= when.until_s and not self._job_over.wait(due_s - self._elapsed_s()):
            self._land(index, choices)
            due_s = max(due_s + gaps.expovariate(1 / when.mean_gap_s), self._elapsed_s())

    def _await(self, condition):
        """The condition's first true value, or a false one once the job is over."""
        while True:
            cpu_s = time.thread_time()
            value = condition()
            rest_s = max(_POLL_S, (time.thread_time() - cpu_s) / _SHARE_OF_A_CORE)
            if value or self._job_over.wait(rest_s):
                return value

    def _crowd_is_ready(self, count):
        crowd = self._deployment.migrations.in_flight()
        sizes = [self._plan.guests[migration.vm].data_bytes for migration in crowd]
        arrived = sum(size * migration.share_arrived for size, migration in zip(sizes, crowd))
        return len(crowd) >= count and arrived >= sum(sizes) / 4

    def _release_crowd(self):
        with self._lock:
            self._awaiting_crowd -= 1
            while self._halfway and not self._awaiting_crowd:
                self._halfway.pop().release()

    def _on_hold(self, hold):
        with self._lock:
            if hold.point == "half" and self._awaiting_crowd:
                self._halfway.append(hold)
                return
            reached = self._reached[hold.point]
            nth = None if hold.migration in reached else len(reached) + 1
            reached.add(hold.migration)
        due = [
            index
            for index, fault in enumerate(self._faults)
            if fault.when.phase == hold.point and (fault.when.nth or 1) == nth
        ]
        if due:
            self._in_background(self._land_on_held, due, hold)
        else:
            hold.release()

    def _land_on_held(self, indexes, hold):
        for index in indexes:
            self._land(index, self._draws(index, "target"), hold)
        hold.release()

    def _land(self, index, draws, held=None):
        fault = self._faults[index]
        found = self._await(lambda: targets.resolve(self._deployment, fault.target, draws, held))
        if not found:
            return
        self._landed.append((self._deployment.injector.inject(fault, *found), fault))
        self._deployment.records.add("firings", index=index, migration=held and held.migration)
        self._say(
            f"{fault.do} {targets.describe(found[0])}"
            + (f" for {fault.for_s:g} s" if fault.for_s else "")
            + (f", at {held.vm}'s {held.point}" if held else "")
        )
