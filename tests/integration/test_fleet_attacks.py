"""Attacks on the controller's two ports, and on agents in its name, while a guest moves."""

import contextlib
import signal
import socket
import struct
import time
import urllib.request

import pytest

from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT, CONTROL_PORT, METRICS_PORT
from tests.integration.rigs.agents import Agents, counter, sandboxed, until
from tests.integration.rigs.fleet import Fleet
from tests.integration.rigs.peers import Stream, connect, foreign_keys, host_keys, message


class AttackedFleet(Fleet):
    """`vm` is held half way from `a` to `b`. The attacker has taken over `c`, and its key."""

    def __init__(self):
        super().__init__(hold=["half"], link_mbit=0, power_probe=False)
        self.controller = self.controllers["c0"]
        self.vm = self.boot(64, accesses_per_s=20)
        until(lambda: self.api.get(f"/v1/vms/{self.vm.name}"), "the controller to see the guest")
        job = {"kind": "migrate", "vm": self.vm.name, "destination": self.b.name}
        self.api.insist("POST", "/v1/jobs", job)
        self.reach("half")
        until(lambda: self.migration()["state"] == "postcopy", "the controller to see it move")

    def migration(self):
        return self.api.items("/v1/migrations")[0]

    def metric(self, *parts):
        url = f"http://{self.controller.place.address}:{METRICS_PORT}/metrics"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = opener.open(url).read().decode().splitlines()
        wanted = [line for line in lines if line[0] != "#" and all(p in line for p in parts)]
        return sum(float(line.split()[-1]) for line in wanted)

    def refusals(self, reason):
        return self.metric("ferry_controller_refusals_total", f'"{reason}"')

    def carries_on(self):
        self.release()
        until(lambda: self.migration()["state"] not in ("postcopy", "paused"), "the move to end")
        assert self.migration()["state"] == "completed" and not self.feed.find("paused")
        assert self.api.get(f"/v1/vms/{self.vm.name}")["host"] == self.b.name
        self.vm.host, self.vm.generation = self.b, 2
        self.vm.verify()
        assert not self.watch()


def framed(name, **fields):
    body = message(name, **fields).SerializeToString()
    return struct.pack(">I", len(body)) + body


def read_frames(stream, name):
    """Until the stream ends. The empty ones are heartbeats."""
    with contextlib.suppress(OSError):
        while True:
            yield message(name).FromString(stream.read(*struct.unpack(">I", stream.read(4))))


def hello(**changes):
    return framed("ToController", hello={"version": 3, "cell": "cell0"} | changes)


@sandboxed
def test_impostors_at_the_controllers_port():
    fleet = AttackedFleet()
    stolen = host_keys(fleet.c)
    as_source = framed("ToController", report={"host": fleet.a.name, "cell": "cell0"})
    attacks = [
        (None, hello(), "handshake"),
        (foreign_keys(fleet.a), hello(), "handshake"),
        (credentials.tls_dir("store", "c0"), hello(), "identity"),
        (stolen, hello() + as_source, "identity"),
        (stolen, hello(version=99), "version"),
        (stolen, hello() + hello(), "bad_frame"),
        (stolen, as_source, "bad_frame"),
        (stolen, struct.pack(">I", 4) + b"\xff" * 4, "bad_frame"),
    ]
    for keys, data, reason in attacks:
        before = fleet.refusals(reason)
        stream = Stream.dial(fleet.c, fleet.controller, keys, CONTROL_PORT)
        stream.send(data)
        orders = [frame.orders for frame in read_frames(stream, "ToAgent")]
        assert not any(each.migrate or each.verdicts for each in orders)
        until(lambda: fleet.refusals(reason) == before + 1, f"a refusal for {reason}")
    fleet.carries_on()


def claims(fleet):
    """Reports by which `c` lays claim to the guest. Each would prove the real move complete."""
    vm, liar = fleet.vm.spec, fleet.c.name
    inward = {"id": "lie", "vm": vm, "generation": 2, "source": fleet.b.name, "destination": liar}
    outward = inward | {"source": liar, "destination": fleet.a.name, "generation": 7}
    started = {"spec": inward, "role": "DESTINATION", "committed": True, "state": "FINISHING"}
    ended = {"id": "lie", "vm": vm["vm"], "migration": inward, "role": "DESTINATION"}
    return {
        "same": {"guests": [{"spec": vm, "generation": 2, "state": "RUNNING"}]},
        "later": {"guests": [{"spec": vm, "generation": 9, "state": "RUNNING"}]},
        "asks": {"migrations": [{"spec": inward, "role": "DESTINATION"}]},
        "started": {"migrations": [started]},
        "sends": {"migrations": [{"spec": outward, "role": "SOURCE"}]},
        "finished": {"outcomes": [ended]},
    }


