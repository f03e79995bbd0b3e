"""A split guest whose three forwarders all pass a trickle takes turns among them for ever, though its cell has sound ones.

Breaks Q21, P12 and Q17 ("a split guest runs if any forwarding host of its cell ... reaches both ends").
`control` cuts those three off altogether. The leader then names others within 6 s, and the move ends.

Cause: ForwarderChooser::name_in names others only for a move that is both stuck and paused, and each page ends "stuck".
"""

from admitted_rig import CONTROL, HeldFleet, say
from fleet import main, within

WATCH_S = 150


def check():
    fleet = HeldFleet(["postcopy"], racks=4, hosts_per_rack=3, host_link_mbit=400, forwarding=True)
    fleet.start()
    fleet.boot("vm", "r0h0", 32, pattern="uniform", accesses_per_s=50)
    fleet.move("vm", "r1h0", mode="postcopy")
    (move,) = fleet.hosts["r1h0"].ask()["migrations"]
    named = {forwarder["host"] for forwarder in move["spec"]["forwarders"]}
    assert len(named) == 3
    for host in named:
        fleet.fault("cut", ("r0h0", host)) if CONTROL else fleet.fault("slow", host, mbit=0.2)
    fleet.fault("cut", ("r0h0", "r1h0"))
    fleet.release()
    if within(WATCH_S, lambda: fleet.feed.find("finished")):
        return None
    tried = {line.get("forwarder") for line in fleet.feed.find("switched")}
    (move,) = fleet.get("migrations?vm=vm")["items"]
    say(named, tried)
    assert tried
    if tried <= named:
        return (
            f"in {WATCH_S} s none of the 7 sound hosts was tried: {move['pages_missing']} of 8192 pages are "
            f"missing, the guest has stalled for {move['stall_s']:.0f} s, and stuck_for_s is {move.get('stuck_for_s')}"
        )


main(check)
