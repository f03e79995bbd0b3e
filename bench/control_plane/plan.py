"""Times `ferry plan` on a listed fleet whose guests have labels, and whose cells share a budget."""

import argparse
import json
import random
import resource
import subprocess
import time
from typing import Any

from tests.lab import system

Json = dict[str, Any]

GUESTS_IN_SERVICE = 20
BUDGETS: dict[str, list[Json]] = {
    "none": [],
    "one": [{"name": "databases", "selector": "tier=db", "max_moving": 20}],
    "each-service": [{"name": "replicas", "for_each": "service", "max_moving": 1}],
}


def listed_weekend(cells: int, seed: int) -> Json:
    """Spells out so many cells of weekend.json. Each service has guests all over the fleet."""
    inventory = json.loads((system.REPOSITORY / "deploy/inventories/weekend.json").read_text())
    sketch = inventory.pop("sketch")
    draw = random.Random(seed)
    hosts: list[Json] = [
        {
            "id": f"c{cell}r{rack}h{host}",
            "rack": f"c{cell}r{rack}",
            "cell": f"c{cell}",
            "memory_mib": sketch["host_memory_mib"],
            "labels": [f"hardware=gen{rack % 2}", f"zone=z{cell % 3}"],
        }
        for cell in range(cells)
        for rack in range(sketch["racks_per_cell"])
        for host in range(sketch["hosts_per_rack"])
    ]
    used = draw.sample(hosts, round(len(hosts) * (1 - sketch["empty_percent"] / 100)))
    free_mib = {host["id"]: host["memory_mib"] for host in used}
    sizes = [
        group["memory_mib"]
        for group in sketch["guests"]
        for _ in range(group["count"] * cells // sketch["cells"])
    ]
    vms = []
    for number, mib in enumerate(sorted(sizes, reverse=True)):
        while free_mib[host := draw.choice(used)["id"]] < mib:
            pass
        free_mib[host] -= mib
        service = draw.randrange(len(sizes) // GUESTS_IN_SERVICE)
        labels = [f"service=s{service}", f"tier={'db' if service % 5 == 0 else 'web'}"]
        vms.append({"id": f"vm{number}", "host": host, "memory_mib": mib, "labels": labels})
    return {**inventory, "hosts": hosts, "vms": vms, "seed": seed}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--budget", choices=BUDGETS, default="each-service")
    parser.add_argument("--cells", type=int, default=12, help="each of 500 hosts")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--print", action="store_true", help="only print the inventory")
    options = parser.parse_args()
    inventory = listed_weekend(options.cells, options.seed)
    inventory["rules"] = {"budgets": BUDGETS[options.budget]}
    if options.print:
        print(json.dumps(inventory))
        return
    start = time.monotonic()
    command = [system.program("ferry"), "plan", "/dev/stdin", "-o", "json"]
    done = subprocess.run(command, input=json.dumps(inventory), stdout=subprocess.PIPE, text=True)
    forecast = json.loads(done.stdout)
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    report = {"budget": options.budget, "seed": options.seed, "fits": forecast["fits"]}
    report["hours"] = round(forecast["hours"]["mean"], 2)
    report["seconds"] = round(time.monotonic() - start, 1)
    report["cpu_s"] = round(used.ru_utime + used.ru_stime, 1)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
