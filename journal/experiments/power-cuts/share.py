"""`ferry-lab share` with a pool for each host in --disks, and a watch on "safe to reboot".

    share.py CHURN_UNTIL share SCENARIO ...

With a CHURN_UNTIL of 0 it runs the scenario's job. With a Unix time, it empties random hosts
until then, and replaces each lost guest with a new one.
"""

import dataclasses
import itertools
import os
import random
import sys
import threading
import time
import uuid

from marks import read_marks
from tests.lab import __main__ as lab
from tests.lab.background import BackgroundWork
from tests.lab.run.observer import Observer
from tests.lab.run.runbook import FINAL_STATES
from tests.lab.share import commands
from tests.lab.share.fleet import FleetShare
from tests.lab.share.runner import ShareRunner

CHURN_UNTIL = float(sys.argv.pop(1))
PATIENCE_FOR_A_JOB_S = 6


class ShareWithPools(FleetShare):
    def __init__(self, plan, layout, index, records, credentials_dir, disks_dir):
        super().__init__(plan, layout, index, records, credentials_dir, disks_dir)
        for name, host in self.hosts.items():
            host.pool_dir = disks_dir / f"{name}.pool"
            host.pool_dir.mkdir(exist_ok=True)
            host.flags["pools"] = f"local={host.pool_dir}"
            # A machine keeps its board through a loss of power.
            host.board_id_file.write_text(f"{uuid.uuid5(uuid.NAMESPACE_DNS, name)}\n")
        if not records.read("share"):
            os.sync()

    def start(self):
        super().start()
        for host in self.hosts.values():
            threading.Thread(target=self._watch_safety, args=[host], daemon=True).start()

    def _watch_safety(self, host):
        """Records each change in what the agent and the API say, beside the marks on the disk."""

        def said():
            report = host.ask(timeout_s=1)
            listed = self.api.get(f"/v1/hosts/{host.name}") if report else None
            return listed and {
                "agent_safe": bool(report.get("safe_to_reboot")),
                "api_safe": listed["safe_to_reboot"],
                "cordoned": bool(report.get("cordoned")),
                "is_empty": not report.get("guests") and not report.get("migrations"),
            }

        last, seen = None, {}
        while True:
            time.sleep(0.1)
            before = said()
            marks = read_marks(host.pool_dir, seen)
            if before and before == said():
                now = before | {"marks": {k: v for k, v in marks.items() if v != "SET_ASIDE"}}
                if now != last:
                    self.records.add("safety", host=host.name, **now)
                last = now


class Churner(ShareRunner):
    def _guest(self, name):
        if name in self._plan.guests:
            return self._plan.guests[name]
        return next(iter(self._plan.guests.values())).successor(name, int(name[3:]))

    def _job_is_over(self):
        return time.time() > CHURN_UNTIL + 2 * PATIENCE_FOR_A_JOB_S

    def _examine(self, host, vm, generation, pid):
        replay = host.verify(vm, generation, self._guest(vm).workload)
        self._records.add("copies", host=host.name, vm=vm, generation=generation, replay=replay)

    def _operate(self):
        fleet = self._fleet
        observer, names = Observer(fleet, self._narrator.say), sorted(self._plan.topology.hosts)
        fleet.wait_for_count("vms", len(self._plan.guests), "running")
        self._narrator.say("every guest runs")
        numbers = itertools.count(1)

        def replace_the_lost():
            observer.step()
            alive = sum(s["state"] not in ("lost", "failed") for s in observer.latest.values())
            for _ in range(min(4, len(self._plan.guests) - alive)):
                guest = self._guest(f"new{next(numbers)}")
                request = dataclasses.replace(guest, host=random.choice(names)).request
                fleet.api.call("POST", "/v1/vms", request)

        def empty_one(hosts):
            host, mode = random.choice(hosts), random.choice(["warm", "warm", "postcopy"])
            request = {"kind": "evacuate", "hosts": [host], "mode": mode, "must_fit": False}
            status, job = fleet.api.call("POST", "/v1/jobs", request)
            if status in (200, 201):
                path = f"/v1/jobs/{job['id']}"

                def has_ended():
                    return (fleet.api.get(path) or {}).get("state") in FINAL_STATES

                if not self._wait(has_ended, PATIENCE_FOR_A_JOB_S, every_s=0.2):
                    fleet.api.call("POST", f"{path}/cancel")
                    self._wait(has_ended, 2, every_s=0.2)
                time.sleep(0.5)
                self._records.add("evacuations", host=host, job=fleet.api.get(path))
            fleet.api.call("POST", f"/v1/hosts/{host}/uncordon")

        work = BackgroundWork()
        work.every(0.5, replace_the_lost)
        for first in range(3):
            work.every(0.1, lambda first=first: empty_one(names[first::3]))
        self._wait(lambda: work.raise_errors() or time.time() > CHURN_UNTIL, 3600)
        work.stop()
        time.sleep(PATIENCE_FOR_A_JOB_S)
        observer.step()


commands.FleetShare = ShareWithPools
if CHURN_UNTIL:
    commands.ShareRunner = Churner
sys.exit(lab.main())
