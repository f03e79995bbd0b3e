"""One lost packet has the pacer take a sound link for lossy, so that its lanes use BBR for 3 s.

On a fast link TCP sends a packet again by chance. Here the destination drops one in each second.
"""

import json
import time

from fleet import ENDED, Fleet, main, system, within

DROP_ONE_A_SECOND = """
table inet rare {
    counter dropped {}
    chain arriving {
        type filter hook input priority 0;
        ip saddr %s meta length > 1400 limit rate 1/second burst 1 packets counter name dropped drop
    }
}
"""


def busy_lanes(least_bytes):
    """The congestion control of each of the source's lanes that has delivered so much."""
    with system.inside("r0h0"):
        lines = [line for line in system.run("ss", "-Htin").splitlines() if "bytes_acked:" in line]
    delivered = lambda line: int(line.split("bytes_acked:")[1].split()[0])
    return [line.split()[0] for line in lines if delivered(line) > least_bytes]


def check():
    fleet = Fleet(
        racks=1, host_memory_mib=1024, host_link_mbit=1000, rack_uplink_mbit=0, queue_ms=40
    )
    fleet.start()
    fleet.boot("db", "r0h0", mib=768)
    job = fleet.post("jobs", kind="migrate", vm="db", mode="hybrid")
    assert within(60, lambda: busy_lanes(32e6)), "the move did not begin"
    with system.inside("r0h1"):
        system.run("nft", "-f", "-", script=DROP_ONE_A_SECOND % fleet.hosts["r0h0"].place.address)

    looks = []
    while (state := fleet.get(f"jobs/{job['id']}")["state"]) not in ENDED:
        if lanes := busy_lanes(10e6):
            looks.append("bbr" in lanes)
        time.sleep(0.05)
    with system.inside("r0h1"):
        listed = json.loads(system.run("nft", "-j", "list", "counters"))["nftables"]
    dropped = sum(entry["counter"]["packets"] for entry in listed if "counter" in entry)
    assert state == "completed" and dropped >= 2 and len(looks) >= 3, (state, dropped, looks)
    if sum(looks) > len(looks) / 3:
        return f"after {dropped} lost packets, lanes used BBR at {sum(looks)} of {len(looks)} looks"


main(check)
