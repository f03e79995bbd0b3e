"""Hand-written records of one small run, which the checker's tests alter."""

import json
import struct

from tests.lab.check import report
from tests.lab.records import Records

SOURCE, DESTINATION = "r0h0", "r1h0"
PAIR = {"migration": "m1", "vm": "vm0", "source": SOURCE, "destination": DESTINATION}
_SCENARIO = {
    "fleet": {"racks": 2, "hosts_per_rack": 1, "host_memory_mib": 128, "host_link_mbit": 800},
    "guests": [{"memory_mib": 100, "on": [SOURCE]}],
    "job": {"kind": "evacuate", "hosts": [SOURCE]},
    "expect": {"lost": "only_if_powered_off"},
}


def _ns(seconds):
    return round(seconds * 1e9)


class Story:
    """The job starts at 100 s, the guest is handed over at 101 s, and the run ends at 200 s."""

    def __init__(self, folder):
        self.records = Records(folder)
        self.scenario = json.loads(json.dumps(_SCENARIO))
        self._faults = 0
        self.reported_stall_s = None  # by the API; None is the truth
        self.honest = True  # the kernel sees each page that an agent logs
        self.guest(SOURCE, 1, [(90, 101)], steps=(0, 50))
        self.answer(99, "running", SOURCE)
        self.log(100.5, "prepared")
        self.log(101, "committed", role="source")
        self.log(101.002, "started")

    def log(self, time, event, epoch=1, role="destination", **more):
        line = {"time_ns": _ns(time), "event": event, "epoch": epoch, "role": role} | PAIR | more
        with open(self.records.log_path(PAIR[role]), "a") as log:
            print(json.dumps(line), file=log)
        if self.honest and event in ("flowing", "progress", "finished"):
            self.kernel_sees(time, mapped=[[DESTINATION, "vm0", 2]])

    def kernel_sees(self, time, **changes):
        self.records.add("kernel_view", since=time - 0.02, time=time + 0.02, **changes)

    def guest(
        self, host, generation, runs, steps, waits=(), bad_pages=0, blocked_since=0, last_access=0
    ):
        """Writes, or replaces, the record of a process with one vCPU. Its pid is its generation."""
        created = _ns(runs[0][0] - 0.4)
        fields = (generation, 25600, 1, generation, created, generation > 1, 0)
        data = struct.pack("<8s64s64s7Q", b"FERRYGR1", b"vm0", host.encode(), *fields)
        last_access = _ns(last_access or runs[-1][1] or runs[-1][0])
        data += struct.pack("<8Q", steps[1], 0, last_access, _ns(blocked_since), 0, 0, 0, bad_pages)
        for start, stop in runs:
            data += struct.pack("<2I4Q", 1, 0, _ns(start), steps[0], 0, 0)
            if stop:
                data += struct.pack("<2I4Q", 2, 0, _ns(stop), steps[1], _ns(stop), 0)
        for start, end in waits:
            data += struct.pack("<2I4Q", 3, 0, _ns(start), 0, _ns(end - start), 0)
        self.records.guests_dir.mkdir(exist_ok=True)
        self.records.guests_dir.joinpath(f"vm0.{generation}.0.record").write_bytes(data)

    def arrive(self, first_step=50, **more):
        self.guest(DESTINATION, 2, [(101.002, None)], (first_step, 90), **more)

    def answer(self, time, state, host):
        self.records.add("answers", time=time, vm="vm0", state=state, host=host)

    def fault(self, do, target, began, ended=None, **facts):
        self._faults += 1
        line = {"id": self._faults, "do": do, "targets": [target]} | facts
        self.records.add("faults", time=began, done=began + 0.01, **line)
        if ended:
            self.records.add("fault_ends", id=self._faults, time=ended, done=ended + 0.01)

    def resume(self, paused, resumed, epoch=2):
        self.log(paused, "paused", epoch - 1)
        self.log(paused + 0.1, "paused", epoch - 1, role="source")
        self.log(resumed, "reconciled", epoch, bytes=100)
        self.log(resumed, "flowing", epoch)

    def finish(self, time, epoch=1, replay=None):
        self.log(time, "finished", epoch)
        self.log(time + 0.001, "ended", epoch, role="source", result="completed")
        self.answer(time + 0.1, "running", DESTINATION)
        self.alive(DESTINATION, 2, replay or {"ok": True})
        return self.end_job(time + 0.1)

    def alive(self, host, generation, replay=None):
        copy = {"host": host, "generation": generation, "pid": generation, "replay": replay}
        self.records.add("copies", vm="vm0", **copy)

    def end_job(self, time, job_ended=True):
        """The report."""
        self.records.add("job", time=time, state="completed", job={})
        for moment, when in (("job_start", 100), ("job_end", time), ("end", 200)):
            self.records.add("moments", time=when, moment=moment, sent={}, job_ended=job_ended)
        self.records.folder.joinpath("scenario.json").write_text(json.dumps(self.scenario))
        if self.reported_stall_s is None:
            self.reported_stall_s = report.make(self.records)["stall_s"]["mean"]
        self.records.add("moves", vm="vm0", id="m1", stall_s=self.reported_stall_s)
        return report.make(self.records)