@pytest.mark.parametrize("lie", ["same", "later", "asks", "started", "sends", "finished"])
@sandboxed
def test_a_valid_host_claims_a_guest_that_is_not_assigned_to_it(lie):
    fleet = AttackedFleet()
    report = {"host": fleet.c.name, "rack": "r0", "cell": "cell0", "memory_pages": 2**20}
    report |= {"incarnation": int(fleet.c.ask()["incarnation"])} | claims(fleet)[lie]
    fleet.fault("crash", fleet.c.name)
    stream = Stream.dial(fleet.c, fleet.controller, host_keys(fleet.c), CONTROL_PORT)
    stream.send(hello())
    give_up_at = time.time() + 4  # a verdict would be relayed after one second
    for frame in read_frames(stream, "ToAgent"):
        assert not any(order.ticket for order in frame.orders.migrate)
        if frame.HasField("orders"):
            report |= {"highest_term": frame.orders.term, "orders_sequence": frame.orders.sequence}
        stream.send(framed("ToController", report=report))
        if time.time() > give_up_at:
            break
    assert fleet.vm.state(fleet.a) == "FROZEN"
    assert fleet.metric("ferry_events_total", '"audit"', '"refused"') == 1
    fleet.carries_on()


class FalseController(Agents):
    """Whoever listens on `c` is asked for orders by `a`, which runs `vm`."""

    def __init__(self):
        super().__init__(link_mbit=0, start=False)
        with system.inside(self.c.name):
            self._listener = socket.create_server((self.c.place.address, CONTROL_PORT))
        self.a.flags["controllers"] = f"{self.c.place.address}:{CONTROL_PORT}"
        self.start_agents()
        self.vm = self.boot(1)
        self.told = []
        self.removal = {"remove": [{"vm": self.vm.name, "generation": 1}]}

    def order(self, keys, heard, **orders):
        """Gives the orders on each new connection, until `heard()`."""
        orders = {"incarnation": int(self.a.ask()["incarnation"])} | orders

        def attempt():
            with contextlib.suppress(OSError):
                stream = Stream(self._listener.accept()[0], keys, server=True)
                stream.send(framed("ToAgent", leader={"here": True}))
                stream.send(framed("ToAgent", orders=orders))
                self.told += read_frames(stream, "ToController")  # it hangs up on our silence
            return heard()

        until(attempt, "the agent to hear the orders")


@sandboxed
def test_a_host_that_poses_as_a_controller_gives_no_orders():
    bed = FalseController()
    for count, keys in enumerate([host_keys(bed.c), foreign_keys(bed.c)], 1):
        refused = lambda: counter(bed.a, "refused_connections") >= count
        bed.order(keys, refused, term=9, **bed.removal)
    assert bed.a.ask()["highest_term"] == "0"
    assert not any(frame.ByteSize() for frame in bed.told)
    bed.vm.verify()


@sandboxed
def test_an_old_leaders_orders_are_refused():
    bed = FalseController()
    keys = credentials.tls_dir("controllers", "c0")
    bed.order(keys, lambda: bed.a.ask()["highest_term"] == "5", term=5)
    bed.heal(bed.fault("crash", bed.a.name, disk="empty"))
    bed.order(keys, lambda: counter(bed.a, "refused_orders"), term=4, **bed.removal)
    bed.vm.verify()


@sandboxed
def test_tokens_that_may_not_write():
    fleet = AttackedFleet()
    with credentials.TOKENS.open("a") as tokens:
        tokens.write("viewer viewer 0123456789abcdef\n")
    fleet.controller.process.send_signal(signal.SIGHUP)

    def status(token, method, path):
        stream = Stream.dial(fleet.c, fleet.controller, None, API_PORT)
        head = f"{method} {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n"
        stream.send(f"{head}Content-Length: 2\r\n\r\n{{}}".encode())
        return int(stream.read(12)[-3:])

    until(lambda: status("0123456789abcdef", "GET", "/v1/status") == 200, "the new token")
    before = fleet.refusals("token")
    for method, path in [("POST", "/v1/hosts/r0h0/declare-dead"), ("DELETE", "/v1/vms/vm1")]:
        assert status("0123456789abcdef", method, path) == 403
        assert status("0123456789abcdeg", method, path) == status("", method, path) == 401
    assert fleet.refusals("token") == before + 4
    assert fleet.metric("ferry_api_requests_total", '"403"') == 2
    fleet.carries_on()


@sandboxed
def test_idle_connections_keep_no_restarted_agent_or_operator_out():
    fleet = AttackedFleet()
    ports = (CONTROL_PORT, API_PORT)
    idle = [connect(fleet.c, fleet.controller, port) for port in ports for _ in range(4000)]
    fleet.heal(fleet.fault("crash", fleet.c.name))
    vm = {"id": "new", "host": fleet.c.name, "memory_mib": 1}
    fleet.api.insist("POST", "/v1/vms", vm)
    until(lambda: fleet.api.get("/v1/vms/new")["state"] == "running", "the new guest")
    fleet.carries_on()
    until(lambda: fleet.refusals("handshake") + fleet.refusals("capacity") >= len(idle) / 2, "all")
