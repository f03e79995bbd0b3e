"""Checks what concurrent clients were told, while nodes failed, against the promises in README.md.

It exits with 1 and prints a line for each broken promise, with 0 if all held, and with 2 if it could
not run. KEEP=DIR keeps the programs' logs. A seed fixes the draws and the fleet's shape (one cell or
two, a power probe, a fallback network, commands around moves), but not the timing, so save the record.
"""

import argparse
import gzip
import json
import os
import sys
import traceback

from tests.lab import sandbox
from tests.lab.linux import image
from tests.promises import rules, tampering
from tests.promises.recorder import EXTRAS, SCENES, Recorder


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


def verdict(options):
    if options.tamper:
        return tampering.try_all([load(path) for path in options.tamper])
    if "real_vms" in options.extras:
        image.build()  # which needs the network
    record = load(options.judge) if options.judge else sandbox.run(run, options)
    history = rules.History(record)
    print(history.summary(), file=sys.stderr)
    lines = rules.report(history, options.all)
    for line in lines:
        print(line)
    for entry in history.entries["error"]:
        print("the recorder failed:", entry["text"], file=sys.stderr)
    return 1 if lines else 2 if history.entries["error"] else 0


parser = argparse.ArgumentParser(
    "./dev promises", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--mode", choices=["postcopy", "hybrid"], default="postcopy")
parser.add_argument("--minutes", type=float, default=3)
parser.add_argument(
    "--without",
    type=lambda text: text.split(","),
    default=[],
    help="leave out some of: " + ", ".join(SCENES),
)
parser.add_argument(
    "--with",
    dest="extras",
    type=lambda text: text.split(","),
    default=[],
    help="add some of: " + ", ".join(EXTRAS),
)
parser.add_argument("--save", metavar="FILE", help="keep the record, as gzipped JSON lines")
parser.add_argument("--judge", metavar="FILE")
parser.add_argument("--tamper", metavar="FILE", nargs="+")
parser.add_argument(
    "--all", action="store_true", help="print every breach, and not only the first of each kind"
)
try:
    sys.exit(verdict(parser.parse_args()))
except Exception:
    traceback.print_exc()
    sys.exit(2)
