"""Loads real controllers and a real store with hollow hosts, and times what docs/scale.md lists."""

import argparse
import contextlib
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from tests.integration.rigs.control_plane import ControlPlane
from tests.integration.rigs.programs import BIN, wait_until

GUESTS_FOR_EACH_HOST = 40_000 / 6_000
HOSTS_IN_RACK = 20  # as in main.cc
READERS = 4
READ_INTERVAL_S = 0.02

# A new leader repeats a run whose end it has not seen, so the command must be safe to repeat
# (docs/reference/controller.md). Each run adds a line to a file for its host and level.
PATCH_COMMAND = """patch() {{
  runs="{folder}/runs/$1.$FERRY_PATCH_LEVEL"
  if [ -e "$runs" ]; then
    echo "ferry: no reboot is pending"
  else
    echo "$1" >>"{folder}/$FERRY_CELL.pipe"
  fi
  echo >>"$runs"
}}; patch"""
CERTIFY_COMMAND = """for host; do "$0" keys request "hosts/$host" "$host" >"$host.csr"; done
"$0" keys sign . ./*.csr"""


def seconds_since(start: float) -> float:
    return round(time.monotonic() - start, 3)


def stopwatch(action) -> float:
    start = time.monotonic()
    action()
    return seconds_since(start)


def cpu_seconds(pids) -> Counter:
    """For each thread of these processes."""
    seconds = Counter()
    for stat in (stat for pid in pids for stat in Path(f"/proc/{pid}/task").glob("*/stat")):
        with contextlib.suppress(OSError):  # it has just ended
            fields = stat.read_text().rpartition(")")[2].split()
            seconds[str(stat)] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds


def peak_mib(pid) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def percentiles(seconds) -> dict:
    cuts = statistics.quantiles(seconds, n=100, method="inclusive") if seconds[1:] else seconds * 99
    figures = {"p50_ms": cuts[49], "p99_ms": cuts[98], "max_ms": max(seconds)}
    return {"count": len(seconds)} | {key: round(s * 1000, 1) for key, s in figures.items()}


class LargePlane(ControlPlane):
    def certify(self, hosts):
        """One folder signs only 300 hosts a second, so each core gets a copy of the authority."""

        def certify_some(names):
            with tempfile.TemporaryDirectory(dir=self.folder) as copy:
                shutil.copytree(self.folder / "authority", f"{copy}/authority")
                for name in ("ca.pem", "revoked.txt", "hosts"):
                    os.symlink(self.folder / name, f"{copy}/{name}")
                command = ["sh", "-ec", CERTIFY_COMMAND, BIN / "ferry", *names]
                subprocess.run(command, cwd=copy, check=True, capture_output=True)

        cores = min(len(os.sched_getaffinity(0)), len(hosts))
        with ThreadPoolExecutor(cores) as pool:
            list(pool.map(certify_some, (hosts[first::cores] for first in range(cores))))


