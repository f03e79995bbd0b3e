"""A path drops large packets unless they are marked EF. A hybrid move's pre-copy dials it again and again, and is never called off.

It is shown as stuck only now and then, and with a wrong cause. The same move by post-copy ends in seconds, on small segments.
Breaks P12 and Q15. `control` drops the marked ones too, and the move is called off for its MTU.

Cause: Destination::on_channel_closed counts bulk failures only for a split guest, and each new channel's first pages pass for progress.
"""

import socket

from admitted_rig import CONTROL
from fleet import Fleet, main, within

from tests.lab import system

WATCH_S = 50


def check():
    fleet = Fleet(host_link_mbit=1000, forwarding=True)
    fleet.start()
    fleet.boot("vm", "r0h0", 64, pattern="uniform", accesses_per_s=50)
    which = f"ip saddr {fleet.hosts['r0h0'].place.address} {'' if CONTROL else 'ip dscp != ef'}"
    chain = f"chain hole {{ type filter hook input priority 0; {which} ip length > 1400 drop; }}"
    with system.inside("r0h0"):  # or the filter would see small segments joined into large packets
        for _, device in socket.if_nameindex():
            system.run("ip", "link", "set", device, "gso_max_segs", "1")
    with system.inside("r1h0"):
        system.run("nft", "-f", "-", script=f"table ip hole {{\n{chain}\n}}\n")
    fleet.post("jobs", kind="migrate", vm="vm", destination="r1h0", mode="hybrid")
    moves, causes = lambda: fleet.get("migrations?vm=vm")["items"], set()

    def is_decided():
        seen = moves()
        causes.update(move["likely_cause"] for move in seen if "likely_cause" in move)
        return any(move["state"] in ("aborted", "postcopy", "completed") for move in seen)

    if not within(WATCH_S, lambda: fleet.feed.find("switched") or is_decided()):
        return (
            f"after {WATCH_S} s the move is {moves()[0]['state']} at epoch {moves()[0]['epoch']}, "
            f"its causes were {sorted(causes)}, "
            f"and the status ends: {fleet.concerns().strip().splitlines()[-1]}"
        )
    if not within(90, is_decided):
        return "the move took another path, but was neither handed over nor called off"


main(check)
