"""A client with no credentials makes a controller or an agent hold as much memory as it can send in 30 s.

It begins a chunked request, and never ends the chunk's first line. This script stops at 512 MiB. On a host, the
kernel would then choose among the agent and its guests, which share a cgroup with no limit.

Breaks: controller.md "Bounds" (an API request is 512 KiB); http_server.h:15.
Cause: http_server.cc:228. The flat_buffer has no largest size, and neither header_limit nor body_limit covers a chunk's line.
"""

from stolen_key import *
from tests.lab.plan.topology import METRICS_PORT

SENT_MIB, TOO_MUCH_MIB = 512, 128


def resident_mib(machine):
    status = Path(f"/proc/{machine.process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) // 1024


def growth_mib(machine, port):
    before = resident_mib(machine)
    with socket.create_connection((machine.place.address, port), 10) as plain:
        stream = unchecked_tls().wrap_socket(plain) if port == API_PORT else plain
        with contextlib.suppress(OSError):
            stream.sendall(b"GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;")
            for _ in range(SENT_MIB):
                stream.sendall(b"x" * (1 << 20))
        grown = resident_mib(machine) - before
        stream.close()
    return grown


def check():
    fleet = Fleet()
    fleet.start()
    controller, agent = growth_mib(fleet.controllers["c0"], API_PORT), growth_mib(
        fleet.hosts["r0h0"], METRICS_PORT
    )
    if max(controller, agent) > TOO_MUCH_MIB:
        return f"one request without credentials grew a controller by {controller} MiB, and an agent by {agent} MiB"


main(check)
