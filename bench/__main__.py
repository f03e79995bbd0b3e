"""Runs the systems of each case in turn, round after round, and rewrites docs/performance.md."""

import argparse
import datetime
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench import document, ferry, plots, results
from bench.cases import CASES, OLDER, SYSTEMS, Trial
from tests.lab import system
from tests.lab.plan import placement


def _parse():
    parser = argparse.ArgumentParser(prog="bench", description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"by default all: {', '.join(CASES)}")
    add("--systems", type=lambda text: text.split(","), help=f"only these: {','.join(SYSTEMS)}")
    add("--rounds", type=int, metavar="N", help="instead of each case's own number")
    add("--from-round", type=int, default=0, metavar="N", help="added to the scenario's seed")
    add("--previous", default=ferry.PREVIOUS_COMMIT, help="the older commit, or its built tree")
    add("--third", default=ferry.COMMIT_OF_0_3, help="the same, of version 0.3")
    add("--first", default=ferry.FIRST_COMMIT, help="the same, of the first version")
    add("--together", action="store_true", help="all runs at once, for cases that mostly wait")
    add("--touch-memory", action="store_true", help="first use most free memory once, in a new VM")
    add("--commit", help="this tree's, if it is no git checkout")
    add("--results", type=Path, metavar="FILE", help="add to this file, and leave the docs alone")
    add("--write", action="store_true", help="run nothing: only rewrite the tables and plots")
    options = parser.parse_args()
    for name in sorted({*options.cases} - {*CASES}) + sorted(
        {*(options.systems or ())} - {*SYSTEMS}
    ):
        parser.error(f"there is no case or system '{name}'")
    return options


def _trials(options):
    """The order is reversed in every other round, since whichever runs first tends to be slower."""
    first = options.from_round
    chosen = [
        (case, name, number)
        for case in map(CASES.get, options.cases or CASES)
        for number in range(first, first + (options.rounds or case.rounds))
        for name in case.systems.split()[:: -1 if number % 2 else 1]
        if name in (options.systems or SYSTEMS)
    ]
    trees = {}
    for name in OLDER.keys() & {name for _, name, _ in chosen}:
        given = getattr(options, OLDER[name])
        trees[name] = Path(given).resolve() if Path(given).is_dir() else ferry.build(given)
    return [Trial(case, name, number, trees.get(name)) for case, name, number in chosen]


def _circumstances(options):
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    describe = ["git", "-C", system.REPOSITORY, "describe", "--always", "--exclude=*"]
    return {
        "date": datetime.date.today().isoformat(),
        "cpu": f"{len(os.sched_getaffinity(0))} x {model[1] if model else os.uname().machine}",
        "commit": options.commit or subprocess.check_output(describe, text=True).strip(),
        "alone": int(not options.together),
    }


def _touch_memory():
    """A new VM pays seconds for each GiB's first use, which would be charged to the first run."""
    free = min(shutil.disk_usage("/dev/shm").free, placement.memory_available_mib() * 2**20)
    each = str(int(0.85 * free / os.cpu_count()))
    files = [tempfile.TemporaryFile(dir="/dev/shm") for _ in range(os.cpu_count())]
    for writer in [subprocess.Popen(["head", "-c", each, "/dev/zero"], stdout=f) for f in files]:
        writer.wait()
    for file in files:
        file.close()


def _measure(options):
    """Returns whether every run held, but for those of systems whose faults are known."""
    trials, circumstances = _trials(options), _circumstances(options)
    if options.touch_memory:
        _touch_memory()
    held = True
    with ThreadPoolExecutor(len(trials) or 1) as pool:
        for trial, found in zip(trials, (pool.map if options.together else map)(Trial.run, trials)):
            named = {"case": trial.case.name, "system": trial.system, "seed": trial.seed}
            line = results.append(options.results or results.PATH, found | circumstances | named)
            print(line, end="", flush=True)
            held = held and (trial.has_known_faults or not found.get("violations"))
    return held


def main():
    options = _parse()
    held = options.write or _measure(options)
    kept = results.Results(options.results or results.PATH)
    print(document.in_full(kept, options.cases or CASES))
    if not options.results:
        document.write(kept)
        plots.write(kept)
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
