"""./dev debian: see README.md."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.debian.slow_writes import slow_writes
from tests.debian.soak import soak
from tests.lab import sandbox, system

_TRIALS = {"soak": (soak, 200), "slow-writes": (slow_writes, 6)}


def main():
    parser = argparse.ArgumentParser(prog="./dev debian")
    parser.add_argument("trial", choices=_TRIALS)
    parser.add_argument("--moves", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--folder", type=Path, default=system.REPOSITORY / "build/debian")
    options = parser.parse_args()
    image, (trial, moves) = options.folder.resolve(), _TRIALS[options.trial]
    if not (image / "debian.qcow2").exists():
        subprocess.run([Path(__file__).with_name("build_image.sh"), image], check=True)
    work = Path(tempfile.mkdtemp(dir=image, prefix="run-"))
    print(f"The disks and the logs are in {work}", flush=True)
    return sandbox.run(trial, image, work, options.moves or moves, options.seed)


sys.exit(not main())
