"""A viewer that repeats a refused request, on one connection, keeps real events from the webhooks and erases the audit trail.

    pager  20 guests are lost meanwhile, and a webhook that answers at once must hear of each
    audit  an admin has cordoned a host before, and the audit trail must still say so

`--events-kept` is 20,000 to save time and memory; `default` leaves it at 250,000. With `control` the viewer sends nothing.
"""

import http.client
import http.server
import json
import os
import signal
import socket
import ssl
import sys
import threading
import time

from admitted_rig import CONTROL, events, pid_of
from fleet import Fleet, in_background, main, until, within

from tests.lab import sandbox
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT


KEPT = 250_000 if "default" in sys.argv else 20_000
posted, refused = [], [0]


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        posted.extend(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *ignored):
        pass


def ask_in_vain(address, stop):
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    body = json.dumps({"reason": "x" * 480})
    request = (
        f"POST /v1/hosts/r0h0/cordon HTTP/1.1\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {credentials.READ_ONLY_TOKEN.read_text().strip()}\r\n\r\n{body}"
    )
    while not stop.is_set():
        try:
            with tls.wrap_socket(
                socket.create_connection((address, API_PORT), 5), server_hostname=address
            ) as link:
                while not stop.is_set():
                    link.sendall(request.encode() * 100)
                    answers = b""
                    while answers.count(b"HTTP/1.1 ") < 100:
                        answers += (more := link.recv(1 << 16))
                        if not more:
                            raise OSError
                    refused[0] += 100
        except OSError:
            time.sleep(0.1)


def wait_for_refusals(count):
    enough = refused[0] + count
    within(0 if CONTROL else 30 + KEPT / 5000, lambda: refused[0] >= enough)


def check():
    fleet = Fleet(flags={"events-kept": KEPT})
    address = fleet.controllers["c0"].place.address
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((address, API_PORT))
        own_address = probe.getsockname()[0]
    server = http.server.HTTPServer((own_address, 0), Receiver)
    in_background(server.serve_forever)
    (webhooks := sandbox.ROOT / "webhooks").write_text(
        f"pager http://{own_address}:{server.server_port}/ whsec_{'A' * 32} vm\n"
    )
    fleet.controllers["c0"].flags["webhooks"] = webhooks
    fleet.start()
    names = [] if "audit" in sys.argv else [f"vm{number}" for number in range(20)]
    for name in names:
        fleet.boot(name, "r0h0", 2, accesses_per_s=5)
    fleet.post("hosts/r1h1/cordon", reason="an admin's own act")

    stop, began = threading.Event(), time.time()
    if not CONTROL:
        in_background(ask_in_vain, address, stop)
    wait_for_refusals(KEPT * (3 if names else 1.5))
    for name in names:
        os.kill(pid_of(fleet, "r0h0", name), signal.SIGKILL)
        time.sleep(0.2)
    wait_for_refusals(KEPT * (1.5 if names else 0))
    stop.set()
    scene = f"a viewer was refused {refused[0]} times in {time.time() - began:.0f} s"
    fleet.boot("last", "r1h0", 2)
    until(lambda: any(event["vm"] == "last" for event in posted), "a later event", 100)

    assert len(fleet.get("vms?state=lost")["items"]) == len(names)
    untold = lambda: set(names) - {event["vm"] for event in posted if event["state"] == "lost"}
    if not within(30, lambda: not untold()):
        return f"{scene}, and the webhook never heard of {len(untold())} of the 20 guests that were lost"
    if not names and not events(fleet, "kind=audit&host=r1h1"):
        return f"{scene}, and the audit trail no longer has the admin's cordon"


main(check)
