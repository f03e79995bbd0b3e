"""Records the kernel's view of the migrations, so that the checker need not believe the agents.

Each line of `kernel_view.jsonl` lists what changed between `since` and `time`:
    mapped    [host, guest, pid]: the number of pages in that guest's page tables
    gone      [host, guest, pid]: its process has ended
    received  [host, peer]: a lane between them has brought the host another page's worth of bytes
"""

import contextlib
import os
import time

from tests.lab.fleet.host import image_holder
from tests.lab.network.sockets import Sockets
from tests.lab.plan.topology import LANE_PORT

PERIOD_S = 0.05
_SHARE_OF_A_CORE = 0.05  # a large fleet is sampled less often, to stay within this
_PAGE_BYTES = 4096


class KernelView:
    def __init__(self, testbed):
        self._records = testbed.records
        self._views = [_HostView(host, testbed.topology) for host in testbed.hosts.values()]
        self._looked = time.time()

    def follow(self, stopping):
        rest_s = 0
        while not stopping.wait(rest_s):
            cpu_s = time.thread_time()
            self.look()
            rest_s = max(PERIOD_S, (time.thread_time() - cpu_s) / _SHARE_OF_A_CORE)
        self.look()

    def look(self):
        since, self._looked = self._looked, time.time()
        changes = {}
        for view in self._views:
            for kind, *what in view.changes():
                changes.setdefault(kind, []).append([view.host.name, *what])
        if changes:
            self._records.add("kernel_view", since=since, **changes)


class _HostView:
    def __init__(self, host, topology):
        self.host = host
        self._topology = topology
        self._sockets = Sockets(host.name)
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
            folders = set(os.listdir(self.host.run_dir / "guests"))
        except FileNotFoundError:
            return
        if folders != self._folders:
            holders = ((vm, pid, image_holder(pid)) for vm, _, pid in self.host.guests())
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
        names = self._topology.names
        return {names[address][0] for address in addresses if address in names}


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
