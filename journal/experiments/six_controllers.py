"""bench.control_plane.machines with three or six controllers, and with no operator.

It takes the same arguments. The first three controllers have a member of the store beside them.
The second kills itself at a fixed time after the roll was submitted, and the store is not emptied.
Each machine writes its threads' time into --logs, and ends when the clients do.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import shutil
import signal
import threading
import time
from pathlib import Path

from bench.control_plane import machines
from bench.control_plane.run import add_options
from tests.integration.rigs.store_cluster import StoreCluster

VICTIM = "c1"
MEMBERS = 3
TIME_FOR_A_LOOK_S = 12


class Plane(machines.SpreadPlane):
    def place(self, addresses, own_hosts):
        machines.StoreCluster = lambda folder, _, ips: StoreCluster(folder, MEMBERS, ips[:MEMBERS])
        super().place(addresses, [] if options.certificates else own_hosts)
        if options.certificates:
            shutil.rmtree(self.folder / "hosts")
            (self.folder / "hosts").symlink_to(options.certificates)
        start = self.store.start
        self.store.start = lambda name: name in self.store.addresses and start(name)

    def start_controllers(self, *names):
        members = ",".join(f"{ip}:2379" for ip in self.store.addresses.values())
        super().start_controllers(*names, members=members)


class Clients(machines.ClientMachine):
    def note_status(self):
        api = self.plane.client()
        while True:
            asked, (_, status) = time.time(), api.try_call("GET", "/v1/status")
            led = sum(cell["available"] for cell in status.get("cells", []))
            counts = {kind: status.get(kind, {"total": None}) for kind in ("hosts", "vms")}
            note("status", asked=asked, led=led, **counts)
            time.sleep(0.5)

    def kill_a_leader(self):
        threading.Thread(target=self.note_status, daemon=True).start()
        leaders = self.plane.leaders()
        self.cells.sort(key=lambda cell: leaders[cell]["leader"] != VICTIM)
        return super().kill_a_leader()


def note(kind, **facts):
    with open(options.logs / f"{kind}.jsonl", "a") as file:
        print(json.dumps({"time": time.time()} | facts), file=file)


def note_threads(machine):
    """Each thread's nanoseconds on a core, and in line for one."""
    while True:
        threads = {}
        for part, pids in machine.pids().items():
            for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")):
                with contextlib.suppress(OSError):
                    name = f"{part} {(task / 'comm').read_text().strip()} {task.name}"
                    threads[name] = list(map(int, (task / "schedstat").read_text().split()[:2]))
        note("threads", ticks=machines.ticks(), threads=threads)
        time.sleep(1)


def probe_the_store(machine):
    """Times a bare write to the member on this machine, and notes etcd's own sums."""
    link = http.client.HTTPSConnection(options.address, 2379, context=machine.plane.store.tls)
    for turn in itertools.count():
        time.sleep(0.2)
        try:
            began = time.monotonic()
            link.request("POST", "/v3/kv/put", json.dumps({"key": "cHJvYmU="}))
            link.getresponse().read()
            note("probes", seconds=time.monotonic() - began)
            if turn % 10 == 0:
                link.request("GET", "/metrics")
                lines = link.getresponse().read().decode().splitlines()
                rows = (line.rsplit(" ", 1) for line in lines if line.startswith("etcd_"))
                note("etcd", **{k: float(v) for k, v in rows if "_bucket" not in k})
        except machines.AWAY:
            link.close()


def kill_own_controller(machine):
    api = machine.plane.client(VICTIM)
    while not (jobs := api.try_call("GET", "/v1/jobs")[1].get("items")):
        time.sleep(2)
    wait_s = 2 * options.transfer_s + options.window_s + TIME_FOR_A_LOOK_S
    time.sleep(jobs[0]["created_at"] + wait_s - time.time())
    note("kill")
    machine.plane.signal(VICTIM, signal.SIGKILL)


def watch(machine):
    machines.read(options.address, "ticks")
    if options.address in options.control[:MEMBERS]:
        threading.Thread(target=probe_the_store, args=[machine], daemon=True).start()
    threading.Thread(target=note_threads, args=[machine], daemon=True).start()
    if options.address == machine.plane.addresses[VICTIM]:
        threading.Thread(target=kill_own_controller, args=[machine], daemon=True).start()
    machines.read(options.clients, "ticks")
    while any(machines.try_read(options.clients, "ticks") for _ in range(3)):
        time.sleep(1)
    signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("keys", type=Path)
parser.add_argument("address")
parser.add_argument("--control", nargs="+", required=True)
parser.add_argument("--hollow", nargs="+", required=True)
parser.add_argument("--clients", required=True)
parser.add_argument("--logs", type=Path, required=True, help="a new folder")
parser.add_argument("--certificates", type=Path, help="the folder `hosts` of an earlier run")
add_options(parser)
options = parser.parse_args()
options.logs.mkdir()
machines.SpreadPlane = Plane
if options.address == options.clients:
    machines.publish(options.address, [machines.ticks])
    for key, value in Clients(options, options.logs).run():
        note("report", **{key: value})
        if key == "failover":
            time.sleep(10)  # for the logs to show what follows
            break
else:
    is_control = options.address in options.control
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    own = (machines.ControlMachine if is_control else machines.HollowMachine)(options, options.logs)
    threading.Thread(target=watch, args=[own], daemon=True).start()
    try:
        with contextlib.suppress(KeyboardInterrupt):
            own.serve()
    finally:
        own.plane.kill(*own.plane.processes)
        own.plane.store.kill()
