"""Joins the machines' records into those of one run, on the first machine's clock."""

import json
import shutil

from tests.lab.check import guest_record
from tests.lab.errors import LabError
from tests.lab.plan import Plan
from tests.lab.records import Records, parse_lines
from tests.lab.share import outside
from tests.lab.share.clock import Correction
from tests.lab.share.layout import Layout

_KINDS = "answers calls copies cores counters exits job losses moves patches plain_tcp silences status time_tables usage".split()
_TIME_KEYS = ("time", "asked", "began")


def merge(folders, faults_path, merged):
    shares = _by_index([Records(folder) for folder in folders])
    shutil.copy(shares[0].folder / "scenario.json", merged.folder)
    about = shares[0].read("share")[0]
    plan = Plan.load(merged.folder / "scenario.json")
    layout = Layout(
        plan.topology, about["addresses"], about["controllers_from"], about["racks_from"]
    )
    of_hosts = {name: place.address for name, place in plan.topology.hosts.items()}
    merged.add("addresses", of_hosts=of_hosts, of_machines=layout.addresses)
    faults = outside.read(faults_path, layout) if faults_path else ()
    outside.write_down(faults, layout, merged)
    gone = {
        i for fault in faults if fault.do == "power_off" and not fault.end for i in fault.machines
    }
    for index, share in enumerate(shares):
        if index not in gone and not _moment(share, "recorded"):
            raise LabError(f"machine {index} did not finish its share, and no fault ended it")

    clocks = [Correction(share.read("clock")) for share in shares]
    merged.guests_dir.mkdir()
    for share, clock in zip(shares, clocks):
        _copy(share, clock, merged)
    for name in ("job_start", "job_end"):
        line = _moment(shares[0], name)
        sent = {i: _sent_by(*share, line["time"]) for i, share in enumerate(zip(shares, clocks))}
        merged.add("moments", **line, sent=sent)
    ends = [(_moment(share, "end"), clock) for share, clock in zip(shares, clocks)]
    merged.add(
        "moments",
        moment="end",
        time=max(clock.seconds(line["time"]) for line, clock in ends if line),
        clock_doubt_s=sum(sorted(clock.doubt_s for clock in clocks)[-2:]),
    )


def _by_index(shares):
    found = {line["index"]: share for share in shares for line in share.read("share")}
    if 0 not in found:
        raise LabError("the first machine's records are missing")
    count = len(found[0].read("share")[0]["addresses"])
    scenario = found[0].folder.joinpath("scenario.json").read_text()
    for index in range(count):
        if index not in found:
            raise LabError(f"the records of machine {index} are missing")
        if found[index].folder.joinpath("scenario.json").read_text() != scenario:
            raise LabError(f"machine {index} ran another scenario")
    return [found[index] for index in range(count)]


def _moment(share, name):
    return next((line for line in share.read("moments") if line["moment"] == name), None)


def _sent_by(share, clock, moment):
    lines = share.read("traffic")
    nearest = min(lines, key=lambda line: abs(clock.seconds(line["time"]) - moment), default=None)
    return nearest["sent"] if nearest else 0


def _copy(share, clock, merged):
    for kind in _KINDS:
        for line in share.read(kind):
            merged.add(kind, **line | {k: clock.seconds(line[k]) for k in _TIME_KEYS if k in line})
    for path in share.folder.glob("logs/*.log"):
        with open(path, "rb") as lines, open(merged.log_path(path.stem), "w") as log:
            for line in parse_lines(lines):
                line["time_ns"] = clock.nanoseconds(line.get("time_ns", 0))
                print(json.dumps(line), file=log)
    for path in share.guests_dir.glob("*.record"):
        corrected = guest_record.retimed(path.read_bytes(), clock.nanoseconds)
        merged.guests_dir.joinpath(path.name).write_bytes(corrected)
