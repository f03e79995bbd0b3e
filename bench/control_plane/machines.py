"""run.py's benchmark, with the controllers, the hollow hosts and the clients on separate machines.

Make a folder with `ferry init KEYS`, and copy it to every machine. Then start this on each of them,
with the same options but for the machine's own address:

    python3 -m bench.control_plane.machines KEYS IP --control IP IP IP --hollow IP...

The machine that is in neither list runs the clients and prints the figures. Nothing here starts or
ends a process on another machine, so the clients ask you for each of the two faults, and wait for it.
"""

import argparse
import contextlib
import http.client
import http.server
import json
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.control_plane.run import Bench, LargePlane, add_options, measure
from tests.integration.rigs.control_plane import AWAY, FLEET_PORT
from tests.integration.rigs.programs import ferry, wait_until
from tests.integration.rigs.store_cluster import StoreCluster

FACTS_PORT = 7490
POLL_S = 0.1
PATIENCE_S = 180


def try_read(address: str, *question: str | int) -> list[Any]:
    """One fact that a machine publishes, in a list that is empty if the machine is away."""
    connection = http.client.HTTPConnection(address, FACTS_PORT, timeout=10)
    with contextlib.closing(connection), contextlib.suppress(*AWAY):
        connection.request("GET", "".join(f"/{word}" for word in question))
        return [json.load(connection.getresponse())]
    return []


def read(address: str, *question: str | int) -> Any:
    return wait_until(lambda: try_read(address, *question), f"{address} answers", PATIENCE_S)[0]


