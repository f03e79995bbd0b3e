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


def run_unit_test(test):
    """The test's name if it fails, or None."""
    program, _, name = test.partition(":")
    build(program)
    run = subprocess.run([BUILD / "tests" / program, f"--gtest_filter={name}"], capture_output=True)
    return f"(too rare for it) `{name}`" if run.returncode else None


def simulate(bug):
    """The check that fails first, or None."""
    if bug.unit_test:
        return run_unit_test(bug.unit_test)
    if not bug.in_simulator:
        return "(out of its reach)"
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


def run_test(programs, test):
    """The test's name if it fails, or None."""
    command = [sys.executable, "-m", "pytest", f"tests/integration/{test}"]
    environment = os.environ | {"FERRY_BIN": str(programs)}
    run = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    if run.returncode not in (0, 1):
        raise RuntimeError(f"{test} could not run: {run.stdout}")
    return f"`{test.partition('::')[2]}`" if run.returncode else None


def trial_of(bug):
    """A function and its arguments but the first, if the bug is to be caught on real processes."""
    if bug.test:
        return run_test, bug.test
    return bug.lab_mode and (run_lab, bug.lab_mode, bug.lab_scenario)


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
    for bug in bugs:
        if bug.unit_test and run_unit_test(bug.unit_test):
            sys.exit(f"{bug.unit_test} fails on the unmodified code")
    for run, *arguments in [] if options.no_lab else set(map(trial_of, bugs)) - {None}:
        if objection := run(set_programs_aside(sound), *arguments):
            sys.exit(f"The lab fails on the unmodified code: {objection}")

    rows = []
    with ThreadPoolExecutor(2) as labs:
        for bug in bugs:
            make_tree(bug)
            lab = None
            if trial_of(bug) and not options.no_lab:
                run, *arguments = trial_of(bug)
                lab = labs.submit(run, set_programs_aside(bug), *arguments)
            rows.append((bug, simulate(bug), lab))
            print(f"{bug.name}: {rows[-1][1]}", file=sys.stderr)

    print("| bug | what | the simulator | the lab |\n| --- | --- | --- | --- |")
    for bug, check, lab in rows:
        objection = (lab.result() or "MISSED") if lab else ""
        print(f"| `{bug.name}` | {bug.what} | {check or 'MISSED'} | {objection} |")
    return 0 if all(check and (not lab or lab.result()) for _, check, lab in rows) else 1


sys.exit(main())
