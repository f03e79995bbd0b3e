"""Measures how many changes a second the API confirms, and what it does under overload.

Each client has one connection, to one of three controllers, and sends one request after another,
each with an Idempotency-Key. In the end every confirmed guest must exist, and no refused one.
"""

import argparse
import asyncio
import itertools
import json
import random
import resource
import ssl
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from bench.control_plane import run, slow_network
from tests.integration.rigs.control_plane import API_PORT
from tests.integration.rigs.programs import BIN, wait_until

LOADS = "create:1 label:1 create:256 enrol:256 create:768 create:2304".split()
PATIENCE_S = 10

Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class Outcome:
    name: str | None  # of the guest that it asked for
    verdict: str  # "confirmed", "busy", "silent", "hung_up" or another status
    took_s: float
    ended_at: float


class Changes(run.Bench):
    def __init__(self, options: argparse.Namespace, folder: Path, far: str):
        self.far = far
        super().__init__(options, folder)
        self.numbers = itertools.count()
        self.tls = ssl.create_default_context(cafile=folder / "ca.pem")
        self.token = (folder / "admin.token").read_text().strip()

    def make_plane(self, folder: Path, places: dict, flags: list) -> run.LargePlane:
        return slow_network.SlowPlane(folder, places, flags, self.far, self.options.controller)

    def start(self) -> None:
        def are_spread() -> bool:
            leaders = Counter(cell["leader"] for cell in self.plane.leaders().values())
            return max(leaders.values()) <= -(-len(self.cells) // len(self.plane.addresses))

        self.plane.store.wait_until_whole()
        self.start_hosts("--host-gib", 8192)
        wait_until(are_spread, "the cells are spread evenly")
        self.wait_until_known(self.api)

    def request(self, kind: str) -> tuple[str, dict]:
        number = next(self.numbers)
        if kind == "create":
            return "/v1/vms", {"id": f"new{number}", "memory_mib": 64}
        if kind == "label":
            index, cell = divmod(number % self.guests, len(self.cells))
            return f"/v1/vms/{self.cells[cell]}vm{index}/labels", {"set": [f"n=v{number}"]}
        # A hollow host has no domains, so this is what an enrolment costs besides its creations.
        return "/v1/enrolments", {"hosts": self.hosts[number % len(self.hosts)]}

    async def connect(self, index: int) -> Link:
        address = slow_network.ADDRESSES[index % len(slow_network.ADDRESSES)]
        return await asyncio.open_connection(address, API_PORT, ssl=self.tls)

    async def ask(self, link: Link, path: str, body: dict) -> str:
        reader, writer = link
        text = json.dumps(body)
        writer.write(
            f"POST {path} HTTP/1.1\r\nHost: ferry\r\nAuthorization: Bearer {self.token}\r\n"
            f"Idempotency-Key: {random.getrandbits(64)}\r\n"
            f"Content-Length: {len(text)}\r\n\r\n{text}".encode()
        )
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        answer = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        status = head.split()[1].decode()
        return "confirmed" if status < "300" else "busy" if b'"busy"' in answer else status

    async def client(self, kind: str, links: dict[int, Link], end: float) -> list[Outcome]:
        outcomes = []
        for index in itertools.cycle(links):
            if (began := time.monotonic()) >= end:
                break
            path, body = self.request(kind)
            try:
                verdict = await asyncio.wait_for(self.ask(links[index], path, body), PATIENCE_S)
            except (TimeoutError, OSError, EOFError) as error:
                verdict = "silent" if isinstance(error, TimeoutError) else "hung_up"
                links[index][1].transport.abort()
                links[index] = await self.connect(index)
            now = time.monotonic()
            outcomes.append(Outcome(body.get("id"), verdict, now - began, now))
            if verdict in ("busy", "503"):
                await asyncio.sleep(1)  # as Retry-After says
        for _, writer in links.values():
            writer.transport.abort()
        return outcomes

    async def load(self, kind: str, clients: int) -> tuple[float, list[Outcome]]:
        """A lone client takes the controllers in turn. Returns when the load began, too."""
        each = len(slow_network.ADDRESSES) if clients == 1 else 1
        links = await asyncio.gather(*map(self.connect, range(clients * each)))
        start = time.monotonic()
        shares = ({n: links[n] for n in range(k * each, (k + 1) * each)} for k in range(clients))
        end = start + self.options.window_s
        outcomes = await asyncio.gather(*(self.client(kind, share, end) for share in shares))
        return start, list(itertools.chain(*outcomes))

    def measure(self, kind: str, clients: int) -> dict:
        start, outcomes = asyncio.run(self.load(kind, clients))
        row: dict = dict(Counter(one.verdict for one in outcomes))
        if confirmed := [one for one in outcomes if one.verdict == "confirmed"]:
            row["per_s"] = round(len(confirmed) / (max(one.ended_at for one in confirmed) - start))
            times = run.percentiles([one.took_s for one in confirmed])
            row |= {key: times[key] for key in ("p50_ms", "p99_ms")}
        if busy := [one for one in outcomes if one.verdict == "busy"]:
            row["slowest_refusal_ms"] = round(max(one.took_s for one in busy) * 1000)
        if kind == "create":
            listed = Counter(vm["id"] for vm in self.api.items("/v1/vms"))
            assert all(listed[one.name] == 1 for one in confirmed), "a confirmed guest is amiss"
            assert not any(listed[one.name] for one in busy), "a refused guest was created"
        return row


def main() -> None:
    slow_network.enter_namespace()
    parser = argparse.ArgumentParser(description=__doc__)
    run.add_options(parser)
    parser.set_defaults(hosts=1200, window_s=4)
    parser.add_argument("--round-trip-ms", type=int, default=3)
    parser.add_argument("--controller", type=Path, default=BIN / "ferry-controller")
    parser.add_argument("--loads", nargs="+", default=LOADS, metavar="KIND:CLIENTS")
    options = parser.parse_args()
    options.controller = options.controller.resolve()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with (
        tempfile.TemporaryDirectory(prefix="ferry-bench-") as folder,
        slow_network.network(options.round_trip_ms) as far,
    ):
        bench = Changes(options, Path(folder), far)
        with bench.plane:
            bench.start()
            rows = {}
            for load in options.loads:
                kind, clients = load.split(":")
                rows[load] = bench.measure(kind, int(clients))
                print(load, json.dumps(rows[load]), flush=True)
    if options.report:
        options.report.write_text(json.dumps(rows, indent=1) + "\n")


if __name__ == "__main__":
    main()
