"""Boils one machine's folder of six_controllers.py down to a JSON object."""

import collections
import json
import sys
from pathlib import Path

from tests.lab.records import Records, parse_lines

records = Records(sys.argv[1])
each_second = collections.defaultdict(collections.Counter)
rare, unreachable = [], []
for log in Path(sys.argv[1]).glob("c?.log"):
    for line in parse_lines(log.read_bytes().splitlines()):
        at, event, state = line["time_ns"] / 1e9, line["event"], line.get("state")
        each_second[f"{event} {state}"][int(at)] += 1
        if state == "unreachable":
            unreachable.append([at, line["host"], line["term"], line["message"].partition(";")[2]])
        elif event not in ("host", "migration", "patch_started", "concern", "job"):
            rare.append(line | {"log": log.stem})
found = {kind: records.read(kind) for kind in ("report", "status", "kill", "probes", "etcd")}
found["threads"] = [
    line | {"threads": {k: v for k, v in line["threads"].items() if v[0] > 2e8}}
    for line in records.read("threads")
]
print(json.dumps(found | {"each_second": each_second, "rare": rare, "unreachable": unreachable}))