class Bench:
    def __init__(self, options, folder):
        self.options = options
        self.cells = [f"c{index:02}" for index in range(options.cells)]
        self.hosts_in_cell = options.hosts // options.cells
        places = {
            f"{cell}h{n}": (f"{cell}r{n // HOSTS_IN_RACK}", cell)
            for cell in self.cells
            for n in range(self.hosts_in_cell)
        }
        self.hosts = list(places)
        self.guests = round(len(self.hosts) * GUESTS_FOR_EACH_HOST)
        self.in_flight = options.in_flight or min(len(self.hosts) // 3, 2000)
        (folder / "runs").mkdir()
        patch = PATCH_COMMAND.format(folder=folder)
        flags = ["--max-in-flight", self.in_flight, "--patch-command", patch]
        self.plane = self.make_plane(folder, places, flags)
        self.api = self.plane.client(timeout_s=60)
        self.truth = {}  # what each cell of hollow hosts last said of itself
        self.peak_mib = 0
        self.roll = {"kind": "rolling", "hosts": ["all"], "patch_level": "1+", "fill": True}
        self.roll |= {"canary_hosts": 0, "must_fit": False, "max_hosts_down": len(self.hosts)}

    def make_plane(self, folder: Path, places: dict, flags: list) -> LargePlane:
        return LargePlane(folder, places, flags=flags)

    def own_cells(self) -> list[str]:
        """Those whose hollow hosts run on this machine."""
        return self.cells

    def own_controllers(self) -> list[str]:
        return [name for name in self.plane.addresses if name in self.plane.processes]

    def start_hosts(self, *flags):
        def listen(cell):
            for line in self.plane.processes[cell].stdout:
                self.truth[cell] = json.loads(line)

        for cell in self.own_cells():
            pipe = self.plane.folder / f"{cell}.pipe"
            os.mkfifo(pipe)
            self.plane.spawn(
                *(cell, "ferry-hollow-hosts", "--cell", cell, "--hosts", self.hosts_in_cell),
                *("--guests", len(range(self.cells.index(cell), self.guests, len(self.cells)))),
                *("--certificates", self.plane.folder / "hosts"),
                *("--controllers", self.plane.fleet_ports, "--transfer-s", self.options.transfer_s),
                *flags,
                stdin=os.open(pipe, os.O_RDWR),
                stdout=subprocess.PIPE,
            )
            threading.Thread(target=listen, args=[cell], daemon=True).start()

    def tell(self, cell: str, line: str) -> None:
        with open(self.plane.folder / f"{cell}.pipe", "w") as pipe:
            print(line, file=pipe)

    def true_total(self, key) -> int:
        return sum(cell[key] for cell in list(self.truth.values()))

    def wait_until_known(self, api, above_terms=None):
        """Until leaders have heard from every host that is up, and so of every migration."""

        def known():
            status = api.get("/v1/status")
            terms = {cell["id"]: cell.get("term", 0) for cell in status["cells"]}
            return (
                all(cell["available"] for cell in status["cells"])
                and all(terms.get(cell, 0) > term for cell, term in (above_terms or {}).items())
                and status["hosts"]["total"] == len(self.hosts)
                and status["vms"]["total"] == self.guests
                and "unknown" not in status["vms"]
                and "unreachable" not in status["hosts"]
            )

        wait_until(known, "the controllers know the whole fleet", 60)

    def pids(self) -> dict:
        members = [process.pid for process in self.plane.store.processes.values()]
        return {
            "controller": [self.plane.processes[name].pid for name in self.own_controllers()],
            "store": [
                int(child)
                for pid in members
                for children in Path(f"/proc/{pid}/task").glob("*/children")
                for child in children.read_text().split()
            ],
            "hollow_host": [self.plane.processes[cell].pid for cell in self.own_cells()],
        }

    def thread_seconds(self) -> dict[str, Counter]:
        return {part: cpu_seconds(pids) for part, pids in self.pids().items()}

    def cost_during(self, action) -> dict:
        """Cores in use, summed over the replicas."""
        before = self.thread_seconds()
        took = stopwatch(action)
        cost = {}
        for key, seconds in self.thread_seconds().items():
            used = (seconds - before[key]).values()
            cost[f"{key}_cores"] = round(sum(used) / took, 2)
            cost[f"{key}_busiest_thread"] = round(max(used, default=0) / took, 2)
        return cost | {
            "controller_peak_mib": self.note_memory(),
            "machine_load": round(os.getloadavg()[0]),
        }

    def note_memory(self) -> int:
        self.peak_mib = max([self.peak_mib, *map(peak_mib, self.pids()["controller"])])
        return self.peak_mib

    def dry_run(self) -> dict:
        def ask():
            body.append(self.api.open("POST", "/v1/jobs", self.roll | {"dry_run": True}).read())

        body = []
        seconds = [stopwatch(ask) for _ in range(3)]
        plan = json.loads(body[-1])
        if "error" in plan:
            return {"seconds": seconds} | plan
        return {"seconds": seconds, "fits": plan["fits"], "moves": len(plan["moves"])}

    def read_until(self, deadline, controller, job, times, failures):
        api = self.plane.client(controller, "read-only")
        while time.monotonic() < deadline:
            host = random.choice(self.hosts)
            kind, path = random.choice(
                [
                    ("status", "/v1/status"),
                    ("job", f"/v1/jobs/{job['id']}?limit=500"),
                    ("host", f"/v1/hosts/{host}"),
                    ("vm", f"/v1/vms/{random.choice(self.cells)}vm{random.randrange(1000)}"),
                    ("500 hosts", f"/v1/hosts?after={host}"),
                    ("500 vms", f"/v1/vms?after={random.choice(self.cells)}"),
                    ("500 migrations", "/v1/migrations?active=true"),
                    ("500 events", "/v1/events"),
                ]
            )
            start = time.monotonic()
            response = api.open("GET", path)
            response.read()
            times.setdefault(kind, []).append(time.monotonic() - start)
            if response.status != 200:
                failures.append(path)
            time.sleep(READ_INTERVAL_S)

    def under_load(self, job) -> dict:
        times, failures, in_flight = {}, [], []
        deadline = time.monotonic() + self.options.window_s
        controllers = list(self.plane.addresses)

        def watch():
            readers = [
                threading.Thread(
                    target=self.read_until,
                    args=[deadline, controllers[index % len(controllers)], job, times, failures],
                )
                for index in range(READERS)
            ]
            for reader in readers:
                reader.start()
            while any(reader.is_alive() for reader in readers):
                in_flight.append(self.true_total("in_flight"))
                time.sleep(0.1)

        def store_writes():
            name = "ferry_store_write_duration_seconds_"
            return [
                sum(self.plane.metric(c, name + end) for c in controllers)
                for end in ("count", "sum")
            ]

        writes_before = store_writes()
        start, finished = time.monotonic(), self.true_total("finished")
        cost = self.cost_during(watch)
        rate = (self.true_total("finished") - finished) / (time.monotonic() - start)
        writes, write_s = (now - then for now, then in zip(store_writes(), writes_before))
        return cost | {
            "finished_per_s": round(rate),
            "store_writes": {
                "count": round(writes),
                "mean_ms": round(1000 * write_s / max(writes, 1), 1),
            },
            "past_handover": {"mean": round(statistics.mean(in_flight)), "max": max(in_flight)},
            "reads": percentiles(sum(times.values(), [])) | {"failed": len(failures)},
            "reads_by_kind": {kind: percentiles(each) for kind, each in sorted(times.items())},
        }

    def kill(self, victim: str, look: Callable[[], tuple]) -> tuple[tuple, float]:
        """Returns what `look` saw just before the controller's death, and the time of that death."""
        seen = look()
        self.plane.kill(victim)
        return seen, time.monotonic()

    def kill_a_leader(self) -> dict:
        def look() -> tuple:
            cells = self.plane.leaders(witness)
            terms = {name: cell["term"] for name, cell in cells.items() if cell["leader"] == victim}
            moves = self.plane.client(witness).items("/v1/migrations", "limit=10000&active=true")
            self.note_memory()
            return terms, moves, self.true_total("in_flight")

        victim = self.plane.leaders()[self.cells[0]]["leader"]
        witness = next(name for name in self.plane.addresses if name != victim)
        api = self.plane.client(witness)
        (terms, moves, past_handover), killed_at = self.kill(victim, look)
        self.wait_until_known(api, terms)
        seconds = seconds_since(killed_at)
        orphans = {move["id"]: move["state"] for move in moves if move["cell"] in terms}
        found = {
            move["id"]
            for cell in terms
            for move in api.items("/v1/migrations", f"limit=10000&cell={cell}")
        }
        return {
            "seconds": seconds,
            "cells": len(terms),
            "in_flight": len(moves),
            "past_handover": past_handover,
            "migrations": len(orphans),
            "not_adopted": Counter(orphans[name] for name in orphans.keys() - found),
        }

    def restart_with_empty_disks(self) -> float:
        """Returns the time of the new start."""
        self.plane.kill(*self.own_controllers())
        self.plane.store.kill()
        shutil.rmtree(self.plane.folder / "disks")
        self.plane.store.start()
        self.plane.start_controllers()
        return time.monotonic()

    def empty_the_store(self) -> dict:
        self.note_memory()
        started_at = self.restart_with_empty_disks()
        self.wait_until_known(self.api)
        return {"seconds": seconds_since(started_at)}

    def finish_the_roll(self) -> dict:
        job = self.api.insist("POST", "/v1/jobs", self.roll)
        path = f"/v1/jobs/{job['id']}"
        wait_until(lambda: "ended_at" in self.api.get(path), "the roll ends", 600)
        levels = [host["patch_level"] for host in self.api.items("/v1/hosts")]
        return {
            "state": self.api.get(path)["state"],
            "hosts_patched_once": levels.count("1+"),
            "repeated_runs": sum(f.stat().st_size - 1 for f in self.plane.folder.glob("runs/*")),
            "vms": self.api.get("/v1/status")["vms"],
            "moves": self.true_total("finished"),
        }

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with self.plane:
            self.start_hosts()
            yield

    def run(self):
        """Yields the report's keys and values as they are measured."""
        describe = ["git", "-C", Path(__file__).parent, "describe", "--always", "--exclude=*"]
        yield "commit", subprocess.run(describe, capture_output=True, text=True).stdout.strip()
        yield "fleet", {
            "hosts": len(self.hosts),
            "cells": len(self.cells),
            "guests": self.guests,
            "max_in_flight": self.in_flight,
            "transfer_s": self.options.transfer_s,
            "machine_cores": os.cpu_count(),
        }
        with self.running():
            yield "all_connect", {"seconds": stopwatch(lambda: self.wait_until_known(self.api))}
            # For leaders to spread, and records to be written.
            time.sleep(self.options.window_s / 2)
            yield "idle", self.cost_during(lambda: time.sleep(5))
            yield "dry_run", self.dry_run()
            job = self.api.insist("POST", "/v1/jobs", self.roll)
            time.sleep(2 * self.options.transfer_s)
            yield "busy", self.under_load(job)
            yield "failover", self.kill_a_leader()
            yield "empty_store", self.empty_the_store()
            if self.options.finish:
                yield "finish", self.finish_the_roll()
            yield "controller_peak_mib", self.note_memory()


def summary(report) -> dict:
    """The figures that docs/scale.md has targets for, and what they cost."""
    busy = report["busy"]
    return {
        "finished_per_s": busy["finished_per_s"],
        "past_handover": busy["past_handover"],
        "reads": busy["reads"],
        "dry_run_s": max(report["dry_run"]["seconds"]),
        "failover": report["failover"],
        "empty_store_s": report["empty_store"]["seconds"],
        "mib": report["controller_peak_mib"],
        "cores": {part: busy[f"{part}_cores"] for part in ("controller", "store", "hollow_host")},
        "write_ms": busy["store_writes"]["mean_ms"],
    }


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=int, default=6000)
    parser.add_argument("--cells", type=int, default=12)
    parser.add_argument("--in-flight", type=int, help="by default hosts / 3, up to 2,000")
    parser.add_argument("--transfer-s", type=float, default=3, help="a migration's mean length")
    parser.add_argument("--window-s", type=float, default=15, help="how long load is measured")
    parser.add_argument("--report", type=Path)


def measure(kind: type[Bench], options: argparse.Namespace) -> None:
    folder = Path(tempfile.mkdtemp(prefix="ferry-bench-"))
    print(f"logs are in {folder} until the run succeeds", file=sys.stderr)
    report = {}
    try:
        for key, value in kind(options, folder).run():
            report[key] = value
            print(key, json.dumps(value), flush=True)
    except AssertionError as error:
        report["stopped"] = str(error)
        raise
    finally:
        if options.report:
            options.report.write_text(json.dumps(report, indent=1) + "\n")
    print("summary", json.dumps(summary(report)))
    shutil.rmtree(folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("--finish", action="store_true", help="then patch the rest of the fleet")
    measure(Bench, parser.parse_args())


if __name__ == "__main__":
    main()
