"""The faults that were done to whole machines, by whatever means their owner has."""

import json
from dataclasses import dataclass

from tests.lab.errors import LabError
from tests.lab.plan.schema import key, list_of, number, one_of, record, refuse, whole

# Whoever did the faults had a clock of their own.
_CLOCK_SLACK_S = 0.1


@dataclass(frozen=True, kw_only=True)
class OutsideFault:
    """`start` and `end` are each two Unix times, between which the change came."""

    do: str = key(one_of("cut", "pause", "power_off"))
    machines: tuple = key(list_of(whole()))
    start: tuple = key(list_of(number()))
    end: tuple | None = key(list_of(number()), None)


def read(path, layout):
    try:
        faults = list_of(record(OutsideFault))(json.loads(path.read_text()), "faults")
    except ValueError as error:
        raise LabError(f"can't read {path}: {error}") from None
    for place, fault in enumerate(faults):
        if any(len(span) != 2 or span[0] > span[1] for span in (fault.start, fault.end) if span):
            refuse(f"faults[{place}]", "'start' and 'end' must each be two times, in order")
        if not layout.on(fault.machines):
            refuse(f"faults[{place}]", "nothing runs on those machines")
    return faults


def write_down(faults, layout, records):
    """As the lab records the faults that it does itself."""
    for place, fault in enumerate(faults):
        target = "+".join(layout.on(fault.machines))
        facts = {"do": fault.do, "targets": [target], "unforeseen": True}
        records.add("faults", id=place, **facts, **_widened(fault.start))
        if fault.end:
            records.add("fault_ends", id=place, **_widened(fault.end))


def _widened(span):
    return {"time": span[0] - _CLOCK_SLACK_S, "done": span[1] + _CLOCK_SLACK_S}
