"""Checks what concurrent clients were told, while nodes failed, against the promises in README.md.

It exits with 1 and prints a line for each broken promise, with 0 if all held, and with 2 if it could
not run. It names each rule that had nothing to judge.

KEEP=DIR keeps the programs' logs. A seed fixes the draws and the fleet's shape (one cell or
two, a power probe, a fallback network, commands around moves), but not the timing, so save the record.
"""

import argparse
import collections
import gzip
import json
import os
import sys
import traceback

from bench import ferry
from tests.integration.rigs import previous_release
from tests.lab import sandbox
from tests.lab.linux import image, newer_qemu
from tests.promises import tampering
from tests.promises.history import History
from tests.promises.recorder import EXTRAS, SCENES, Recorder
from tests.promises.rules import judge


def some_of(known):
    def names(text):
        if unknown := set(text.split(",")) - set(known):
            raise argparse.ArgumentTypeError(f"there is no {' or '.join(sorted(unknown))}")
        return text.split(",")

    return names


def load(path):
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file]


def run(options):
    record = Recorder(options.seed, options.mode, options.without, options.extras).run(
        options.minutes
    )
    with gzip.open(options.save or os.devnull, "wt", compresslevel=1) as file:
        file.writelines(json.dumps(entry) + "\n" for entry in record if options.save)
    return record


def name_idle_rules(cases, where):
    idle = [rule for rule, count in cases.items() if not count]
    names = f": {', '.join(idle)}" if idle else ""
    print(f"{len(idle)} of {len(cases)} rules judged nothing in {where}{names}", file=sys.stderr)


def report(records, every):
    in_all, statuses = collections.Counter(), []
    for record in records:
        history = History(record)
        print(history.summary(), file=sys.stderr)
        lines, cases = judge(history, every)
        name_idle_rules(cases, "this run")
        in_all.update(cases)
        for line in lines:
            print(line, flush=True)
        for entry in history.entries["error"]:
            print("the recorder failed:", entry["text"], file=sys.stderr)
        statuses.append(1 if lines else 2 if history.entries["error"] else 0)
    if len(statuses) > 1:
        name_idle_rules(in_all, "any of these runs")
    return 1 if 1 in statuses else max(statuses)


def verdict(options):
    if options.judge:
        return report(map(load, options.judge), options.all)
    if options.tamper:
        return tampering.try_all([load(path) for path in options.tamper], options.rows)
    if {"real_vms", "enrolled", "first_moves", "local_files"} & set(options.extras):
        image.build()  # which needs the network
    if {"first_moves", "local_files"} & set(options.extras):
        newer_qemu.fetch()
    if "mixed" in options.extras and not previous_release.IS_BUILT:
        ferry.build(previous_release.COMMIT)
    return report([sandbox.run(run, options)], options.all)


parser = argparse.ArgumentParser(
    "./dev promises", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--mode", choices=["postcopy", "hybrid"], default="postcopy")
parser.add_argument("--minutes", type=float, default=3)
parser.add_argument(
    "--without",
    type=some_of(SCENES),
    default=[],
    help="leave out some of: " + ", ".join(SCENES),
)
parser.add_argument(
    "--with",
    dest="extras",
    type=some_of(EXTRAS),
    default=[],
    help="add some of: " + ", ".join(EXTRAS),
)
parser.add_argument("--save", metavar="FILE", help="keep the record, as gzipped JSON lines")
parser.add_argument("--judge", metavar="FILE", nargs="+", help="judge saved records")
parser.add_argument(
    "--tamper", metavar="FILE", nargs="+", help="show on these that each rule can fail"
)
parser.add_argument(
    "--rows", metavar="NUMBER", type=int, nargs="+", help="tamper only for the rules of these rows"
)
parser.add_argument(
    "--all", action="store_true", help="print every breach, and not only the first of each kind"
)
options = parser.parse_args()
if "mixed" in options.extras and {"disks", "local_files", "limits", "flood"} & set(options.extras):
    parser.error("the previous release has no local disks, owners' limits or refusals when busy")

try:
    sys.exit(verdict(options))
except Exception:
    traceback.print_exc()
    sys.exit(2)
