"""Checks the hosts from outside: verifies each guest that arrives, and looks for leaked
resources."""

import collections
import contextlib
import os
import queue
import time
from pathlib import Path

from tests.lab.fleet.host import guest_in, image_holder

_REPLAY_PATIENCE_S = 5
# Reading a real VM back takes seconds. A wrong value stays wrong, so it need not follow each move.
_READ_BACK_EVERY_S = 20


class Replayer:
    def __init__(self, deployment, guests):
        self.passed = 0
        self._deployment = deployment
        self._guests = guests
        self._arrivals = queue.Queue()
        self._read_back_at = collections.defaultdict(float)
        deployment.feed.listeners.append(self._observe)

    def step(self):
        """Verifies the guests that have arrived. One that is leaving again is verified after that
        move."""
        try:
            arrival = self._arrivals.get(timeout=0.2)
        except queue.Empty:
            return
        host = self._deployment.hosts[arrival["host"]]
        for vm, generation, _ in host.guests():
            if vm == arrival["vm"] and self._is_due(guest := self._guests[vm]):
                patience_s = _READ_BACK_EVERY_S if guest.is_linux else _REPLAY_PATIENCE_S
                replay = self._deployment.verify(host, guest, generation, patience_s)
                self._deployment.records.add(
                    "replays", host=host.name, vm=vm, generation=generation, replay=replay
                )
                self.passed += replay["ok"]

    def _is_due(self, guest):
        if not guest.is_linux:
            return True
        rested = time.monotonic() > self._read_back_at[guest.name] + _READ_BACK_EVERY_S
        if due := rested and self._deployment.tenants.is_filled(guest.name):
            self._read_back_at[guest.name] = time.monotonic()
        return due

    def _observe(self, line):
        if line["event"] == "finished":
            self._arrivals.put(line)


def leftovers(host):
    """The resources on an idle host that belong to none of its guests."""
    guests = host.guests()
    pids = {each for _, _, pid in guests for each in (pid, image_holder(pid)) if each}
    pids |= _domain_lister(host)
    keepers = sorted(set(host.keepers()) & _children(host.process.pid))
    keeper = set(keepers[:1])  # a second is a leftover
    daemons = {host.process.pid, host.libvirt and host.libvirt.process.pid}
    found = [f"process {pid}" for pid in set(host.pids()) - pids - daemons - keeper]
    found += [f"zombie {pid}" for pid in _children(host.process.pid) - pids - keeper]
    found += [f"kept memory {name}" for pid in keeper for name in _nameless_files(pid)]
    in_use = {name for pid in pids for name in _nameless_files(pid)}
    found += [f"memory {name}" for name in _nameless_files(host.process.pid) - in_use]
    folders = collections.Counter(map(guest_in, (host.run_dir / "guests").iterdir()))
    folders -= collections.Counter((vm, generation) for vm, generation, _ in guests)
    found += [f"folder {vm}.{generation}" for vm, generation in folders]
    images = collections.Counter(map(guest_in, host.images()))
    images -= collections.Counter((vm, generation) for vm, generation, _ in guests)
    found += [f"image {vm}.{generation}" for vm, generation in images]
    # A domain's definition is saved for good when it leaves.
    files = set(host.data_dir.rglob("*")) - set(host.data_dir.glob("definitions/*.xml"))
    # So are the ends of the last 256 guests, which take under 128 bytes each.
    files -= {path for path in host.data_dir.glob("past") if path.stat().st_size <= 256 * 128}
    return found + [f"file {path.name}" for path in files if path.is_file()]


def _domain_lister(host):
    """The one process through which the agent asks libvirt what runs. A second is a leftover."""
    for pid in _children(host.process.pid) if host.libvirt else ():
        with contextlib.suppress(OSError):
            if b"\0list-domains\0" in Path(f"/proc/{pid}/cmdline").read_bytes():
                return {pid}
    return set()


def _children(pid):
    children = set()
    for status in Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{pid}\n" in status.read_text():
                children.add(int(status.parent.name))
    return children


def _nameless_files(pid):
    """Images, page logs and control blocks, whether open or only mapped."""
    process = Path(f"/proc/{pid}")
    mapped = (line.split(maxsplit=5) for line in (process / "maps").read_text().splitlines())
    files = {(fields[5], int(fields[4])) for fields in mapped if fields[5:]}
    for descriptor in (process / "fd").iterdir():
        with contextlib.suppress(OSError):
            files.add((os.readlink(descriptor), descriptor.stat().st_ino))
    ours = ("/memfd:", "/run/")  # and not a program that was built anew
    return {f for f in files if f[0].startswith(ours) and f[0].endswith("(deleted)")}
