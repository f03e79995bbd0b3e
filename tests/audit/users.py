"""The clients. Each method is one turn of one of them; none judges what it is told."""

import itertools
import time

from tests.lab.run.runbook import UNGUARDED_ROLL

FINAL = ("completed", "failed", "cancelled")
POPULATION = 32
MARKS_FROM = 100_000  # Mbit/s


class Users:
    def __init__(self, fleet, mode, stopping):
        self._fleet = fleet
        self._mode = mode
        self._stopping = stopping
        self._serial = itertools.count(1)
        self._cursors = {}
        self._rebooted = set()
        self._lost_since = {}
        self._last_job = None
        self.workloads = {}

    def read(self, client, at):
        for path in ("/v1/vms", "/v1/hosts", "/v1/migrations?active=true"):
            client.call("GET", path, at=at, token="read-only")

    def follow_events(self, client, at):
        after = self._cursors.get(at, "start")
        status, page = client.call("GET", f"/v1/events?after={after}&limit=200", at=at)
        if status == 200 and page["items"]:
            self._cursors[at] = page["items"][-1]["id"]

    def forget_cursors(self):
        self._cursors.clear()

    def turn_pages(self, client):
        """Each page may come from another replica."""
        kind = client.random.choice(["vms", "hosts", "jobs", "migrations"])
        limit = client.random.randint(3, 9) * (8 if kind in ("jobs", "migrations") else 1)
        walk, after = next(self._serial), ""
        while True:
            status, page = client.insist("GET", f"/v1/{kind}?limit={limit}{after}", walk=walk)
            if status != 200 or "next" not in page:
                return
            after = f"&after={page['next']}"

    def create(self, client):
        number, draw = next(self._serial), client.random
        name = f"vm{number:05}"
        self.workloads[name] = {
            "seed": draw.getrandbits(31),
            "pattern": draw.choice(["zipf", "uniform", "hotset", "sequential"]),
            "write_percent": draw.choice([10, 50, 90]),
            "zero_percent": draw.choice([0, 0, 40]),
            "zeroing_percent": 25 if number % 2 else 0,
            "accesses_per_s": 400,
        }
        request = {"id": name, "memory_mib": draw.choice([17, 32, 48, 80])}
        request |= {"vcpus": draw.choice([1, 2]), "huge_pages": draw.random() < 0.5}
        if number % 3 == 0:
            request["anti_affinity"] = f"group{number % 4}"
        client.insist("POST", "/v1/vms", request | {"workload": self.workloads[name]})

    def tend(self, client):
        """Creates, verifies and deletes guests. A lost one stays a while, to be seen again."""
        vms = client.items("/v1/vms")
        if not vms:
            return
        for vm in vms:
            if vm["state"] in ("lost", "failed"):
                if time.time() - self._lost_since.setdefault(vm["id"], time.time()) > 12:
                    client.delete(vm)
        if len(vms) < POPULATION:
            self.create(client)
        vm = client.random.choice(vms)
        if client.random.random() < 0.1:
            client.delete(vm)
        else:
            client.call("POST", f"/v1/vms/{vm['id']}/verify")

    def migrate(self, client):
        if move := self._draw_move(client):
            self._run_job(client, {"kind": "migrate", "vm": move[0], "destination": move[1]})

    def empty_hosts(self, client, racks):
        """Evacuates or rolls hosts of these racks, which may lie in two cells."""
        draw = client.random
        hosts = [draw.choice(self._fleet.topology.racks[rack]) for rack in racks]
        request = {"kind": draw.choice(["evacuate", "evacuate", "rolling"]), "hosts": hosts}
        request |= {"max_in_flight": draw.randint(1, 4), "max_per_host": draw.randint(1, 2)}
        request |= UNGUARDED_ROLL if request["kind"] == "rolling" else {"must_fit": False}
        self._run_job(client, request | {"fill": draw.random() < 0.6})
        for host in hosts:
            status, said = client.insist("GET", f"/v1/hosts/{host}")
            if status == 200 and said["state"] in ("cordoned", "draining"):
                client.insist("POST", f"/v1/hosts/{host}/uncordon")

    def reboot_safe_hosts(self, client, background):
        """Trusts the API alone, but waits a little first, to test that "safe to reboot" stays true."""
        for host in client.items("/v1/hosts"):
            boot = host["id"], host.get("incarnation")
            if host["safe_to_reboot"] and boot not in self._rebooted:
                self._rebooted.add(boot)
                background.once(self._reboot, host["id"])

    def use_the_cli(self, client):
        client.command(
            "host", "safe-to-reboot", client.random.choice(list(self._fleet.hosts)), "--retry-for=2"
        )
        if move := self._draw_move(client):
            options = [f"--mode={self._mode}", "--timeout=8", "--retry-for=4"]
            client.command("migrate", move[0], "--to", move[1], *options)

    def misbehave(self, client):
        """Requests that must change nothing. `expect` lists the statuses that they may get."""
        draw = client.random
        host = draw.choice(list(self._fleet.hosts))
        job = self._marked({"kind": "evacuate", "hosts": [host]})
        vm = {"id": f"bad{next(self._serial):05}", "memory_mib": 16}
        victim = draw.choice(list(self.workloads))
        choices = [
            ("POST", "/v1/jobs", job, "read-only", [403]),
            ("POST", "/v1/jobs", job, "wrong", [401]),
            ("POST", "/v1/jobs", job | {"dry_run": True}, "read-only", [200, 409, 422]),
            ("POST", "/v1/jobs", job | {"hosts": [host, "nowhere"]}, "admin", [404, 422]),
            ("POST", "/v1/jobs", job | {"max_in_flight": -1}, "admin", [400]),
            ("POST", "/v1/jobs", job | {"mode": "cold"}, "admin", [400]),
            ("POST", "/v1/jobs", '{"kind": "evacuate", "hosts": ["all"]', "admin", [400]),
            ("POST", "/v1/vms", vm, "read-only", [403]),
            ("POST", "/v1/vms", vm | {"memory_mib": 0}, "admin", [400]),
            ("POST", "/v1/vms", vm | {"memory_mib": 1 << 20}, "admin", [422]),
            ("POST", "/v1/vms", vm | {"host": "nowhere"}, "admin", [404, 422]),
            ("DELETE", f"/v1/vms/{victim}", None, "read-only", [403]),
            ("POST", f"/v1/hosts/{host}/declare-dead", None, "read-only", [403]),
            ("GET", "/v1/vms", None, "wrong", [401]),
        ]
        method, path, body, token, expect = draw.choice(choices)
        client.call(method, path, body, token=token, expect=expect)
        if self._last_job:
            key, request = self._last_job
            other = request | {"bandwidth_mbit": job["bandwidth_mbit"]}
            client.call("POST", "/v1/jobs", draw.choice([request, other]), key=key)

    def _marked(self, request):
        """Gives the request a unique cap, far above any link's rate, by which its job is
        recognised.
        """
        return request | {"mode": self._mode, "bandwidth_mbit": MARKS_FROM + next(self._serial)}

    def _draw_move(self, client):
        vms = [vm for vm in client.items("/v1/vms") if vm["state"] == "running"]
        if not vms:
            return None
        vm = client.random.choice(vms)
        places = self._fleet.topology.hosts.values()
        others = [p.name for p in places if p.cell == vm["cell"] and p.name != vm["host"]]
        return vm["id"], client.random.choice(others)

    def _run_job(self, client, request):
        request = self._marked(request)
        key = f"key-{request['bandwidth_mbit']}"
        status, job = client.insist("POST", "/v1/jobs", request, key=key)
        if status != 201:
            return
        self._last_job = key, request
        path, began = f"/v1/jobs/{job['id']}", time.time()
        while status != 404 and job.get("state") not in FINAL and not self._stopping.wait(0.3):
            luck = client.random.random()
            if luck < 0.015 or time.time() > began + 40:
                client.insist("POST", f"{path}/cancel")
            elif luck < 0.05:
                client.insist("POST", f"{path}/pause")
                for _ in range(4):
                    time.sleep(0.4)
                    client.call("GET", path)
                client.insist("POST", f"{path}/resume")
            status, job = client.call("GET", path)
        for _ in range(3):
            client.call("GET", path)

    def _reboot(self, host):
        time.sleep(1.5)
        self._fleet.fault("power_off", host, for_s=1).ended.wait()
