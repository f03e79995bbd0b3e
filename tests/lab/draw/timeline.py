"""A run's faults, progress and migrations on one axis of time, as SVG."""

import collections
import itertools
from html import escape

from tests.lab.check.recovery import Recovery
from tests.lab.fleet import targets

_WIDTH, _LEFT, _RIGHT = 1200, 190, 24
_ROW, _CURVE, _HEADING = 20, 70, 34
# Rows shrink to fit this height, and lose their labels once those would be too small to read.
_ALL_MIGRATIONS, _LEAST_LABELLED_ROW = 900, 11
_PAGES_IN_GIB = 2**18
_TICK_STEPS_S = (0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1800, 3600)


def _tag(name, content="", kind="", tip="", **attributes):
    given = {key: round(v, 1) if isinstance(v, float) else v for key, v in attributes.items()}
    listed = "".join(f' {key}="{value}"' for key, value in given.items())
    title = f"<title>{escape(tip)}</title>" if tip else ""
    return f'<{name} class="{kind}"{listed}>{title}{escape(content)}</{name}>'


class Timeline:
    def __init__(self, history):
        self._history = history
        self._start = history.job_start
        ends = [fault.ended for fault in history.faults] + [m.closed for m in history.migrations]
        self._end = max(time for time in [history.job_end, *ends] if time <= history.end)
        self._parts = []
        self._y = 24

    def svg(self):
        recoveries = [Recovery(self._history, m) for m in self._history.migrations]
        self._draw_faults()
        self._draw_curves(recoveries)
        self._draw_migrations(recoveries)
        body = "\n".join([*self._axis(), *self._parts])
        return f'<svg viewBox="0 0 {_WIDTH} {self._y + 28:.0f}" aria-label="Timeline">{body}</svg>'

    def _x(self, time):
        share = (time - self._start) / (self._end - self._start)
        return _LEFT + min(max(share, 0), 1) * (_WIDTH - _LEFT - _RIGHT)

    def _axis(self):
        length_s = self._end - self._start
        step_s = next((step for step in _TICK_STEPS_S if length_s / step < 14), length_s)
        for index in range(int(length_s / step_s) + 1):
            x = self._x(self._start + index * step_s)
            yield _tag("line", kind="grid", x1=x, x2=x, y1=20, y2=self._y + 6)
            for y in (12, self._y + 22):
                yield _tag("text", f"{index * step_s:g} s", "tick", x=x, y=y)

    def _heading(self, text):
        self._y += _HEADING
        self._parts.append(_tag("text", text, "heading", x=0, y=self._y - 10))

    def _label(self, text, height):
        short = text if len(text) < 32 else text[:30] + "…"
        self._parts.append(_tag("text", short, tip=text, x=0, y=self._y + height / 2 + 4))

    def _bar(self, kind, began, ended, height, tip):
        ended = min(ended, self._end)
        tip += f": at {began - self._start:.2f} s"
        tip += f" for {ended - began:.2f} s" if ended > began else ""
        x, gap = self._x(began), min(3, height / 8)
        place = {"x": x, "y": self._y + gap, "height": height - 2 * gap}
        self._parts.append(_tag("rect", "", kind, tip, width=max(self._x(ended) - x, 2.0), **place))

    def _draw_faults(self):
        rows = collections.defaultdict(list)
        for fault in self._history.faults:
            name = f"{fault.do} {targets.describe(fault.targets)}"
            rows[name].append(("fault", fault.began, fault.ended, name))
        for line in self._history.elections:
            if self._start < (time := line["time_ns"] / 1e9) < self._end:
                rows["new leader"].append(("leader", time, time, line["message"]))
        if rows:
            self._heading("Faults")
        for name, bars in rows.items():
            self._label(name, _ROW)
            for kind, began, ended, tip in bars:
                self._bar(kind, began, ended, _ROW, tip)
            self._y += _ROW

    def _draw_curves(self, recoveries):
        self._heading("The job")
        arrivals, flights, pauses = [], [], []
        for recovery in recoveries:
            migration, before = recovery.migration, 0
            for line in migration.of("progress", "finished"):
                pages = line.get("data_pages_arrived", before)
                arrivals.append((line["time"], (pages - before) / _PAGES_IN_GIB))
                before = pages
            in_flight_from, landed = self._history.flight(migration)
            flights += _steps([(in_flight_from, landed)])
            pauses += _steps(
                (max(a, in_flight_from), min(b, landed)) for a, b, _ in recovery.pauses()
            )
        self._curve("arrived", "arrived: {:,.1f} GiB", arrivals)
        self._curve("flying", "in flight: at most {}", flights)
        self._curve("held", "paused: at most {}", pauses)

    def _curve(self, kind, label, changes):
        changes.sort()
        levels = list(itertools.accumulate(change for _, change in changes))
        peak, floor = max(levels, default=0), self._y + _CURVE - 10
        at_pixel = collections.defaultdict(list)
        for (time, _), level in zip(changes, levels):
            at_pixel[round(self._x(time))].append(level)
        rise = (_CURVE - 10) / (peak or 1)
        steps = "".join(
            f"H{x}V{floor - max(seen) * rise:.1f}V{floor - seen[-1] * rise:.1f}"
            for x, seen in at_pixel.items()
        )
        self._label(label.format(peak), _CURVE - 10)
        outline = f"M{_LEFT} {floor}{steps}H{_WIDTH - _RIGHT}V{floor}"
        self._parts.append(_tag("path", kind=f"curve {kind}", d=outline))
        self._y += _CURVE

    def _draw_migrations(self, recoveries):
        self._heading(f"Migrations ({len(recoveries)})")
        height = min(_ROW, max(2, _ALL_MIGRATIONS / max(len(recoveries), 1)))
        for recovery in sorted(
            recoveries, key=lambda r: min(r.migration.in_flight_from, r.migration.closed)
        ):
            self._draw_migration(recovery, height)
            self._y += height

    def _draw_migration(self, recovery, height):
        migration = recovery.migration
        name = f"{migration.vm}  {migration.source} → {migration.destination}"
        if height >= _LEAST_LABELLED_ROW:
            self._label(name, height)

        def bar(kind, began, ended, tip):
            self._bar(kind, began, ended, height, f"{name}, {tip}")

        in_flight_from, landed = self._history.flight(migration)
        bar("preparing", migration.lines[0]["time"], min(in_flight_from, landed), "preparing")
        if in_flight_from < landed:
            bar("moving", in_flight_from, landed, "in flight")
        for began, ended, explained in recovery.pauses():
            bar("paused", began, ended, "paused" if explained else "paused with no fault")
        stale = collections.defaultdict(list)
        for line in migration.of("stale_frame"):
            stale[line["frame_epoch"]].append(line["time"])
        for epoch, times in stale.items():
            bar("stale", times[0], times[0], f"frames of epoch {epoch} rejected ({len(times)})")
        lost_at = self._history.reported_lost.get(migration.vm)
        if lost_at and migration is self._history.migrations_of[migration.vm][-1]:
            place = {"x": self._x(lost_at) + 3, "y": self._y + height / 2 + 4}
            self._parts.append(
                _tag("text", "✕ lost", "lost", f"{migration.vm} reported lost", **place)
            )


def _steps(spans):
    return [step for began, ended in spans if began < ended for step in ((began, 1), (ended, -1))]
