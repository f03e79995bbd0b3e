"""Real controllers on a real store, with real agents if wanted, all on loopback."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
from pathlib import Path

from tests.lab import system
from tests.lab.fleet import credentials
from tests.integration.rigs.programs import BIN, ferry, wait_until
from tests.integration.rigs.store_cluster import StoreCluster

FLEET_PORT, API_PORT, METRICS_PORT, FIRST_LANE_PORT = 7400, 7443, 7480, 7500
AWAY = (OSError, http.client.HTTPException)


class Client:
    """One connection to one controller. Not for two threads at once."""

    def __init__(self, address, authority, token, timeout_s=15):
        tls = ssl.create_default_context(cafile=authority)
        self.connection = http.client.HTTPSConnection(
            address, API_PORT, context=tls, timeout=timeout_s
        )
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def open(self, method, path, body=None, headers=None) -> http.client.HTTPResponse:
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body)
        try:
            self.connection.request(method, path, body, self.headers | (headers or {}))
            return self.connection.getresponse()
        except AWAY:
            self.connection.close()
            raise

    def call(self, method, path, body=None, headers=None):
        response = self.open(method, path, body, headers)
        text = response.read().decode()
        is_json = response.getheader("Content-Type") == "application/json"
        return response.status, json.loads(text) if is_json else text

    def try_call(self, *request):
        """A controller that can't be reached counts as one that says 503."""
        try:
            return self.call(*request)
        except AWAY as error:
            self.connection.close()
            return 503, {"error": repr(error)}

    def insist(self, method, path, body=None, headers=None):
        """Repeats a request as long as the API says that it may, and demands success."""

        def attempt():
            result = self.try_call(method, path, body, headers)
            return result[0] != 503 and result

        status, answer = wait_until(attempt, f"{method} {path} is answered")
        assert status < 300, f"{method} {path}: {status} {answer}"
        return answer

    def get(self, path):
        return self.insist("GET", path)

    def items(self, path, query="limit=10000"):
        items, after = [], ""
        while True:
            page = self.get(f"{path}?{query}{after}")
            items += page["items"]
            if "next" not in page:
                return items
            after = f"&after={page['next']}"

    def wait_for_job(self, job, state="completed"):
        def ended():
            found = self.get(f"/v1/jobs/{job['id']}")
            return "ended_at" in found and found

        job = wait_until(ended, f"job {job['id']} ends")
        assert job["state"] == state, job
        return job


class ControlPlane:
    """Controller cN shares an address with store member sN."""

    def __init__(self, folder: Path, hosts, replicas=3, flags=(), mode="postcopy"):
        """`mode` is for jobs that name none. None leaves it to the controllers."""
        """`hosts` gives each host's rack and cell, by its name."""
        self.hosts = hosts
        self.folder = folder
        self.flags = ["--hosts-file", folder / "listed.txt", *flags]
        self.flags += [f"--default-mode={mode}"] if mode else []
        self.flags += ["--whole-handover-ms=0"]  # a fault test must catch its guests split
        lines = [f"{host} {rack} {cell}\n" for host, (rack, cell) in hosts.items()]
        (folder / "listed.txt").write_text("".join(lines))
        self.store = StoreCluster(folder, replicas)
        self.addresses = {f"c{index}": ip for index, ip in enumerate(self.store.addresses.values())}
        self.fleet_ports = ",".join(f"{ip}:{FLEET_PORT}" for ip in self.addresses.values())
        self.processes = {}
        self.agents = 0
        (folder / "hosts.txt").write_text("\n".join(hosts))
        controllers = [f"{name}={ip}" for name, ip in self.addresses.items()]
        ferry("init", folder, "--renew", "--controller", *controllers)
        self.certify([line.split()[0] for line in hosts])

    def certify(self, hosts):
        credentials.certify_hosts(hosts, self.folder)

    def __enter__(self):
        self.store.start()
        self.start_controllers()
        self.run_dirs = Path(
            tempfile.mkdtemp(prefix="ferry-", dir="/dev/shm")
        )  # images need a tmpfs
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)
        self.store.kill()
        for pid_file in self.run_dirs.glob("*/guests/*/pid"):
            self.kill_guest(pid_file)
        shutil.rmtree(self.run_dirs)

    def spawn(self, name, program, *arguments, **options):
        with self.log(name).open("a") as log:
            command = [BIN / program, *map(str, arguments)]
            self.processes[name] = subprocess.Popen(
                command, stderr=log, start_new_session=True, **options
            )

    def log(self, name):
        return self.folder / f"{name}.log"

    def start_controllers(self, *names, members=None):
        members = members or ",".join(f"{ip}:2379" for ip in self.addresses.values())
        for name in names or self.addresses:
            ip = self.addresses[name]
            self.spawn(
                *(name, "ferry-controller", "--tls-dir", self.folder / "controllers" / name),
                *("--tokens", self.folder / "tokens", "--store", members),
                *("--listen", f"{ip}:{FLEET_PORT}", "--api-listen", f"{ip}:{API_PORT}"),
                *("--metrics-listen", f"{ip}:{METRICS_PORT}", *self.flags),
            )

    def start_agent(self, host, memory_mib=256):
        rack, cell = self.hosts[host]
        self.agents += 1
        self.spawn(
            *(host, "ferry-agent", "--tls-dir", self.folder / "hosts" / host),
            *("--listen", f"{self.addresses['c0']}:{FIRST_LANE_PORT + self.agents}"),
            *("--run-dir", self.run_dirs / host, "--data-dir", self.folder / "data" / host),
            *("--rack", rack, "--cell", cell, "--memory-mib", memory_mib),
            *("--controllers", self.fleet_ports, "--forwarding=false"),
            "--count-vms=libvirt",  # other tests run QEMU on this machine
        )

    def signal(self, name, number):
        self.processes[name].send_signal(number)
        if number == signal.SIGSTOP:
            system.freeze(self.processes[name].pid)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    @staticmethod
    def kill_guest(pid_file):
        try:
            pid = int(pid_file.read_text())
            # If the guest has ended, its id may now be that of a guest in another test.
            if Path(f"/proc/{pid}/fd/1").readlink().parent == pid_file.parent.resolve():
                os.kill(pid, signal.SIGKILL)
        except (OSError, ValueError):
            pass  # it has gone already

    def client(self, name="c0", role="admin", kind=Client, **options):
        token = role and (self.folder / f"{role}.token").read_text().strip()
        return kind(self.addresses[name], self.folder / "ca.pem", token, **options)

    def leaders(self, name="c0") -> dict:
        """For each cell, once all of them are available."""
        client = self.client(name)

        def settled():
            cells = client.get("/v1/status")["cells"]
            return all(cell["available"] and "leader" in cell for cell in cells) and cells

        return {cell["id"]: cell for cell in wait_until(settled, "every cell has a leader")}

    def metric(self, name, prefix) -> float:
        """The sum of the samples whose lines begin so."""
        connection = http.client.HTTPConnection(self.addresses[name], METRICS_PORT, timeout=15)
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))
