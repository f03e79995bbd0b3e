"""Checks the model exhaustively, and then that each mutant is caught. See README.md."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from mutants import BUGS, CYCLE, DISKS, PATHS, VERDICTS


class Size(NamedTuple):
    faults: int
    hybrid: bool
    pages: int
    cycles: bool  # also look for endless runs, which doubles the states
    model: str = "ferry.pml"
    digests: bool = False  # the kernel finds the writes, and pages are compared

    def __str__(self):
        mode = "hybrid" + " with digests" * self.digests if self.hybrid else "postcopy"
        if self.model == VERDICTS:
            return f"the leader's verdicts, faults {self.faults}"
        if subject := {DISKS: "a disk", PATHS: "a file's paths"}.get(self.model):
            return f"{subject}, faults {self.faults}" + ", cycles" * self.cycles
        return f"{mode}, pages {self.pages}, faults {self.faults}" + ", cycles" * self.cycles


QUICK = [
    Size(faults=3, hybrid=False, pages=2, cycles=True),
    Size(faults=2, hybrid=True, pages=1, cycles=False),
    Size(faults=0, hybrid=True, pages=2, cycles=True),
    Size(faults=1, hybrid=True, pages=1, cycles=True, digests=True),
    Size(faults=2, hybrid=False, pages=1, cycles=False, model=VERDICTS),
    Size(faults=3, hybrid=False, pages=2, cycles=True, model=DISKS),
    Size(faults=6, hybrid=False, pages=1, cycles=True, model=PATHS),
]
DEEP = [
    Size(faults=1, hybrid=True, pages=2, cycles=True),
    Size(faults=3, hybrid=True, pages=1, cycles=False),
    Size(faults=2, hybrid=True, pages=1, cycles=False, digests=True),
    Size(faults=4, hybrid=False, pages=2, cycles=True),
    Size(faults=3, hybrid=False, pages=1, cycles=False, model=VERDICTS),
    Size(faults=5, hybrid=False, pages=2, cycles=True, model=DISKS),
]
MODEL = {path.name: path.read_text() for path in Path(__file__).parent.glob("*.pml")}


def search(model, size, compiler_flags, hash_bits):
    """What the verifier that Spin makes of this model prints."""
    with tempfile.TemporaryDirectory() as folder:
        for name, text in model.items():
            Path(folder, name).write_text(text)
        macros = [f"-DFAULTS={size.faults}", f"-DHYBRID={size.hybrid:d}", f"-DPAGES={size.pages}"]
        macros.append(f"-DDIGESTS={size.digests:d}")
        kind, options = ("-DNP", ["-l"]) if size.cycles else ("-DSAFETY", [])
        for command in (
            ["spin", *macros, "-a", size.model],
            ["gcc", "-w", kind, "-DNOREDUCE", "-DNOFAIR", *compiler_flags, "-o", "pan", "pan.c"],
            ["./pan", *options, "-b", "-n", f"-w{hash_bits}"],
        ):
            done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
            if done.returncode != 0:
                break
        return done.stdout + done.stderr


def check_size(size, deep):
    output = search(MODEL, size, ["-O1"], 26 if deep else 23)
    if "errors: 0" not in output or "not completed" in output:
        return False, f"{size}\n{output}"
    states = int(float(re.search(r"(\S+) states, stored", output)[1]))
    return True, f"{size}: {states:,} states"


def check_bug(bug):
    if sum(text.count(bug.right) for text in MODEL.values()) != 1:
        return False, f"{bug.name}: the text to replace is not in the model exactly once"
    # Other checks are turned off, or one of them might fail first.
    other_checks = re.compile(rf"(?<!define )\bcheck\((?!{bug.caught_by},)\w+")
    model = {
        name: other_checks.sub("check(true", text.replace(bug.right, bug.wrong))
        for name, text in MODEL.items()
    }
    size = Size(
        bug.faults,
        bug.hybrid,
        pages=1 if bug.hybrid else 2,
        cycles=bug.caught_by == CYCLE,
        model=bug.model,
        digests=bug.digests,
    )
    is_long = bug.model == VERDICTS and bug.faults > 2
    output = search(model, size, ["-O1" if is_long else "-O0"], 23 if is_long else 20)
    if re.search(rf"^pan:1: .*{bug.caught_by}", output, re.MULTILINE):
        return True, f"{bug.name}: caught by {bug.caught_by}"
    return False, f"{bug.name}: not caught by {bug.caught_by}\n{output}"


def main():
    parser = argparse.ArgumentParser(prog="./dev spec", description=__doc__)
    parser.add_argument("--deep", action="store_true", help="more faults: slow")
    deep = parser.parse_args().deep
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        checks = [pool.submit(check_size, size, deep) for size in (DEEP if deep else QUICK)]
        checks += [pool.submit(check_bug, bug) for bug in BUGS]
        failed = 0
        for check in checks:
            passed, account = check.result()
            print("ok    " if passed else "FAILED", account, flush=True)
            failed += not passed
    print(f"spec: {len(checks) - failed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