def publish(address: str, facts: list[Callable[..., Any]]) -> None:
    by_name = {fact.__name__: fact for fact in facts}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            _, name, *arguments = self.path.split("/")
            body = json.dumps(by_name[name](*arguments)).encode()
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer((address, FACTS_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def ticks() -> dict[str, int]:
    """Of all this machine's cores. Stolen ones are those that its hypervisor kept from it."""
    user, nice, system, idle, iowait, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    return {"busy": user + nice + system + irq + softirq, "idle": idle + iowait, "stolen": steal}


class SpreadPlane(LargePlane):
    """Each machine signs the certificates that it needs, with its copy of the authority."""

    def certify(self, hosts: list[str]) -> None:
        pass

    def place(self, addresses: list[str], own_hosts: list[str]) -> None:
        self.store = StoreCluster(self.folder, len(addresses), addresses)
        self.addresses = {f"c{index}": ip for index, ip in enumerate(addresses)}
        self.fleet_ports = ",".join(f"{ip}:{FLEET_PORT}" for ip in addresses)
        controllers = [f"--controller={name}={ip}" for name, ip in self.addresses.items()]
        ferry("init", self.folder, "--renew", *controllers, "--store", *self.store.members)
        if own_hosts:
            super().certify(own_hosts)


class Machine(Bench):
    def make_plane(self, folder: Path, places: dict, flags: list) -> LargePlane:
        shutil.copytree(self.options.keys, folder, dirs_exist_ok=True)
        plane = SpreadPlane(folder, places, flags=flags)
        own_hosts = [host for host, (_, cell) in places.items() if cell in self.own_cells()]
        plane.place(self.options.control, own_hosts)
        return plane

    def own_cells(self) -> list[str]:
        return []


class ControlMachine(Machine):
    """A controller and a member of the store, which always starts with an empty disk."""

    died_at: float | None = None

    def age_s(self) -> float:
        return time.monotonic() - self.started_at

    def dead_for_s(self) -> float | None:
        return self.died_at and time.monotonic() - self.died_at

    def patches(self, offset: str) -> str:
        """A line for each host that the patch command was run for."""
        return (self.plane.folder / "patches").read_text()[int(offset) :]

    def serve(self) -> None:
        (self.plane.folder / "patches").touch()
        for cell in self.cells:
            (self.plane.folder / f"{cell}.pipe").symlink_to("patches")
        index = self.options.control.index(self.options.address)
        self.started_at = time.monotonic()
        self.plane.store.start(f"s{index}")
        self.plane.start_controllers(f"c{index}")
        costs: list[Callable[..., Any]] = [ticks, self.thread_seconds, self.note_memory]
        publish(self.options.address, [*costs, self.age_s, self.dead_for_s, self.patches])
        controller = self.plane.processes[f"c{index}"]
        print(f"the controller is process {controller.pid}", flush=True)
        controller.wait()
        self.died_at = time.monotonic()
        del self.plane.processes[f"c{index}"]
        signal.pause()


class HollowMachine(Machine):
    """Its share of the cells. It patches each of its hosts once, when the patch command has run."""

    def own_cells(self) -> list[str]:
        machines = self.options.hollow
        return self.cells[machines.index(self.options.address) :: len(machines)]

    def serve(self) -> None:
        self.start_hosts()
        publish(self.options.address, [ticks, self.thread_seconds, self.true_total])
        unpatched = {host for host in self.hosts if self.plane.hosts[host][1] in self.own_cells()}
        offsets: Counter[str] = Counter()
        while True:
            time.sleep(POLL_S)
            for address in self.options.control:
                lines = "".join(try_read(address, "patches", offsets[address]))
                for host in lines.split("\n")[:-1]:
                    offsets[address] += len(host) + 1
                    if host in unpatched:
                        unpatched.remove(host)
                        self.tell(self.plane.hosts[host][1], host)


class ClientMachine(Machine):
    """Measures as on one machine, but from what the others publish."""

    def others(self) -> list[str]:
        return self.options.control + self.options.hollow

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        for address in self.others():
            read(address, "ticks")
        yield

    def true_total(self, key: str) -> int:
        return sum(read(address, "true_total", key) for address in self.options.hollow)

    def thread_seconds(self) -> dict[str, Counter]:
        seconds: dict[str, Counter] = defaultdict(Counter)
        for address in self.others():
            for part, threads in read(address, "thread_seconds").items():
                seconds[part].update({address + name: used for name, used in threads.items()})
        return seconds

    def note_memory(self) -> int:
        peaks = [read(address, "note_memory") for address in self.options.control]
        self.peak_mib: int = max(self.peak_mib, *peaks)
        return self.peak_mib

    def cost_during(self, action: Callable[[], None]) -> dict:
        before = {address: read(address, "ticks") for address in self.others()}
        cost: dict = super().cost_during(action) | {"machines": []}
        for address, then in before.items():
            used = {key: now - then[key] for key, now in read(address, "ticks").items()}
            cost["machines"].append({key: round(used[key] / sum(used.values()), 2) for key in used})
        return cost

    def kill(self, victim: str, look: Callable[[], tuple]) -> tuple[tuple, float]:
        def look_again() -> tuple:
            time.sleep(1)
            return look()

        address, seen = self.plane.addresses[victim], look()
        print(f"now kill the controller's process on {address}", file=sys.stderr)
        # A look that the death interrupts lasts until the election, so it needs its own thread.
        pool = ThreadPoolExecutor(1)
        looking = pool.submit(look_again)
        while True:
            has_looked = looking.done()
            if dead_for_s := read(address, "dead_for_s"):
                return seen, time.monotonic() - dead_for_s
            if has_looked:
                seen, looking = looking.result(), pool.submit(look_again)
            time.sleep(POLL_S)

    def restart_with_empty_disks(self) -> float:
        def first_start() -> float:
            return min(time.monotonic() - read(each, "age_s") for each in self.options.control)

        asked_at = time.monotonic()
        print("now stop this on every control machine, and then start it again", file=sys.stderr)
        wait_until(lambda: first_start() > asked_at, "they have started again", PATIENCE_S)
        return first_start()


def serve(kind: type[ControlMachine] | type[HollowMachine], options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    folder = Path(tempfile.mkdtemp(prefix="ferry-bench-"))
    print(f"logs are in {folder}", file=sys.stderr)
    machine = kind(options, folder)
    try:
        machine.serve()
    finally:
        machine.plane.kill(*machine.plane.processes)
        machine.plane.store.kill()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("keys", type=Path)
    parser.add_argument("address", help="this machine's")
    parser.add_argument("--control", nargs=3, required=True, metavar="IP")
    parser.add_argument("--hollow", nargs="+", required=True, metavar="IP")
    add_options(parser)
    parser.set_defaults(finish=False)
    options = parser.parse_args()
    if options.address in options.control:
        serve(ControlMachine, options)
    elif options.address in options.hollow:
        serve(HollowMachine, options)
    else:
        measure(ClientMachine, options)


if __name__ == "__main__":
    main()
