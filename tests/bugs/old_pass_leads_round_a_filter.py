"""A filter is put between two hosts after their move has ended. A third host still forwards from one to the other.

Cause: a forwarding pass names two hosts and no move, and lasts until the forwarder has a new key.
"""

import base64

from admitted_rig import HeldFleet
from fleet import main, until

from tests.integration.rigs.peers import Frame, Stream, host_keys


def check():
    fleet = HeldFleet(["postcopy"], forwarding=True)
    fleet.start()
    source, destination = fleet.hosts["r0h0"], fleet.hosts["r1h0"]
    fleet.boot("vm", source.name, 8)
    job = fleet.move("vm", destination.name, mode="postcopy")
    third = destination.ask()["migrations"][0]["spec"]["forwarders"][0]
    fleet.release()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the move's end", 60)
    fleet.fault("cut", (source.name, destination.name))

    stream = Stream.dial(destination, fleet.hosts[third["host"]], host_keys(destination))
    request = {"source": source.name, "source_address": source.lane_address}
    stream.send(Frame.of(0, forward=request | {"pass": base64.b64decode(third["pass"])}))
    if not next(stream.frames()).message.forwarding.refusal:
        return f"{third['host']} forwarded round the filter, on the pass of a move that had ended"


main(check)
