"""What the reproducers about keys, webhooks, moves' commands and ceilings share, beside fleet.py.

Each of them takes `control` as an argument, and then sets the same scene without the trigger.
"""

import base64
import hmac
import http.server
import shutil
import signal

from fleet import *
from tests.lab.plan.topology import CONTROL_PORT, LANE_PORT

CONTROL = "control" in sys.argv
FOLDER = credentials.FOLDER


def say(*words):
    print(*words, file=sys.stderr, flush=True)


def reload(fleet):
    for controller in fleet.controllers.values():
        if controller.process:
            controller.process.send_signal(signal.SIGHUP)
    time.sleep(0.3)


def must_ferry(fleet, line):
    done = fleet.ferry(line)
    assert done.returncode == 0, done.text
    return done.text


def leader_of(fleet):
    return fleet.controllers[until(fleet.leader, "a leader", 60)]


def moves(fleet, query=""):
    return fleet.get(f"migrations?limit=1000&{query}")["items"]


def events(fleet):
    return fleet.get("events?limit=10000&after=start")["items"]


def runs_on(fleet, host, vm):
    steps = lambda: sum(sum(life.last_steps) for life in fleet.lives_of(vm) if life.host == host)
    before = steps()
    time.sleep(0.5)
    return steps() > before


def all_hosts_heard(fleet):
    hosts = fleet.call("GET", "/v1/hosts")[1].get("items", [])
    return len(hosts) == len(fleet.hosts) and all(host["reachable"] for host in hosts)


def empty_the_store(fleet):
    """The controllers run on."""
    for controller in fleet.controllers.values():
        controller.stop_store()
    for controller in fleet.controllers.values():
        shutil.rmtree(controller.data_dir)
        controller.data_dir.mkdir()
        controller.boot()


def write_rules(**rules):
    (path := sandbox.ROOT / "rules.json").write_text(json.dumps(rules))
    return path


def most_at_once(fleet, counts=lambda line: True):
    """The most moves that were under way together, by their sources' own logs."""
    most, under_way = 0, set()
    for line in sorted(fleet.feed.events, key=lambda line: line["time"]):
        if line.get("role") == "source" and counts(line):
            if line["event"] == "offered":
                under_way.add(line["migration"])
            if line["event"] == "ended":
                under_way.discard(line["migration"])
            most = max(most, len(under_way))
    return most


class KeyedFleet(Fleet):
    """Each machine has its own copy of its keys, and moves wait at the hold points until release()."""

    def __init__(self, hold=(), **more):
        super().__init__(hold=hold, **more)
        self.held, self.holding = [], True
        self.holds.on_hold = lambda one: self.held.append(one) if self.holding else one.release()
        for machine in self.machines.values():
            machine.flags["tls-dir"] = machine.folder / "tls"
            self.install(machine.name)

    def install(self, name, issuer=True):
        machine = self.machines[name]
        own = machine.flags["tls-dir"]
        shutil.copytree(
            credentials.tls_dir("hosts" if name in self.hosts else "controllers", name),
            own,
            dirs_exist_ok=True,
        )
        if not issuer:
            (own / "issuer-key.pem").unlink()
        if machine.process:
            machine.process.send_signal(signal.SIGHUP)

    def rotate(self, step, issuer=True):
        """As security.md says, but whether or not every host has taken the step before."""
        must_ferry(self, f"keys rotate {FOLDER} {step} --force")
        self.api.read_authority()
        for controller in self.controllers.values():
            controller.stop_store()
            controller.boot()
            self.install(controller.name, issuer)

    def release(self):
        self.holding = False
        for one in self.held:
            one.release()

    def move(self, vm, destination, **more):
        """Returns once the move waits at a hold point."""
        count = len(self.held)
        job = self.post("jobs", kind="migrate", vm=vm, destination=destination, **more)["id"]
        until(lambda: len(self.held) > count, "the hold point", 60)
        return job


class Endpoint:
    """A webhook's receiver, on a host's address. It checks each signature, and keeps the events that it accepts."""

    def __init__(self, fleet, host):
        self.working, self.taken, self.refused, self.badly_signed = True, [], 0, 0
        key, endpoint = os.urandom(32), self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                signed = (
                    f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode()
                    + body
                )
                right = "v1," + base64.b64encode(hmac.digest(key, signed, "sha256")).decode()
                endpoint.badly_signed += self.headers["webhook-signature"] != right
                if working := endpoint.working:
                    endpoint.taken += json.loads(body)["events"]
                endpoint.refused += not working
                self.send_response(204 if working else 503)
                self.end_headers()

            def log_message(self, *_):
                pass

        self.address = fleet.hosts[host].place.address
        with system.inside(host):
            server = http.server.ThreadingHTTPServer((self.address, 8080), Handler)
        in_background(server.serve_forever)
        (file := sandbox.ROOT / "webhooks").write_text(
            f"pager http://{self.address}:8080/ whsec_{base64.b64encode(key).decode()}\n"
        )
        for controller in fleet.controllers.values():
            controller.flags["webhooks"] = file
        os.environ["no_proxy"] = "*"

    def has(self, **facts):
        return any(facts.items() <= event.items() for event in self.taken)


def keep_from_other_controllers(name):
    """That controller can ask no other, but still reaches every member of the store."""
    rule = f"type filter hook output priority 0; tcp dport {CONTROL_PORT} drop;"
    with system.inside(name):
        system.run("nft", f"table ip deaf {{ chain out {{ {rule} }}; }}")
