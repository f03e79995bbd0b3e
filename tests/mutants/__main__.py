"""Puts each bug into a scratch copy of the tree, builds it there, and prints what caught it."""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from tests.mutants.bugs import BUGS, Bug
from tests.mutants.mutate import ROOT, mutate

SCRATCH = ROOT / "build" / "mutants"
TREE = SCRATCH / "tree"
BUILD = TREE / "build" / "release"
JOBS = os.environ.get("JOBS", str(os.cpu_count()))
SEEDS = "300000"  # the rarest bug shows about once in 30,000


def make_tree(bug):
    """Touches only the files that differ, so that little is built again."""
    changed = mutate(bug)
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.check_output(listing, cwd=ROOT, text=True).splitlines():
        if not (ROOT / name).is_file():
            continue
        wanted = changed[name].encode() if name in changed else (ROOT / name).read_bytes()
        copy = TREE / name
        if not copy.exists() or copy.read_bytes() != wanted:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(wanted)


def build(*targets):
    if not (BUILD / "build.ninja").exists():
        subprocess.run(["cmake", "--preset", "release"], cwd=TREE, check=True, stdout=sys.stderr)
    subprocess.run(["ninja", "--quiet", "-j", JOBS, *targets], cwd=BUILD, check=True)


def simulate(bug):
    """The check that fails first, or None."""
    if not bug.in_simulator:
        return "(not in the code that it runs)"
    build("ferry-sim")
    command = [
        BUILD / "bin" / "ferry-sim",
        "--seeds",
        SEEDS,
        "--workers",
        JOBS,
        "--most-failures=1",
    ]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    failures = re.findall(r"FAILED \[(.*?)\].*\n.*--seed (\d+)", output)
    if not failures:
        return None
    check, seed = min(failures, key=lambda failure: int(failure[1]))
    return f"{check} (seed {seed})"


def run_lab(programs, mode, scenario):
    """The first thing that the lab's checker objects to, or None."""
    report = programs / f"{mode}.json"
    command = [sys.executable, "-m", "tests.lab", "run", f"tests/mutants/{scenario}.json"]
    command += ["--mode", mode, "--report", report]
    environment = os.environ | {"FERRY_BIN": str(programs)}
    run = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    if run.returncode not in (0, 1):
        raise RuntimeError(f"the lab could not run: {run.stderr}")
    objections = json.loads(report.read_text())["violations"]
    return objections[0].partition(":")[0] if objections else None


def set_programs_aside(bug):
    build("programs")
    programs = SCRATCH / bug.name
    shutil.rmtree(programs, ignore_errors=True)
    return shutil.copytree(BUILD / "bin", programs)


def main():
    parser = argparse.ArgumentParser(prog="./dev mutants", description=__doc__)
    parser.add_argument("names", nargs="*", help="only these bugs")
    parser.add_argument("--no-lab", action="store_true", help="only the simulator")
    options = parser.parse_args()
    bugs = [bug for bug in BUGS if bug.name in options.names or not options.names]

    # The unmodified code must pass, or a failure with a bug in it would prove nothing.
    sound = Bug("none", "the unmodified code", [])
    make_tree(sound)
    runs = {(bug.lab_mode, bug.lab_scenario) for bug in bugs if bug.lab_mode}
    for mode, scenario in [] if options.no_lab else runs:
        if objection := run_lab(set_programs_aside(sound), mode, scenario):
            sys.exit(f"The lab fails on the unmodified code: {objection}")

    rows = []
    with ThreadPoolExecutor(2) as labs:
        for bug in bugs:
            make_tree(bug)
            lab = None
            if bug.lab_mode and not options.no_lab:
                lab = labs.submit(run_lab, set_programs_aside(bug), bug.lab_mode, bug.lab_scenario)
            rows.append((bug, simulate(bug), lab))
            print(f"{bug.name}: {rows[-1][1]}", file=sys.stderr)

    print("| bug | what | the simulator | the lab |\n| --- | --- | --- | --- |")
    for bug, check, lab in rows:
        objection = (lab.result() or "MISSED") if lab else ""
        print(f"| `{bug.name}` | {bug.what} | {check or 'MISSED'} | {objection} |")
    return 0 if all(check and (not lab or lab.result()) for _, check, lab in rows) else 1


sys.exit(main())
