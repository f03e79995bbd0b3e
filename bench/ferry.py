"""Runs Ferry in this tree's lab, whichever commit its programs come from."""

import copy
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from bench import footprint, outages
from tests.lab import system
from tests.lab.records import Records

# The first working version, and the last one that was tested only on quiet links.
OLDER_VERSIONS = {"first": "9ddc473", "previous": "d9a3d6e"}
_WORK = system.REPOSITORY / "build/bench"


def build(commit):
    """Builds another commit's programs, and returns their folder."""
    tree = _WORK / commit
    if not tree.exists():
        archive = subprocess.check_output(["git", "archive", commit], cwd=system.REPOSITORY)
        tree.mkdir(parents=True)
        subprocess.run(["tar", "-xC", tree], input=archive, check=True)
    subprocess.run([tree / "dev", "build", "programs"], check=True)
    return tree / "build" / os.environ.get("PRESET", "release") / "bin"


def current(mode):
    return lambda trial: _run(trial, trial.plan.document, mode, os.environ)


def version_of(system_name):
    return system_name.removesuffix("-hybrid")


def older(trial):
    """Older guests can't clear pages, so they make ordinary writes instead."""
    document = copy.deepcopy(trial.plan.document)
    for group in document["guests"]:
        group.get("workload", {}).pop("zeroing_percent", None)
    mode = "hybrid" if trial.system.endswith("-hybrid") else "postcopy"
    return _run(trial, document, mode, os.environ | {"FERRY_BIN": str(trial.programs)})


def _run(trial, document, mode, environment):
    # The logs go to memory, as they do in a run that doesn't keep them.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        report_path, kept = Path(folder, "report.json"), Path(folder, "records")
        scenario = Path(folder, "scenario.json")
        scenario.write_text(json.dumps(document))
        command = [sys.executable, "-m", "tests.lab", "run", scenario, f"--seed={trial.seed}"]
        command += [f"--mode={mode}", f"--report={report_path}", f"--keep={kept}"]
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
        if done.returncode != 0 and kept.exists():
            name = f"failed-{trial.case.name}-{trial.system}-{trial.seed}"
            shutil.rmtree(_WORK / name, ignore_errors=True)
            shutil.copytree(kept, _WORK / name)
        if not report_path.exists() or not report_path.stat().st_size:
            return {"violations": done.stderr.strip().rpartition("\n")[2] or "the lab broke off"}
        report = json.loads(report_path.read_text())
        return _flat(report) | {
            "violations": "; ".join(report["violations"]),
            "wire_gib": report["wire_bytes"] / 2**30,
            "outage_s.mean": outages.mean_outage_s(Records(kept)),
            "agent_mib_per_migration": footprint.mib_per_migration(Records(kept)),
        }


def _flat(report):
    """Its figures by their paths. A spread with no samples gives none."""
    spreads = {k: v for k, v in report.items() if isinstance(v, dict) and v.get("count")}
    return report | {f"{k}.{part}": v[part] for k, v in spreads.items() for part in v}
