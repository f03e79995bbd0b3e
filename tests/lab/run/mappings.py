"""Asks the kernel how much of each guest is in huge mappings, before the job and after each move."""

import contextlib
import time
from pathlib import Path

from tests.lab.fleet.host import image_holder

ALLOWED_S = 2


def huge_mapped_kib(pid):
    """None if the process is gone."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{image_holder(pid)}/smaps_rollup").read_text().splitlines():
            if line.startswith("ShmemPmdMapped:"):
                return int(line.split()[1])
    return None


class HugeMappings:
    def __init__(self, deployment, guests):
        self._fleet = deployment
        self._before = {
            vm: huge_mapped_kib(pid)
            for host in deployment.hosts.values()
            for vm, _, pid in host.guests()
            if vm in guests and guests[vm].group.huge_pages
        }
        self._arrivals = {}  # vm -> the log line that ended its last move
        deployment.feed.listeners.append(self._observe)

    def _observe(self, line):
        if line["event"] == "offered":  # its next move may split them again
            self._arrivals.pop(line["vm"], None)
        elif line["event"] == "ended" and self._before.get(line["vm"]):
            if (line["role"], line["result"]) == ("destination", "completed"):
                self._arrivals[line["vm"]] = line

    def step(self):
        """Records each guest once its huge mappings are back or its time is up. True when all are
        done.
        """
        for vm, line in list(self._arrivals.items()):
            host = self._fleet.hosts[line["host"]]
            late = time.time() >= line["time"] + ALLOWED_S
            pids = [pid for name, _, pid in host.guests() if name == vm]
            after = huge_mapped_kib(pids[-1]) if pids and host.undisturbed else None
            if after is not None and not late and after < self._before[vm]:
                continue
            if self._arrivals.pop(vm, None) and after is not None:
                percent = min(100, 100 * after / self._before[vm])
                self._fleet.records.add("mappings", vm=vm, percent=percent)
        return not self._arrivals
