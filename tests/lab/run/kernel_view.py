"""Records the kernel's view of the migrations, so that the checker need not believe the agents.

Each line of `kernel_view.jsonl` lists what changed between `since` and `time`:
    mapped    [host, guest, pid]: the number of pages in that guest's page tables
    gone      [host, guest, pid]: its process has ended
    received  [host, peer]: a lane between them has brought the host another page's worth of bytes

It runs as a process of its own. A thread would have to win Python's lock back after every system
call, and one look at 2,000 starting guests then took 13 s.
"""

import contextlib
import json
import os
import select
import subprocess
import sys
import time
from pathlib import Path

from tests.lab import sandbox, system
from tests.lab.errors import LabError
from tests.lab.fleet.host import guests_in, image_holder
from tests.lab.network.sockets import Sockets
from tests.lab.plan.topology import LANE_PORT
from tests.lab.records import Records

PERIOD_S = 0.05
_SHARE_OF_A_CORE = 0.05  # a large fleet is sampled less often, to stay within this
# The checker trusts an agent for at most 2 s before a sample, so a longer gap would count against it.
_LONGEST_REST_S = 0.5
_PAGE_BYTES = 4096


class KernelView:
    def __init__(self, testbed):
        layout = {
            "records": str(testbed.records.folder.resolve()),
            "run_dirs": {name: str(host.run_dir) for name, host in testbed.hosts.items()},
            "names": {address: name for address, (name, _) in testbed.topology.names.items()},
        }
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        command = [sys.executable, "-m", __name__]
        # In a session of its own, so that a Ctrl-C reaches only the lab. None reaches a
        # foremost sandbox.
        self._process = subprocess.Popen(
            command, cwd=system.REPOSITORY, start_new_session=not sandbox.is_foremost, **pipes
        )
        print(json.dumps(layout), file=self._process.stdin, flush=True)
        self._process.stdout.readline()

    def follow(self, stopping):
        stopping.wait()
        self._process.communicate()
        if self._process.returncode != 0:
            raise LabError("the process that samples the kernel failed")


def _sample():
    """Reads the layout, says when it is ready, and looks for the last time when its input ends."""
    layout = json.loads(sys.stdin.readline())
    records = Records(layout["records"])
    views = [_HostView(*host, layout["names"]) for host in layout["run_dirs"].items()]
    print(flush=True)
    looked, rest_s, is_last = time.time(), 0, False
    while not is_last:
        is_last = bool(select.select([sys.stdin], [], [], rest_s)[0])
        since, looked, cpu_s = looked, time.time(), time.process_time()
        changes = {}
        for view in views:
            for kind, *what in view.changes():
                changes.setdefault(kind, []).append([view.name, *what])
        if changes:
            records.add("kernel_view", since=since, **changes)
        thrifty_s = (time.process_time() - cpu_s) / _SHARE_OF_A_CORE
        rest_s = min(max(PERIOD_S, thrifty_s), _LONGEST_REST_S)


class _HostView:
    def __init__(self, name, run_dir, names):
        self.name = name
        self._run_dir = Path(run_dir)
        self._names = names  # by address
        self._sockets = Sockets(name)
        self._folders = set()
        self._guests = {}  # the pid that maps an image -> its _Process
        self._received = {}  # connection -> its bytes, when they were last recorded

    def changes(self):
        self._find_new_guests()
        for pid, guest in list(self._guests.items()):
            before = guest.pages
            if not guest.look():
                del self._guests[pid]
                yield "gone", guest.vm, guest.pid
            elif guest.pages != before:
                yield "mapped", guest.vm, guest.pid
        yield from (("received", peer) for peer in self._busy_peers())

    def _find_new_guests(self):
        try:
            folders = set(os.listdir(self._run_dir / "guests"))
        except FileNotFoundError:
            return
        if folders != self._folders:
            holders = ((vm, pid, image_holder(pid)) for vm, _, pid in guests_in(self._run_dir))
            guests = [(vm, pid, holder) for vm, pid, holder in holders if holder]
            for vm, pid, holder in guests:
                if holder not in self._guests:
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        self._guests[holder] = _Process(vm, pid, holder)
            # A folder is made before its process starts, so one that has none is looked at again.
            self._folders = folders if len(guests) == len(folders) else set()

    def _busy_peers(self):
        addresses, marks = set(), {}
        for connection, count in self._sockets.received(LANE_PORT).items():
            marks[connection] = self._received.get(connection, 0)
            if count >= marks[connection] + _PAGE_BYTES:
                marks[connection] = count
                addresses.add(connection[0])
        self._received = marks
        return {self._names[address] for address in addresses if address in self._names}


class _Process:
    def __init__(self, vm, pid, holder):
        self.vm = vm
        self.pid = pid  # as in the guest's own record
        self.pages = None
        self._statm = open(f"/proc/{holder}/statm", "rb", buffering=0)

    def look(self):
        """Counts its shared pages, nearly all of which are its image's. False if it has ended."""
        try:
            size, _, self.pages, *_ = map(int, os.pread(self._statm.fileno(), 256, 0).split())
        except ProcessLookupError:
            size = 0
        if not size:
            self._statm.close()
        return size > 0


if __name__ == "__main__":
    _sample()
