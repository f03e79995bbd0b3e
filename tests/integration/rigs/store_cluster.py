"""Real members of `ferry-store` on loopback, and a client that remembers what they confirmed."""

import base64
import contextlib
import http.client
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.lab import system
from tests.lab.fleet import credentials
from tests.integration.rigs.programs import BIN, ferry, ferry_store, loopback_addresses, wait_until


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class StoreCluster:
    def __init__(self, folder, size, addresses=None):
        self.folder = folder
        addresses = addresses or loopback_addresses(size)
        self.addresses = {f"s{index}": ip for index, ip in enumerate(addresses)}
        self.members = [f"{name}={ip}" for name, ip in self.addresses.items()]
        self.ports = {}  # of each member that is not at the usual one
        self.processes = {}
        self.programs = {}  # the folder of them, for each member that is not of this release
        self.memories = {}  # of the running members
        self.confirmed = set()
        self.keys = itertools.count()
        ferry("init", folder, "--controller", "c0=localhost", "--store", *self.members)
        credentials.certify_hosts(["h0"], folder)
        self.tls = self.identity("controllers/c0")

    def identity(self, path):
        tls = ssl.create_default_context(cafile=self.folder / "ca.pem")
        tls.load_cert_chain(self.folder / path / "cert.pem", self.folder / path / "key.pem")
        return tls

    def disk(self, name):
        return self.folder / "disks" / name

    def flags(self, name):
        tls_dir = self.folder / "store" / name
        return ["--tls-dir", tls_dir, "--data-dir", self.disk(name), "--member", *self.members]

    def log(self, name):
        return self.folder / f"{name}.log"

    def start(self, *names):
        for name in names or self.addresses:
            if name not in self.memories:
                tmpfs = os.environ.get("FERRY_STORE_MEMORY", "/dev/shm")
                self.memories[name] = tempfile.TemporaryDirectory(
                    prefix="ferry-", dir=tmpfs, ignore_cleanup_errors=True
                )
            with self.log(name).open("a") as log:
                self.processes[name] = subprocess.Popen(
                    [self.programs.get(name, BIN) / "ferry-store", "run", *self.flags(name)],
                    env=os.environ | {"FERRY_STORE_MEMORY": self.memories[name].name},
                    stderr=log,
                    start_new_session=True,
                )

    def database_in_memory(self, name):
        return next(Path(self.memories[name].name).glob("*/member/snap/db"))

    def signal(self, name, number):
        os.killpg(self.processes[name].pid, number)
        if number == signal.SIGSTOP:
            for pid in self.pids(name):
                with contextlib.suppress(ProcessLookupError):
                    system.freeze(pid)

    def kill(self, *names):
        names = names or list(self.processes)
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
            self.memories.pop(name).cleanup()

    def stop(self, name):
        """As systemd does."""
        process = self.processes.pop(name)
        process.terminate()
        process.wait()
        self.memories.pop(name).cleanup()

    def thaw_etcd(self, name):
        """Of a frozen member, whose `ferry-store` stays frozen, and so checks and saves nothing."""
        group = self.processes[name].pid
        for pid in set(self.pids(name)) - {group}:
            os.kill(pid, signal.SIGCONT)

    def pids(self, name):
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(ProcessLookupError):
                if os.getpgid(pid) == self.processes[name].pid:
                    yield pid

    def etcd_pid(self, name):
        return next(
            pid for pid in self.pids(name) if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"
        )

    def restart_unchecked(self):
        """As from the disks of release 0.3, so that controllers ask for a second member's word."""
        self.wait_until_whole()
        self.kill()
        for name in self.addresses:
            (self.disk(name) / "current/etcd/member/snap/db.tmp.digests").unlink()
        self.start()
        self.wait_until_whole()

    def copy_disk(self, name):
        self.signal(name, signal.SIGSTOP)
        shutil.copytree(self.disk(name), self.folder / "old" / name)
        self.signal(name, signal.SIGCONT)

    def set_disk(self, name, kind):
        if kind != "kept":
            shutil.rmtree(self.disk(name))
        if kind == "old":
            shutil.copytree(self.folder / "old" / name, self.disk(name))

    def status(self):
        return ferry_store("status", *self.flags("s0"), code=None)

    def wait_until_whole(self):
        wait_until(lambda: self.status().returncode == 0, "every member votes")

    def call(self, name, path, request, tls=None):
        url = f"https://{self.addresses[name]}:{self.ports.get(name, 2379)}/v3/{path}"
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls or self.tls)
        )
        try:
            with opener.open(url, json.dumps(request).encode(), timeout=1) as answer:
                return json.load(answer)
        except http.client.HTTPException as error:
            raise ConnectionError("the member died in mid-answer") from error

    def insist(self, name, path, request):
        def answer():
            with contextlib.suppress(OSError):
                return self.call(name, path, request)

        return wait_until(answer, f"{name} answers {path}")

    def make_leader(self, name):
        def leads():
            status = self.insist(name, "maintenance/status", {})
            if status.get("leader") == (own := status["header"]["member_id"]):
                return True
            for other in set(self.processes) - {name}:
                with contextlib.suppress(OSError):
                    self.call(other, "maintenance/transfer-leadership", {"targetID": own})

        wait_until(leads, f"{name} leads")

    def try_put(self, name, key) -> bool:
        try:
            self.call(name, "kv/put", {"key": key})
        except OSError:
            return False
        return True

    def try_write(self, name) -> bool:
        key = encoded(f"k{next(self.keys)}")
        if not self.try_put(name, key):
            return False
        self.confirmed.add(key)
        return True

    def write(self, name, count=20):
        for _ in range(count):
            wait_until(lambda: self.try_write(name), f"{name} takes a write")

    def churn(self, name, count):
        """Fills the log with writes that nobody remembers."""

        def write_on_one_connection(share):
            connection = http.client.HTTPSConnection(self.addresses[name], 2379, context=self.tls)
            for _ in range(share):
                connection.request("POST", "/v3/kv/put", json.dumps({"key": encoded("churn")}))
                connection.getresponse().read()

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(write_on_one_connection, [count // 32] * 32))

    def confirm_right_after_a_snapshot(self):
        """Leaves s2 down, and writes that only s0 and s1 have. s1 has saved no checkpoint since."""
        self.make_leader("s0")
        wait_until(lambda: '"event":"voting"' in self.log("s1").read_text(), "s1 knows it votes")
        self.signal("s1", signal.SIGSTOP)
        self.churn("s0", 15_400)  # more than the log keeps
        self.kill("s2")
        self.thaw_etcd("s1")
        self.write("s1")
        assert list(self.disk("s1").glob("current/etcd/member/snap/*.snap.db"))

    def missing_at(self, name) -> set:
        """The confirmed writes that a linearizable read lacks."""
        expected = set(self.confirmed)
        answer = self.call(name, "kv/range", {"key": encoded("k"), "range_end": encoded("l")})
        return expected - {pair["key"] for pair in answer.get("kvs", [])}

    def check_whole(self):
        self.wait_until_whole()
        assert self.confirmed
        for name in self.addresses:
            assert not self.missing_at(name), f"{name} has lost confirmed writes"

    @contextlib.contextmanager
    def under_load(self):
        """Writes to every member and reads from it, and fails on any answer that forgets a write."""
        stop = threading.Event()
        forgetful = []

        def work(name):
            while not stop.is_set():
                with contextlib.suppress(OSError):
                    if self.missing_at(name):
                        forgetful.append(name)
                if not all(self.try_write(name) for _ in range(10)):
                    time.sleep(0.02)

        threads = [threading.Thread(target=work, args=[name]) for name in self.addresses]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        assert not forgetful


@contextlib.contextmanager
def working_cluster(folder, size=3):
    """All vote, and 20 writes are confirmed."""
    cluster = StoreCluster(folder, size)
    try:
        cluster.start()
        cluster.wait_until_whole()
        cluster.write("s0")
        yield cluster
    finally:
        cluster.kill()
