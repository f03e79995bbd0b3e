"""A run's report and timeline as one HTML page that needs no other file."""

from html import escape
from pathlib import Path
from string import Template

from tests.lab.check import figures, report
from tests.lab.check.history import History
from tests.lab.draw.timeline import Timeline

_TEMPLATE = Path(__file__).with_name("page.html")


def _number(value):
    return "–" if value is None else f"{value:,.0f}" if value >= 1000 else f"{value:.4g}"


def _row(name, *values):
    return f"<tr><th>{name}</th>{''.join(f'<td>{_number(value)}</td>' for value in values)}</tr>"


def _promise(promise, held):
    kind, word = ("good", "✓ held") if held else ("bad", "✕ broken")
    return f'<li><b class="{kind}">{word}</b> {escape(promise)}</li>'


def html(records):
    found, history = report.make(records), History(records)
    return Template(_TEMPLATE.read_text("utf-8")).substitute(
        name=escape(found["name"]),
        why=escape(history.plan.scenario.why),
        mode=found["mode"],
        seed=found["seed"],
        verdict="✓ passed" if found["ok"] else "✕ failed",
        verdict_kind="good" if found["ok"] else "bad",
        violations="".join(f"<li>{escape(text)}</li>" for text in found["violations"]),
        promises="".join(_promise(*item) for item in found["promises"].items()),
        job_s=f"{found['job_s']:.1f}",
        stall_s=f"{found['stall_s']['mean']:.3f}",
        resume_s=f"{found['resume_s']['max']:.2f} s" if found["resume_s"]["count"] else "–",
        timeline=Timeline(history).svg(),
        spreads="".join(_row(name, *found[name].values()) for name in figures.SPREADS),
        numbers="".join(_row(name, found[name]) for name in figures.NUMBERS),
        **found["guests"],
    )
