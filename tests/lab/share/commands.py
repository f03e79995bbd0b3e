"""The commands `issue`, `share` and `merge`."""

import mmap
import signal
import threading
from pathlib import Path

from tests.lab import sandbox, system
from tests.lab.check import report
from tests.lab.errors import LabError
from tests.lab.fleet import credentials
from tests.lab.plan import Plan
from tests.lab.records import Records
from tests.lab.run.narrator import Narrator
from tests.lab.share.fleet import FleetShare
from tests.lab.share.layout import Layout
from tests.lab.share.merge import merge
from tests.lab.share.runner import ShareRunner


def add_to(command):
    issuing = command("issue", _issue, "make the certificates for a scenario on many machines")
    sharing = command("share", _share, "run this machine's share of a scenario")
    for each in (issuing, sharing):
        each.add_argument("scenario", type=Path)
        each.add_argument("--machines", required=True, metavar="IP,...", help="all, in one order")
        each.add_argument("--credentials", required=True, type=Path, metavar="DIR")
        for part in ("controllers", "racks"):
            text = f"earlier machines get no {part}"
            each.add_argument(f"--{part}-from", type=int, default=0, metavar="N", help=text)
    sharing.add_argument("--index", required=True, type=int, help="this machine's, from 0")
    sharing.add_argument("--records", required=True, type=Path, metavar="DIR")
    sharing.add_argument("--disks", required=True, type=Path, metavar="DIR", help="data folders")
    text = "how long plain TCP is measured after the job"
    sharing.add_argument("--plain-tcp-s", type=float, default=15, metavar="SECONDS", help=text)

    merging = command("merge", _merge, "join the machines' records, for `check` and `draw`")
    merging.add_argument("shares", type=Path, nargs="+", metavar="RECORDS")
    merging.add_argument("--into", required=True, type=Path, metavar="DIR")
    merging.add_argument("--faults", type=Path, metavar="FILE", help="what was done to machines")


def _lay_out(options):
    plan = Plan.load(options.scenario)
    report.require_known_paths(plan.scenario.expect)
    if plan.has_linux:
        raise LabError("a share runs no real VMs, as their network spans only one machine")
    if plan.scenario.faults:
        raise LabError("a share does no faults: do them from outside, and give them to `merge`")
    addresses = options.machines.split(",")
    return plan, Layout(plan.topology, addresses, options.controllers_from, options.racks_from)


def _issue(options):
    plan, _ = _lay_out(options)
    credentials.make(plan.topology, options.credentials)


def _share(options):
    plan, layout = _lay_out(options)
    if not 0 <= options.index < len(layout.addresses):
        raise LabError(f"there is no machine {options.index}")
    system.tool("etcd")
    options.records.mkdir(parents=True, exist_ok=True)
    records = Records(options.records.resolve())
    folders = options.credentials.resolve(strict=True), options.disks.resolve()
    is_cut_short = _watch_for(signal.SIGUSR1)

    def run_and_stay():
        narrator = Narrator()
        fleet = FleetShare(plan, layout, options.index, records, *folders)
        ShareRunner(
            plan, layout, options.index, fleet, narrator, options.plain_tcp_s, is_cut_short
        ).run()
        narrator.say("recorded; stop this once every machine has said so")
        threading.Event().wait()  # the others may still need its hosts and its controller

    try:
        sandbox.run(run_and_stay, own_network=False)
    except KeyboardInterrupt:
        if not any(line["moment"] == "recorded" for line in records.read("moments")):
            raise


def _watch_for(number):
    """Returns a function that tells whether the signal has come, in forked processes too."""
    came = mmap.mmap(-1, 1)

    def note(*_):
        came[0] = 1

    signal.signal(number, note)
    return lambda: came[0] == 1


def _merge(options):
    options.into.mkdir(parents=True, exist_ok=True)
    if any(options.into.iterdir()):
        raise LabError(f"{options.into} is not empty")
    merge(options.shares, options.faults, Records(options.into))
