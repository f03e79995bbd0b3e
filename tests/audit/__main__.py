"""Records what clients are told while a fleet fails, and checks it against each promise."""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.audit import check
from tests.audit.drills.rolls import Rolls
from tests.audit.drills.run import Drills
from tests.audit.record import Record
from tests.audit.run import Run
from tests.lab import sandbox, system


def _options():
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="default: fresh"
    )
    parser.add_argument("--mode", choices=("postcopy", "hybrid"), default="postcopy")
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument("--drills", action="store_true", help="operators follow the runbook")
    kinds.add_argument("--rolls", action="store_true", help="bad firmware, under budgets")
    parser.add_argument("--minutes", type=float, default=3, help="from 2, the store is lost once")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="leave the record here")
    parser.add_argument("--check", type=Path, metavar="DIR", help="only judge a kept record")
    parser.add_argument("--report", type=Path, metavar="FILE", help="write the verdict here")
    return parser.parse_args()


def _commit():
    command = ["git", "-C", system.REPOSITORY, "describe", "--always", "--dirty"]
    return subprocess.run(command, capture_output=True, text=True).stdout.strip()


def main():
    options, commit = _options(), _commit()
    folder = (options.check or options.keep or Path(tempfile.mkdtemp(prefix="audit-"))).resolve()
    if not options.check:
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.iterdir()):
            sys.exit(f"{folder} is not empty")
        print(f"seed {options.seed}, {options.mode}, {options.minutes:g} minutes", flush=True)
        chosen = {Drills: options.drills, Rolls: options.rolls}
        kind = next((kind for kind, given in chosen.items() if given), Run)
        sandbox.run(lambda: kind(folder, options.seed, options.mode).run(options.minutes))
    verdict = {"commit": commit} | check.judge(Record(folder))
    if options.report:
        options.report.write_text(json.dumps(verdict, indent=1) + "\n")
    print(", ".join(f"{count} {what}" for what, count in verdict["seen"].items()))
    for name, cases in verdict["cases"].items():
        broken = verdict["violations"].get(name, [])
        print(f"{'BROKEN' if broken else 'held':6} {name} ({cases} cases)")
        for sentence in broken:
            print(f"       {sentence}")
    if verdict["ok"] and not (options.check or options.keep):
        shutil.rmtree(folder)
    else:
        print(f"the record is in {folder}")
    return 0 if verdict["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
