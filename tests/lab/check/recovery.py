"""What the faults did to each migration, and how soon it recovered."""

import itertools
import math
from dataclasses import dataclass

from tests.lab.plan.topology import FALLBACK, MAIN

RESUME_LIMIT_S = 10
# Silence that a fault caused may be noticed this long after the fault itself is over.
_NOTICE_S = 3
# Pages that were on their way as a fault landed have been installed by this long afterwards.
_DRAIN_S = 0.5


@dataclass
class Outage:
    """Faults on one migration's path that overlap, taken together."""

    began: float
    healed: float  # the moment from which the resume is timed
    over: float  # by when the lab knew it to have healed
    # The fault broke the old channel, whose last bytes may still be installed.
    needs_new_epoch: bool
    # When a hang ended; a channel that neither side closed works again then.
    thaws: float = math.inf


class Recovery:
    def __init__(self, history, migration):
        self._history = history
        self.migration = migration
        self.resume_s = []
        self.unblock_s = []
        self.disturbed = []  # (from, to): a fault, or the recovery from it
        self.arrival = history.arrival(migration)
        self.blackout = self._blackout()
        offered, closed = migration.lines[0]["time"], migration.closed
        faults = [
            fault
            for fault in history.faults
            if fault.ended >= offered and fault.began <= closed
            if fault.on_path_of(migration)
        ]
        lasting = [f for f in faults if _only_slows(f) or _breaks_one_network(f)]
        self.disturbed += [(fault.began, fault.ended) for fault in lasting]
        outages = self._outages(faults)
        for outage, following in zip(outages, outages[1:] + [None]):
            self._measure(outage, following.began if following else math.inf)

    def pauses(self):
        """(from, to, whether a fault explains it) for each channel that either side gave up."""
        given_up = {}
        for line in self.migration.of("paused"):
            given_up.setdefault(line["epoch"], line["time"])
        agreed = self.migration.of("reconciled", "started", "flowing")
        for epoch, began in given_up.items():
            later = [line["time"] for line in agreed if line["epoch"] > epoch]
            ended = min([*later, self.migration.closed, self._history.end])
            explained = any(a <= began <= b + _NOTICE_S for a, b in self.disturbed)
            yield began, max(began, ended), explained

    def excuses(self):
        """(from, to) for each time that this migration's path was broken or slow, even before or
        after the move."""
        faults = [fault for fault in self._history.faults if fault.on_path_of(self.migration)]
        slow = [(fault.began, fault.ended) for fault in faults if _only_slows(fault)]
        return slow + [(outage.began, outage.over) for outage in self._outages(faults)]

    def _outages(self, faults):
        faults = [fault for fault in faults if not _only_slows(fault)]
        outages = [self._outage(fault) for fault in faults if not self._missed_channel(fault)]
        on_main, on_fallback = (
            [fault for fault in faults if _breaks_one_network(fault) and network in fault.networks]
            for network in (MAIN, FALLBACK)
        )
        for one, other in itertools.product(on_main, on_fallback):
            began, over = max(one.began, other.began), min(one.ended, other.ended)
            if began < over:  # the path has neither network
                outages.append(
                    Outage(began, max(began, min(one.ending, other.ending)), over, False)
                )
        return _merged(outages)

    def _missed_channel(self, fault):
        """Whether the fault hit one of two networks while the migration was using the other."""
        if not fault.leaves_a_network:
            return False
        used = self.migration.of("started", "flowing", "reconciled")
        epoch = max((line["epoch"] for line in used if line["time"] <= fault.began), default=None)
        until = math.inf if fault.do == "reset" else fault.ending
        return any(
            line["epoch"] == epoch and fault.landed + _DRAIN_S < line["time"] < until
            for line in self.migration.of("flowing", "progress", "finished")
        )

    def _must_switch_network(self, fault):
        """Whether the move must switch networks. One that has not committed may wait for the main
        network instead."""
        committed = self.migration.first("committed", "started") < fault.ending
        return fault.leaves_a_network and (committed or MAIN not in fault.networks)

    def _blackout(self):
        """From the last access on the source to the release on the destination."""
        lives = self._history.lives[self.migration.vm]
        for before, record in zip(lives, lives[1:]):
            if record is self.arrival:
                return quiet_from(before.runs[-1]) or before.last_sign_of_life, record.runs[0].start
        return None

    def _outage(self, fault):
        if fault.do in ("hang", "reset") or self._must_switch_network(fault):
            thaws = math.inf if fault.do == "reset" else fault.ending
            return Outage(fault.began, fault.began, fault.landed, True, thaws)
        healed = fault.ending
        if fault.do in ("power_off", "kill_guest"):
            healed = math.inf  # one of its two images is gone, so nothing resumes
        elif fault.do == "crash":
            hosts = fault.machines.intersection(self.migration.pair)
            healed = max(self._history.agent_up(host, fault.ending) for host in hosts)
            healed = fault.ending if healed == math.inf else healed
        return Outage(fault.began, healed, max(healed, fault.ended), False)

    def _measure(self, outage, breaks_again):
        migration = self.migration
        # A hung channel that is still trusted at the commit interrupts the guest from then on.
        hung_early = outage.needs_new_epoch and migration.first("prepared") < outage.over
        if migration.in_flight_from > outage.over + (_NOTICE_S if hung_early else 0):
            self.disturbed.append((outage.began, outage.over))
            return
        since = max(outage.healed, migration.in_flight_from)
        if since >= min(migration.closed, self._history.end):
            self.disturbed.append((outage.began, outage.over))
            return
        resumed = self._claimed(outage, since, breaks_again)
        if not self._history.on_many_machines:  # in runs that record no evidence from the kernel
            resumed = self._history.evidence.confirm(resumed, since, migration, self.arrival)
        resumed = min(resumed, self._history.end)
        if breaks_again < min(resumed, since + RESUME_LIMIT_S):
            self.disturbed.append((outage.began, breaks_again))
            return
        self.resume_s.append(resumed - since)
        # A hang is timed from its start, even though no vCPU is blocked yet then.
        blocked_by = resumed if outage.needs_new_epoch else since
        freed = [end for start, end in self._blocked() if start <= blocked_by and end > since]
        if freed and breaks_again >= min(max(freed), since + RESUME_LIMIT_S):
            self.unblock_s.append(max(freed) - since)
        self.disturbed.append((outage.began, max([resumed, *freed])))

    def _claimed(self, outage, since, breaks_again):
        """When the migration resumed, according to the agents' logs."""
        installs = self.migration.of("flowing", "progress", "finished")
        old_epoch = self._epoch_hit(outage, installs) if outage.needs_new_epoch else -1
        times = [l["time"] for l in installs if l["time"] >= since and l["epoch"] > old_epoch]
        thawed = [l["time"] for l in installs if l["time"] >= max(since, outage.thaws)]
        pauses = [l["time"] for l in self.migration.of("paused") if l["epoch"] >= old_epoch]
        given_up = min(pauses, default=math.inf)
        # A channel survived a hang if it delivered pages long afterwards, or lasted until the next
        # fault.
        delivered = any(outage.thaws + _NOTICE_S < time < given_up for time in thawed)
        if delivered or given_up >= breaks_again:
            times += [time for time in thawed if time < given_up - _NOTICE_S]
        return min([*times, self.migration.closed])

    def _epoch_hit(self, outage, installs):
        used = self.migration.of("started", "flowing", "reconciled")
        # Injecting a fault takes a while, and a resume can be quicker. A channel opened in that
        # time escaped the fault if it still delivers long afterwards, or to the end, with the fault
        # in force.
        spared = {
            l["epoch"]
            for l in installs
            if l["time"] > outage.over + _NOTICE_S or l["event"] == "finished"
            if l["time"] < outage.thaws
        } - {l["epoch"] for l in used if l["time"] <= outage.began}
        hit = (l["epoch"] for l in used if l["time"] <= outage.over)
        return max((epoch for epoch in hit if epoch not in spared), default=-1)

    def _blocked(self):
        if not self.arrival:
            return []
        endless = [(since, self._history.end) for since, _ in self.arrival.blocked]
        return self.arrival.waits + endless + [self.blackout or (0, 0)]


def quiet_from(run):
    """When a stopped run last did anything. An idle guest has only its stop to go by."""
    return run.stop and (run.last_access or run.stop)


def overlap_s(start, end, spans):
    """How much of one span the others cover."""
    covered, reached = 0, start
    for a, b in sorted(spans):
        a, b = max(a, reached), min(b, end)
        if b > a:
            covered, reached = covered + b - a, b
    return covered


def longest_gap_s(start, end, spans):
    """The longest stretch of one span that the others leave uncovered."""
    longest, reached = 0, start
    for a, b in sorted(spans):
        longest, reached = max(longest, min(a, end) - reached), max(reached, b)
    return max(longest, end - reached)


def _only_slows(fault):
    return fault.do == "slow" and fault.loss_percent < 100


def _breaks_one_network(fault):
    return fault.leaves_a_network and fault.do not in ("hang", "reset")


def _merged(outages):
    merged = []
    for outage in sorted(outages, key=lambda outage: outage.began):
        if not merged or outage.began > merged[-1].over:
            merged.append(outage)
        elif outage.healed > merged[-1].healed:
            outage.began = merged[-1].began
            merged[-1] = outage
    return merged
