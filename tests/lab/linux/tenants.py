"""A fleet's real VMs: their network, their descriptions, and a checking client for each.

What the clients see goes into the record `clients`, and what the guests print into `guests/`.
"""

import json
import os
import queue
import subprocess
import sys
import threading
import time

from tests.lab import system
from tests.lab.errors import LabError
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.linux import image, libvirt
from tests.lab.linux.network import TenantNetwork

_KEYS_IN_MIB = 256
_IMAGE_FD = 4
_ZEROS = bytes(4096)
_BOOT_PATIENCE_S = 300  # the VM is emulated, and the machine may be busy


def console_files(folder):
    """(the guest's name, when it was made, the file) for every console, oldest first."""
    parts = ((path.name.split("."), path) for path in folder.glob("*.console"))
    return sorted(
        ((name[0], int(name[-2]) / 1e9, path) for name, path in parts), key=lambda f: f[1]
    )


def console_of(vm, since=0):
    """All that a guest has printed, on every host. `since` leaves out earlier guests of its name."""
    files = console_files(GUEST_RECORD_DIR)
    own = (path for name, made, path in files if name == vm and made >= since)
    return "".join(path.read_text(errors="replace") for path in own)


def count_data_bytes(pid):
    """Counts the bytes in an image's non-zero pages. For a real VM no formula gives that."""
    with open(f"/proc/{pid}/fd/{_IMAGE_FD}", "rb") as file:
        pages = iter(lambda: file.read(len(_ZEROS)), b"")
        return sum(len(page) for page in pages if page != _ZEROS)


class Tenants:
    def __init__(self, hosts, records):
        """Must be called before the agents start."""
        self._records = records
        self._image = image.build()
        self._network = TenantNetwork(hosts)
        self._addresses = {}
        self._users = {}
        self._forgotten_at = {}
        self.on_requests = lambda vm, line: None
        libvirt.set_up(hosts, records, [self._image])

    def address_of(self, guest):
        if guest.name not in self._addresses:
            self._addresses[guest.name] = self._network.new_address()
        return self._addresses[guest.name]

    def domain_of(self, guest, **hardware):
        shape = guest.group.memory_mib, guest.group.vcpus
        return image.domain(self._image, guest.name, *shape, self.address_of(guest), **hardware)

    def serve(self, guest, given_up=lambda: False):
        """Returns once the guest has booted, a third of it is filled, and its client is at work."""
        name = guest.name
        booted = lambda: image.READY in self._console_of(name) or given_up()
        try:
            system.wait_until(booted, f"Linux to boot in {name}", _BOOT_PATIENCE_S, 0.2)
        except LabError as error:
            raise LabError(f"{error}. Its console ends:\n{self._console_of(name)[-2000:]}")
        if given_up():
            return
        keys = guest.group.memory_mib * _KEYS_IN_MIB // 3
        user = self._users[name] = _User(self.address_of(guest), keys, guest.workload)
        threading.Thread(target=self._listen, args=[name, user], daemon=True).start()
        filled = lambda: user.filled.is_set() or user.process.poll() is not None or given_up()
        system.wait_until(filled, f"{name} to be filled", _BOOT_PATIENCE_S, 0.2)

    def verify(self, vm, timeout_s):
        """As Host.verify: its client reads every key back, and its kernel has logged no bug."""
        user = self._users.get(vm)
        verdict = user.check(timeout_s) if user else {"ok": False, "error": "it has no client"}
        if bugs := image.kernel_bugs(self._console_of(vm)):
            return {"ok": False, "kernel": bugs[:3]}
        return verdict

    def is_filled(self, vm):
        return vm in self._users and self._users[vm].filled.is_set()

    def forget(self, vm):
        """That guest has been deleted, and its name may be given to another."""
        self._forgotten_at[vm] = time.time()
        self._addresses.pop(vm, None)
        if user := self._users.pop(vm, None):
            user.process.kill()
            user.process.wait()

    def _console_of(self, vm):
        return console_of(vm, since=self._forgotten_at.get(vm, 0))

    def _listen(self, vm, user):
        for line in map(json.loads, user.process.stdout):
            self._records.add("clients", vm=vm, **line)
            if line["event"] == "filled":
                user.filled.set()
            elif line["event"] == "checked":
                user.verdicts.put((line["number"], line["verdict"]))
            elif line["event"] == "requests":
                self.on_requests(vm, line)
        if self._users.get(vm) is user:
            error = f"its client exited: {user.process.stderr.read().strip()[-200:]}"
            self._records.add("clients", vm=vm, event="error", error=error)


class _User:
    def __init__(self, address, keys, workload):
        command = [
            sys.executable,
            "-m",
            "tests.lab.linux.user",
            address,
            str(keys),
            json.dumps(workload),
        ]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        self.process = subprocess.Popen(command, cwd=system.REPOSITORY, text=True, **pipes)
        self.filled = threading.Event()
        self.verdicts = queue.Queue()
        self._checks = 0
        self._lock = threading.Lock()

    def check(self, timeout_s):
        with self._lock:
            self._checks += 1
            deadline = time.monotonic() + timeout_s
            try:
                os.write(self.process.stdin.fileno(), b"\n")
                while True:  # an earlier check may have been given up, and answered since
                    number, verdict = self.verdicts.get(timeout=max(0, deadline - time.monotonic()))
                    if number == self._checks:
                        return verdict
            except (OSError, queue.Empty):
                return {"ok": False, "error": f"its client had not read back after {timeout_s} s"}
