"""Decides which losses of guests the injected faults explain."""

import math


def fatal_fault(history, vm):
    """The first fault that destroyed memory on which the guest then depended, or None."""
    fatal = (
        f for f in history.deadly_faults if _ran_there(history, vm, f) or _split(history, vm, f)
    )
    return min(fatal, key=lambda fault: fault.began, default=None)


def killed_source(history, vm, fault):
    """The migration whose source the fault destroyed while pages were missing, or None."""
    for migration in history.migrations_of[vm]:
        # Pages that were on their way may yet have completed it, and then nothing was lost.
        if fault.destroys(migration.source, vm) and not migration.has("finished"):
            if _committed(migration, fault) and not _image_survives(migration, fault):
                return migration
    return None


def _image_survives(migration, fault):
    """A guest that has started elsewhere needs only its source's image, which outlives processes."""
    started = migration.has("started") and migration.first("committed") <= fault.began
    return fault.do == "kill_guest" and started


def _ran_there(history, vm, fault):
    """A guest that is stopped for a handover depends on its host until the commit."""
    for record in history.lives[vm]:
        if fault.destroys(record.host, vm) and record.runs[0].start <= fault.landed:
            commits = [
                migration.first("committed", "started")
                for migration in history.migrations_of[vm]
                if migration.source == record.host and not _taken_back(migration)
                if migration.first("committed", "started") >= record.runs[0].start
            ]
            if min(commits, default=math.inf) >= fault.landed:
                return True
    return False


def _split(history, vm, fault):
    return killed_source(history, vm, fault) or any(
        fault.destroys(migration.destination, vm)
        and _committed(migration, fault)
        and migration.first("finished") >= fault.began
        for migration in history.migrations_of[vm]
    )


def _committed(migration, fault):
    taken_back = _taken_back(migration) and migration.closed < fault.began
    return migration.first("committed", "started") <= fault.landed and not taken_back


def _taken_back(migration):
    ends = migration.of("ended")
    return any(line["role"] == "source" and line["result"] == "aborted" for line in ends)
