"""Events reach the operator's URL signed, in order and without gaps, through failures."""

import base64
import hmac
import http.server
import json
import os
import threading

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet

pytestmark = pytest.mark.parallel

KEY = os.urandom(32)
PORT = 8080


class Receiver(http.server.BaseHTTPRequestHandler):
    working = True
    refusals = 0
    taken = {"/all": [], "/jobs": []}

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode()
        signature = base64.b64encode(hmac.digest(KEY, signed + body, "sha256")).decode()
        accepted = Receiver.working and self.headers["webhook-signature"] == f"v1,{signature}"
        if accepted:
            self.taken[self.path].extend(json.loads(body)["events"])
        Receiver.refusals += not accepted
        self.send_response(204 if accepted else 500)
        self.end_headers()

    def log_message(self, *_):
        pass


def start_fleet():
    fleet = Deployment(Fleet(racks=1, hosts_per_rack=3, host_memory_mib=128, controllers=3))
    place = fleet.topology.hosts["r0h2"]
    with system.inside(place.name):
        server = http.server.ThreadingHTTPServer((place.address, PORT), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url, secret = f"http://{place.address}:{PORT}", f"whsec_{base64.b64encode(KEY).decode()}"
    file = sandbox.ROOT / "webhooks"
    file.write_text(f"all {url}/all {secret}\njobs {url}/jobs {secret} job:completed\n")
    for controller in fleet.controllers.values():
        controller.flags["webhooks"] = file
    os.environ["no_proxy"] = "*"
    fleet.start()
    system.wait_until(lambda: Receiver.taken["/all"], "the first events")
    return fleet


def check_webhooks():
    fleet = start_fleet()
    api = fleet.api

    Receiver.working = False
    api.insist("POST", "/v1/vms", {"id": "db", "host": "r0h0", "memory_mib": 16})
    system.wait_until(lambda: api.get("/v1/vms/db")["state"] == "running", "the guest to run")
    job = api.insist("POST", "/v1/jobs", {"kind": "migrate", "vm": "db"})["id"]
    system.wait_until(lambda: api.get("/v1/events?kind=job&state=completed")["items"], "the end")
    system.wait_until(lambda: Receiver.refusals >= 3, "some retries")
    fleet.fault("crash", api.get("/v1/status")["controllers"][0])
    Receiver.working = True

    system.wait_until(lambda: Receiver.taken["/jobs"], "the job's end to be posted")
    assert {(event["job"], event["state"]) for event in Receiver.taken["/jobs"]} == {
        (job, "completed")
    }
    listed = system.wait_until(lambda: api.get("/v1/events"), "the events")["items"]
    first_copies = lambda: list({event["id"]: event for event in Receiver.taken["/all"]}.values())
    system.wait_until(lambda: first_copies()[: len(listed)] == listed, "every event, in order")


def test_events_are_posted_through_a_receivers_outage_and_the_senders_crash():
    sandbox.run(check_webhooks)


def check_store_outage():
    def states():
        concerns = (event for event in Receiver.taken["/all"] if event["kind"] == "concern")
        about_it = (event for event in concerns if event["concern"]["kind"] == "store_unreachable")
        return {(event["controller"], event["state"]) for event in about_it}

    fleet = start_fleet()
    for controller in fleet.controllers.values():
        controller.stop_store()
    critical = {(name, "critical") for name in fleet.controllers}
    system.wait_until(lambda: critical <= states(), "each to post the outage", 120)
    for controller in fleet.controllers.values():
        controller.boot()
    cleared = {(name, "cleared") for name in fleet.controllers}
    system.wait_until(lambda: cleared <= states(), "each to post its end", 120)


@pytest.mark.long
def test_an_outage_of_the_store_is_posted_without_the_store():
    sandbox.run(check_store_outage)
