"""One HTTP request, with no token and no certificate, aborts a controller or an agent.

The request is chunked, and its trailer has a field of 70,000 bytes. It works on the API (7443) and on the metrics
ports of controllers and agents, which the packaged settings turn on.

Breaks: security.md:9 (what the network gives an attacker); controller.md "Bounds"; promise 4, which needs both agents.
Cause: http_server.cc:129. Beast 1.81 applies header_limit to the header only. It stores a trailer like any field, and
throws std::length_error for one over 65,533 bytes. Nothing catches that on the loop's thread (event_loop.cc:62).
"""

from stolen_key import *
from tests.lab.plan.topology import METRICS_PORT

TRAILER_BYTES = int(os.environ.get("TRAILER_BYTES", 70_000))  # 60000 is the control
REQUEST = (
    b"GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX: "
    + b"x" * TRAILER_BYTES
    + b"\r\n\r\n"
)


def dies(machine, port):
    with contextlib.suppress(OSError), socket.create_connection(
        (machine.place.address, port), 5
    ) as plain:
        stream = unchecked_tls().wrap_socket(plain) if port == API_PORT else plain
        stream.sendall(REQUEST)
        stream.recv(100)
    return within(2, lambda: machine.process.poll() is not None)


def check():
    fleet = Fleet(controllers=3)
    fleet.start()
    targets = {
        "a controller's API": (fleet.controllers["c0"], API_PORT),
        "a controller's metrics port": (fleet.controllers["c1"], METRICS_PORT),
        "an agent's metrics port": (fleet.hosts["r0h0"], METRICS_PORT),
    }
    dead = {what: machine for what, (machine, port) in targets.items() if dies(machine, port)}
    if dead:
        last_words = next(iter(dead.values())).log_path.read_text().splitlines()[-1].strip()
        return f"one request without credentials ended the process behind {', '.join(dead)} ({last_words})"


main(check)
