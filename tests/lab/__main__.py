"""The lab's commands. Exit 0: all held. 1: something failed. 2: it could not run."""

import argparse
import json
import shutil
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path

from tests.lab import sandbox, system
from tests.lab.chaos.runner import ChaosRunner
from tests.lab.check import chaos as chaos_report
from tests.lab.check import report, summary
from tests.lab.draw import page
from tests.lab.errors import LabError
from tests.lab.linux import image
from tests.lab.plan import Plan
from tests.lab.plan.scenario import FAULT_KEYS, FLAWS, MODES
from tests.lab.records import Records
from tests.lab.run import interactive
from tests.lab.run.dashboard_proxy import DashboardProxy
from tests.lab.run.narrator import Narrator
from tests.lab.run.runner import Runner
from tests.lab.share import commands as share_commands
from tests.lab.timing import table

DEMO = Path(__file__).with_name("demo.json")
DEMOS = {"model": DEMO, "linux": DEMO.with_name("demo-linux.json")}
CHAOS = Path(__file__).with_name("chaos") / "fleet.json"
CHAOS_OF_LINUX = CHAOS.with_name("fleet-linux.json")
_FAULT_OPTIONS = {
    "for_s": float,
    "network": str,
    "one_way": str,
    "down_s": float,
    "up_s": float,
    "mbit": float,
    "mtu": int,
    "loss_percent": float,
    "disk": str,
}


def _runnable_plan(path, seed=None, mode=None, flaw=None, whole_handover=False):
    plan = Plan.load(path, seed, mode, flaw, whole_handover)
    report.require_known_paths(plan.scenario.expect)
    plan.require_memory()
    for name in ("ip", "tc", "nft", "ss", "etcd"):
        system.tool(name)
    for name in ("ferry", "ferry-agent", "ferry-controller", "ferry-guest", "ferry-verify"):
        system.program(name)
    if plan.has_linux:
        if reason := image.missing_rights():
            raise LabError(reason)
        system.program("ferry-qemu")
        image.build()  # first, because it downloads, and the sandbox has no network
    return plan


def _conclude(found, path):
    if path:
        path.write_text(json.dumps(found, indent=2) + "\n")
    print("\n".join(summary.lines(found)))
    return 0 if found["ok"] else 1


def _prepare_outputs(options):
    """Returns the folder for the records, if they are to be kept."""
    keep = options.keep and options.keep.resolve()
    if keep:
        keep.mkdir(parents=True, exist_ok=True)
        if any(keep.iterdir()):
            raise LabError(f"{keep} is not empty")
    if options.report:
        options.report.write_text("")  # so that a run that breaks off leaves no stale report
    return keep


def _run_and_judge(options, make_runner, arguments, judge, foremost=False):
    """The records of a run that fails are always kept, since it may not fail again."""
    keep, dashboard_proxy = _prepare_outputs(options), DashboardProxy()

    def in_sandbox():
        runner, found = make_runner(keep, Narrator(), dashboard_proxy), {"ok": False}
        try:
            runner.run(*arguments)
            found = judge(runner.records)
        finally:
            if not found["ok"] and not keep:
                folder = tempfile.mkdtemp(prefix="ferry-records-")
                shutil.copytree(runner.records.folder, folder, dirs_exist_ok=True)
                print(f"lab: the records are in {folder}", file=sys.stderr)
        return found

    return _conclude(sandbox.run(in_sandbox, foremost=foremost), options.report)


def run(options):
    plan = _runnable_plan(
        options.scenario, options.seed, options.mode, options.firmware, options.whole_handover
    )
    return _run_and_judge(options, partial(Runner, plan), (), report.make, plan.is_crowded)


def demonstrate(options):
    options.scenario = DEMOS[options.kind]
    return run(options)


def chaos(options):
    plan = _runnable_plan(CHAOS_OF_LINUX if options.linux else CHAOS, options.seed)
    return _run_and_judge(options, partial(ChaosRunner, plan), [options.minutes], chaos_report.make)


def check(options):
    records = Records(options.folder)
    judge = chaos_report if records.read("leftovers") else report
    return _conclude(judge.make(records), options.report)


def draw(options):
    path = options.page or options.folder / "report.html"
    path.write_text(page.html(Records(options.folder)), "utf-8")
    print(path)


def time(options):
    print(table.markdown(Records(options.folder)))


def up(options):
    print(interactive.up(_runnable_plan(options.scenario, flaw=options.firmware), options.name))


def down(options):
    print(interactive.down(options.name))


def fault(options):
    given = {key: vars(options)[key] for key in ("do", "target", *_FAULT_OPTIONS)}
    keys = {key: value for key, value in given.items() if value is not None}
    request = {"verb": "heal"} if options.do == "heal" else {"verb": "fault", "keys": keys}
    print(interactive.ask(options.name, request))


def _parser():
    parser = argparse.ArgumentParser(prog="lab", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def command(name, action, text):
        made = commands.add_parser(name, help=text, description=text)
        made.set_defaults(action=action)
        return made

    running = command("run", run, "run a scenario and judge it")
    running.add_argument("scenario", type=Path)
    demo = command("demo", demonstrate, "move a few guests through faults")
    demo.add_argument("kind", nargs="?", choices=DEMOS, default="model", help="of guest")
    storming = command("chaos", chaos, "evacuate without end, through random faults")
    storming.add_argument("--minutes", type=float, default=15)
    storming.add_argument("--linux", action="store_true", help="with real VMs, and their clients")
    checking = command("check", check, "judge the records that `run --keep` left")
    checking.add_argument("folder", type=Path)
    for each in (running, demo, storming, checking):
        each.add_argument("--report", type=Path, metavar="FILE", help="write the report here")
    for each in (running, demo):
        each.add_argument("--mode", choices=MODES, help="instead of the job's")
        each.add_argument("--whole-handover", action="store_true", help="whatever the job says")
    for each in (running, demo, storming):
        each.add_argument("--seed", type=int, help="instead of the scenario's")
        each.add_argument("--keep", type=Path, metavar="DIR", help="leave logs and records here")

    drawing = command("draw", draw, "draw the records that `run --keep` left, as one HTML page")
    drawing.add_argument("folder", type=Path)
    drawing.add_argument("page", type=Path, nargs="?", help="by default report.html in the folder")

    timing = command("time", time, "say where the time went, by the records that `run --keep` left")
    timing.add_argument("folder", type=Path)

    starting = command("up", up, "start a scenario's fleet and guests, and leave them running")
    starting.add_argument("scenario", type=Path, nargs="?", default=DEMO)
    for each in (running, starting):
        each.add_argument("--firmware", choices=FLAWS, help="the flaw of what a roll flashes")
    demo.set_defaults(firmware=None)
    breaking = command("fault", fault, "do a fault to a running fleet, or `heal` all of them")
    breaking.add_argument("do", choices=(*FAULT_KEYS, "heal"))
    breaking.add_argument("target", nargs="?", help="as in a scenario: r0, r0h1, leader, migration")
    for key, kind in _FAULT_OPTIONS.items():
        breaking.add_argument("--" + key.replace("_", "-"), type=kind)
    for each in (starting, breaking, command("down", down, "end a running fleet")):
        each.add_argument("--name", default="default", help="which of several labs")
    share_commands.add_to(command)
    return parser


def main():
    options = _parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return options.action(options)
    except (LabError, OSError, RuntimeError) as error:
        print(f"lab: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())
