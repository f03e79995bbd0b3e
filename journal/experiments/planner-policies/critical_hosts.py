"""Compares the forecasts of two builds of `ferry`, given as arguments, on random uneven fleets."""
import json
import random
import statistics as st
import subprocess
import sys


def inv(seed, kind):
    r = random.Random(seed)
    racks, per, mem, link, up = (
        (3, 6, 8192, 2500, 5000) if kind != "big" else (6, 20, 1 << 20, 25000, 100000)
    )
    hosts = [
        {"id": f"r{a}h{b}", "rack": f"r{a}", "memory_mib": mem}
        for a in range(racks)
        for b in range(per)
    ]
    vms = []
    for h in hosts:
        sizes = [512, 1024, 1024, 2048] if kind != "big" else [65536, 65536, 131072, 262144]
        load = (
            mem
            * (r.betavariate(1.2, 1.5) if h["rack"] == "r0" or kind == "roll" else 0.15)
            * (0.85 if kind == "roll" else 1)
        )
        while (s := r.choice(sizes)) <= load:
            load -= s
            vms.append({"id": f"v{len(vms)}", "host": h["id"], "memory_mib": s})
    d = {
        "hosts": hosts,
        "vms": vms,
        "host_link_mbit": link,
        "rack_uplink_mbit": up,
        "mode": "postcopy",
    }
    return d | (
        {"patch_s": 5, "canary_hosts": 0, "max_hosts_down": 4}
        if kind == "roll"
        else {"evacuate": ["r0"]}
    )


for kind in ("rack", "big", "roll"):
    R = []
    for s in range(100):
        json.dump(inv(s, kind), open("i.json", "w"))
        o = [
            json.loads(
                subprocess.run([x, "plan", "i.json", "-o", "json"], capture_output=True).stdout
            )
            for x in sys.argv[1:3]
        ]
        R.append(o[1]["hours"]["mean"] / o[0]["hours"]["mean"])
    print(
        kind,
        round(st.mean(R), 4),
        round(min(R), 3),
        round(max(R), 3),
        sum(x > 1.01 for x in R),
        sum(x < 0.99 for x in R),
    )
