"""Checks QEMU's dirty log against whole images. See README.md."""

import argparse
import sys

from tests.exactness import hosts
from tests.lab import sandbox
from tests.lab.linux import image, newer_qemu


def main():
    parser = argparse.ArgumentParser(prog="python3 -m tests.exactness", description=__doc__)
    parser.add_argument("host", choices=hosts.BY_NAME)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--leave-out", choices=["nothing", "pass", "last"], default="nothing")
    parser.add_argument("--started", action="store_true", help="give it RAM as Ferry's VMs have")
    options = parser.parse_args()
    image.build()
    newer_qemu.fetch()

    def check():
        checks = [(options.rounds, options.leave_out)]
        (verdict,) = hosts.BY_NAME[options.host](checks, options.started)
        print(verdict.line, flush=True)
        return verdict.wrong_copies

    return 1 if sandbox.run(check) else 0


sys.exit(main())
