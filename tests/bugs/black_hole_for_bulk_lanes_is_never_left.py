"""A path drops large packets unless they are marked EF. A split guest stays on it, mostly stalled, and nothing says so.

Breaks P12, Q15 and paths.md ("A bulk lane that hangs alone stalls no guest"). Small segments and two third hosts would work.
`control` drops the marked ones too, and the move takes another path.

Cause: only the urgent lane's pings make the PathFinder look elsewhere. A bulk lane's silence redials the same path.
"""

import socket

from admitted_rig import CONTROL, HeldFleet
from fleet import main, within

from tests.lab import system

WATCH_S = 40


def check():
    fleet = HeldFleet(["postcopy"], host_link_mbit=1000, forwarding=True)
    fleet.start()
    fleet.boot("vm", "r0h0", 64, pattern="uniform", accesses_per_s=50)
    fleet.move("vm", "r1h0", mode="postcopy")
    which = f"ip saddr {fleet.hosts['r0h0'].place.address} {'' if CONTROL else 'ip dscp != ef'}"
    chain = f"chain hole {{ type filter hook input priority 0; {which} ip length > 1400 drop; }}"
    with system.inside("r0h0"):  # or the filter would see small segments joined into large packets
        for _, device in socket.if_nameindex():
            system.run("ip", "link", "set", device, "gso_max_segs", "1")
    with system.inside("r1h0"):
        system.run("nft", "-f", "-", script=f"table ip hole {{\n{chain}\n}}\n")
    fleet.release()
    if within(WATCH_S, lambda: fleet.feed.find("finished") or fleet.feed.find("switched")):
        if within(90, lambda: fleet.feed.find("finished")):
            return None
    (move,) = fleet.get("migrations?vm=vm")["items"]
    return (
        f"{move['pages_missing']} of 16384 pages are missing, the guest has stalled for "
        f"{move['stall_s']:.0f} s, {len(fleet.feed.find('switched'))} other paths were taken, "
        f"and the status ends: {fleet.concerns().strip().splitlines()[-1]}"
    )


main(check)
