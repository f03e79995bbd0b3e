"""Reads every copy of every disk back, and judges the sixth promise.

    read_back.py survey DISKS RECORDS >SURVEY     on each machine, once its share has been stopped
    read_back.py list SURVEY... >WANTED           once
    read_back.py read DISKS WANTED >READ          on each machine
    read_back.py judge WANTED READ...             once

A copy on which a guest ever ran must have every write that the guest had flushed by the time it
left that copy. So a start from a stale copy shows even if those blocks were written again later.
"""

import collections
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from marks import read_marks
from tests.lab import system
from tests.lab.check import guest_record
from tests.lab.records import Records

PLACE = ("uid", "host", "generation")


def survey(disks, folder):
    records, copies = Records(folder), []
    for pool in Path(disks).glob("*.pool"):
        for name, state in read_marks(pool, {}).items():
            uid, generation, move = name.split("@")
            where = {"host": pool.stem, "folder": name, "state": state, "move": move}
            copies.append({"uid": uid, "generation": int(generation)} | where)
    lives = [
        {"vm": r.vm, "host": r.host, "generation": r.generation, "saved": r.disk_writes_saved}
        | {"start": r.runs[0].start, "end": r.last_sign_of_life, "dropped": r.events_dropped}
        for r in guest_record.read_all(records.guests_dir)
        if r.runs
    ]
    events = [
        line | {"host": pool.stem}
        for pool in Path(disks).glob("*.pool")
        for line in records.read_log(pool.stem)
        if line.get("event") not in ("progress", "flowing")
    ]
    kinds = "calls safety copies cuts canaries answers evacuations exits".split()
    found = {kind: records.read(kind) for kind in kinds}
    found["calls"] = [call for call in found["calls"] if call["path"] == "/v1/vms"]
    return found | {"disks": copies, "lives": lives, "events": events}


def join(*surveys):
    whole = collections.defaultdict(list)
    for path in surveys:
        for kind, lines in json.loads(Path(path).read_text()).items():
            whole[kind] += lines
    calls = whole.pop("calls")
    asked = {call["body"]["id"]: call["body"] for call in calls}
    moved = {line.get("migration"): line.get("vm") for line in whole["events"]}
    names = {copy["uid"]: moved[copy["move"]] for copy in whole["disks"] if copy["move"] in moved}
    names |= {call["answer"].get("uid"): call["body"]["id"] for call in calls}
    whole["lives"] = [life for life in whole["lives"] if "disk_mib" in asked[life["vm"]]]
    for copy in whole["disks"]:
        copy["vm"] = names[copy["uid"]]
        lives = [life for life in whole["lives"] if life["vm"] == copy["vm"]]
        copy["workload"] = asked[copy["vm"]]["workload"]
        # An aborted move leaves a copy with the generation of the next move, whose id is higher.
        twins = [c for c in whole["disks"] if all(c[k] == copy[k] for k in PLACE)]
        copy["ran"] = copy["move"] == max(twin["move"] for twin in twins) and any(
            (life["host"], life["generation"]) == (copy["host"], copy["generation"])
            for life in lives
        )
        earlier = [life["saved"] for life in lives if life["generation"] <= copy["generation"]]
        copy["saved"] = max(earlier, default=0)
    return whole


def read(disks, wanted):
    def verify(copy):
        path = Path(disks, f"{copy['host']}.pool", copy["folder"], "disk0")
        command = [system.program("ferry-verify"), "--disk", path]
        command += ["--workload", json.dumps(copy["workload"])]
        done = subprocess.run([*command, f"--saved-writes={copy['saved']}"], capture_output=True)
        return f"{copy['host']}/{copy['folder']}", json.loads(done.stdout)

    copies = json.loads(Path(wanted).read_text())["disks"]
    here = [copy for copy in copies if Path(disks, f"{copy['host']}.pool").exists()]
    with ThreadPoolExecutor(8) as pool:
        return dict(pool.map(verify, here))


def judge(wanted, *reads):
    whole, counts, breaches = json.loads(Path(wanted).read_text()), collections.Counter(), []
    verdicts = {k: v for path in reads for k, v in json.loads(Path(path).read_text()).items()}
    states = {line["vm"]: line["state"] for line in whole["answers"]}
    for vm in sorted({life["vm"] for life in whole["lives"]}):
        lives = sorted((x for x in whole["lives"] if x["vm"] == vm), key=lambda x: x["start"])
        copies = sorted((c for c in whole["disks"] if c["vm"] == vm), key=lambda c: c["generation"])
        true = [copy for copy in copies if copy["state"] in ("CURRENT", "LEAVING")]
        marks = "+".join(copy["state"] for copy in true)
        counts[f"guests that ended {states.get(vm)}, with marks {marks}"] += 1
        counts["confirmed writes"] += (saved := max(life["saved"] for life in lives))
        counts["starts after a move"] += len(lives) - 1
        counts["records with dropped events"] += sum(life["dropped"] > 0 for life in lives)
        if any(old["generation"] >= new["generation"] for old, new in zip(lives, lives[1:])):
            breaches.append(f"{vm} started from a copy that was not newer")
        if not true or any(copy["state"] == "CURRENT" for copy in true[:-1]):
            breaches.append(f"the marks of {vm} name no one true copy: {marks}")
        elif true[-1]["generation"] < lives[-1]["generation"] or true[-1]["saved"] != saved:
            breaches.append(f"the true copy of {vm} is older than its last run")
        for copy in copies:
            if copy["ran"] or copy in true:
                verdict = verdicts[f"{copy['host']}/{copy['folder']}"]
                counts["copies read back"] += 1
                if not verdict["ok"]:
                    breaches.append(f"{copy['host']}/{copy['folder']} {copy['state']}: {verdict}")
        counts["copies that ran and are gone"] += len(lives) - sum(c["ran"] for c in copies)
    for line in whole["copies"]:
        if line["replay"].get("error") == "the guest has not started":
            counts[f"waiting processes kept for guests that ended {states[line['vm']]}"] += 1
            continue
        counts["living guests replayed"] += 1
        if not line["replay"]["ok"]:
            breaches.append(f"{line['vm']} on {line['host']}: {line['replay']}")
    for line in whole["safety"]:
        held = "+".join(sorted(set(line["marks"].values()) & {"LEAVING", "CURRENT"})) or "neither"
        if line["agent_safe"] or line["api_safe"]:
            counts[f"hosts seen safe, with {held}"] += 1
            if "LEAVING" in held:
                breaches.append(f"safe to reboot with a copy in doubt: {line}")
        elif line["cordoned"] and line["is_empty"]:
            counts[f"hosts seen empty and cordoned but not safe, with {held}"] += 1
    counts.update(f"canaries that said {line['said']}" for line in whole["canaries"])
    counts.update(cuts=len(whole["cuts"]), programs_that_died=len(whole["exits"]))
    return {"counts": dict(sorted(counts.items())), "breaches": breaches}


action = {"survey": survey, "list": join, "read": read, "judge": judge}[sys.argv[1]]
print(json.dumps(action(*sys.argv[2:]), indent=1 if action is judge else None))
