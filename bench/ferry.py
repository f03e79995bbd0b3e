"""Runs Ferry in its lab: this tree's, or the previous release's."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from bench import footprint
from tests.lab import system
from tests.lab.check import figures
from tests.lab.check.history import History
from tests.lab.records import Records

_WORK = system.REPOSITORY / "build/bench"

PREVIOUS_COMMIT = "3ba5b251"  # the last of 0.4, which runs beside this release
COMMIT_OF_0_3 = "3884011"
FIRST_COMMIT = "9ddc473"  # the first that ran the main job


def build(commit):
    """Builds another commit's programs, and returns its tree."""
    tree = _WORK / commit
    if not tree.exists():
        archive = subprocess.check_output(["git", "archive", commit], cwd=system.REPOSITORY)
        tree.mkdir(parents=True)
        subprocess.run(["tar", "-xC", tree], input=archive, check=True)
    subprocess.run([tree / "dev", "build", "programs"], check=True)
    return tree


def _build_as_dense():
    _WORK.mkdir(parents=True, exist_ok=True)
    source, library = Path(__file__).with_name("as_dense.c"), _WORK / "as_dense.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", library], check=True)
    return library


def in_mode(mode):
    return lambda trial: _run(trial, mode)


def _run(trial, mode):
    # The logs go to memory, as they do in a run that doesn't keep them.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        report_path, kept = Path(folder, "report.json"), Path(folder, "records")
        scenario = Path(folder, "scenario.json")
        scenario.write_text(json.dumps(trial.plan.document))
        is_first = trial.system == "first"
        lab = "lab" if is_first else "tests.lab"
        command = [sys.executable, "-m", lab, "run", scenario, f"--seed={trial.seed}"]
        command += [f"--mode={mode}", f"--report={report_path}", f"--keep={kept}"]
        tree, environment = trial.older_tree, dict(os.environ)
        if tree:
            environment |= {"PYTHONPATH": str(tree), "FERRY_BIN": str(tree / "build/release/bin")}
        if trial.case.whole_handover and not trial.system.startswith(("0.3", "first")):
            command.append("--whole-handover")
        if trial.case.tracks_holes:
            environment["LD_PRELOAD"] = str(_build_as_dense())
        done = subprocess.run(command, cwd=tree, env=environment, capture_output=True, text=True)
        if done.returncode != 0 and kept.exists():
            name = f"failed-{trial.case.name}-{trial.system}-{trial.seed}"
            shutil.rmtree(_WORK / name, ignore_errors=True)
            shutil.copytree(kept, _WORK / name)
        if not report_path.exists() or not report_path.stat().st_size:
            return {"violations": done.stderr.strip().rpartition("\n")[2] or "the lab broke off"}
        report = json.loads(report_path.read_text())
        report["violations"] = "; ".join(report["violations"])
        report["wire_gib"] = report["wire_bytes"] / 2**30
        if is_first:  # its records have another format
            return _flat(report)
        # The previous release's report lacks some figures, but its guests' records have them.
        report |= figures.of_lost_time(History(Records(kept)))
        if report["page_bytes"] and report["job_s"]:
            report["data_gbit"] = report["page_bytes"] * 8e-9 / report["job_s"]
            reserving = report["reserve_cpu_s_per_gib"]
            report["moving_cpu_s_per_gib"] = report["agent_cpu_s_per_gib"] - reserving
            report["wire_over_data"] = report["wire_bytes"] / report["page_bytes"]
        return _flat(report) | {
            "page_faults": report["fault_wait_us"]["count"],
            "agent_mib_per_migration": footprint.mib_per_migration(Records(kept)),
        }


def _flat(report):
    """Its figures by their paths. A spread with no samples gives none."""
    spreads = {k: v for k, v in report.items() if isinstance(v, dict) and v.get("count")}
    return report | {f"{k}.{part}": v[part] for k, v in spreads.items() for part in v}
