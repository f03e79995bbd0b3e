"""An hour of elections and jobs, in which a controller's memory must level off.

Hollow hosts are patched rack by rack, while single hosts of other racks are evacuated. Two
controllers are killed in turn. The third is only frozen, so it wins and loses cells all the time,
and its memory is measured. The command exits with 0 if that has stopped growing by the last quarter.
"""

import argparse
import itertools
import json
import random
import shutil
import signal
import statistics
import sys
import tempfile
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.control_plane.run import Bench
from tests.integration.rigs.control_plane import Client
from tests.integration.rigs.programs import wait_until

Json = dict[str, Any]

SURVIVOR = "c0"
OUTAGE_S = 5  # longer than an election takes
SAMPLE_INTERVAL_S = 5
MOST_GROWTH = 1.03  # of the last quarter's median over the third's


class Hour:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.bench = Bench(options, folder)
        self.plane = self.bench.plane
        if options.events_kept:
            self.plane.flags += ["--events-kept", options.events_kept]
        self.jobs: Counter[str] = Counter()
        self.deadline = 0.0

    def goes_on(self) -> bool:
        return time.monotonic() < self.deadline

    def racks_of(self, cell: str) -> list[str]:
        return sorted({rack for rack, home in self.plane.hosts.values() if home == cell})

    def run_job(self, api: Client, request: Json) -> None:
        job = api.insist("POST", "/v1/jobs", request, {"Idempotency-Key": uuid.uuid4().hex})
        path = f"/v1/jobs/{job['id']}?limit=1"
        wait_until(lambda: "ended_at" in api.get(path), f"{job['id']} ends", 600)
        self.jobs[f"{request['kind']} {api.get(path)['state']}"] += 1

    def roll_racks(self, cell: str) -> None:
        """Leaves out the cell's first rack, which the small jobs use."""
        api = self.plane.client(SURVIVOR)
        racks = self.racks_of(cell)[1:]
        for turn in itertools.takewhile(lambda _: self.goes_on(), itertools.count()):
            lap, index = divmod(turn, len(racks))
            roll = {"hosts": [racks[index]], "patch_level": "1+" + "+" * lap, "soak_s": 0}
            self.run_job(api, self.bench.roll | roll)

    def run_small_jobs(self) -> None:
        api = self.plane.client(SURVIVOR)
        racks = {self.racks_of(cell)[0] for cell in self.bench.cells}
        hosts = [host for host, (rack, _) in self.plane.hosts.items() if rack in racks]
        while self.goes_on():
            host = random.choice(hosts)
            self.run_job(api, {"kind": "evacuate", "hosts": [host], "fill": True})
            api.insist("POST", f"/v1/hosts/{host}/uncordon", {})

    def cause_elections(self) -> None:
        for name in itertools.cycle(self.plane.addresses):
            time.sleep(self.options.election_interval_s - OUTAGE_S)
            if not self.goes_on():
                return
            if name == SURVIVOR:
                self.plane.signal(name, signal.SIGSTOP)
                time.sleep(OUTAGE_S)
                self.plane.signal(name, signal.SIGCONT)
            else:
                self.plane.kill(name)
                time.sleep(OUTAGE_S)
                self.plane.start_controllers(name)

    def sample(self) -> Json:
        process = Path(f"/proc/{self.plane.processes[SURVIVOR].pid}")
        status = (process / "status").read_text()
        return {
            "mib": int(status.split("VmRSS:")[1].split()[0]) // 1024,
            "descriptors": len(list((process / "fd").iterdir())),
            "jobs": self.jobs.total(),
            "moves": self.bench.true_total("finished"),
        }

    def run(self) -> Json:
        samples = []
        with self.plane, ThreadPoolExecutor(len(self.bench.cells) + 2) as pool:
            self.bench.start_hosts()
            self.bench.wait_until_known(self.bench.api)
            self.deadline = time.monotonic() + 60 * self.options.minutes
            tasks = [pool.submit(self.roll_racks, cell) for cell in self.bench.cells]
            tasks += [pool.submit(self.run_small_jobs), pool.submit(self.cause_elections)]
            while self.goes_on() and not any(task.done() for task in tasks):
                samples.append(self.sample())
                print(json.dumps(samples[-1]), file=sys.stderr, flush=True)
                time.sleep(SAMPLE_INTERVAL_S)
            self.deadline = 0
            for task in tasks:
                task.result()
            terms = sum(cell["term"] for cell in self.plane.leaders().values())
        quarters = [samples[n * len(samples) // 4 : (n + 1) * len(samples) // 4] for n in range(4)]
        return {"terms": terms, "jobs": self.jobs, "moves": samples[-1]["moves"]} | {
            f"{key}_by_quarter": [statistics.median(s[key] for s in each) for each in quarters]
            for key in ("mib", "descriptors")
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--hosts", type=int, default=600)
    parser.add_argument("--cells", type=int, default=3)
    parser.add_argument("--election-interval-s", type=float, default=30)
    parser.add_argument("--events-kept", type=int, help="fewer fill their lists sooner")
    parser.set_defaults(in_flight=None, transfer_s=0.5)
    options = parser.parse_args()

    folder = Path(tempfile.mkdtemp(prefix="ferry-hour-"))
    print(f"logs are in {folder} until the run succeeds", file=sys.stderr)
    report = Hour(options, folder).run()
    print(json.dumps(report))
    *_, third, last = report["mib_by_quarter"]
    if last > MOST_GROWTH * third:
        sys.exit(f"the controller's memory still grew, from {third} to {last} MiB")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
