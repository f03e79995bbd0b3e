#!/usr/bin/python3
"""Builds the planner of one commit with each of several policies, and rolls three fleets with each.

Prints the tables of journal/planner.md.
"""

import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COMMIT = "a5f45b0"
HERE = Path(__file__).resolve().parent

# Each policy is a list of edits, and a change to the inventory.
FIRST_WAVE = "return ceiling ? std::min(width, ceiling) : width;"
ONTO_UNPATCHED = "begun_ < first_wave() || !under_way_;"
LIGHT_FIRST = "rack_begun_[rack] : 0, load_[host]);"
HEAVY_FIRST = (
    LIGHT_FIRST,
    "rack_begun_[rack] : 0, begun_ < first_wave() ? load_[host] : ~load_[host]);",
)
OWN_RACK = (
    "return packing_.is_needed(host) ||",
    "const Index rack = layout_.hosts[host].rack;"
    "return (!onto_unpatched && rack_begun_[rack] > 0 && load_[host] > packing_.patched_room(rack))"
    " || packing_.is_needed(host) ||",
)
NO_RACK_LIMIT = ("job.fill ? 0 : divide_up(job.max_hosts_down, racks_)", "0")
RACK_BEFORE_IDLE = (
    "rivals, rack_of(host) != rack_of(guest.host),",
    "rack_of(host) != rack_of(guest.host), rivals,",
)
LOCAL_FIRST = (
    "return std::tuple(load_[host] > 0,",
    "return std::tuple(std::pair(load_[host] > 0, load_[host] > packing_.patched_room(rack)),",
)
POLICIES = {
    "first version": ([], {}),
    "start all that the ceilings allow": ([], {"fill": True}),
    "prepare nothing ahead": ([("start_guests(/*parked=*/true);", "")], {}),
    "no liking for the own rack": (
        [("rack_of(host) != rack_of(guest.host), exposed_[rack_of(host)],", "")],
        {},
    ),
    "hosts not spread over racks": (
        [
            NO_RACK_LIMIT,
            ("0, rack_sending_[rack],", "0,"),
            ("? rack_begun_[rack] : 0", "? 0 : 0"),
        ],
        {},
    ),
    "never wait for patched room": ([(ONTO_UNPATCHED, "true;")], {}),
    "a first wave of one host": ([(FIRST_WAVE, "return 1;")], {}),
    "heavy hosts first, after the first wave": ([HEAVY_FIRST], {}),
    "wait for room in the own rack": ([OWN_RACK], {}),
    "own rack before an idle link": ([RACK_BEFORE_IDLE], {}),
    "hosts with room in their rack first": ([LOCAL_FIRST], {}),
    "the same, and no limit for each rack": ([LOCAL_FIRST, NO_RACK_LIMIT], {}),
    "chosen: own rack first, for hosts and for guests": ([RACK_BEFORE_IDLE, LOCAL_FIRST], {}),
}


def sketch(racks, hosts_per_rack, host_mib, guests, empty_percent=0):
    return {
        "racks_per_cell": racks,
        "hosts_per_rack": hosts_per_rack,
        "host_memory_mib": host_mib,
        "empty_percent": empty_percent,
        "guests": [{"count": count, "memory_mib": mib} for mib, count in guests.items()],
    }


LAB = {"host_link_mbit": 4000, "rack_uplink_mbit": 8000, "patch_s": 5, "runs": 300}
LAB["switch_reboots"] = [{"per_hour": 45, "for_s": 25}]
FLEETS = {
    "16 hosts, half full, 5 s patches": LAB
    | {"sketch": sketch(4, 4, 6144, {2048: 2, 1024: 40, 512: 12})}
    | {"max_hosts_down": 4, "max_in_flight": 16},
    "48 hosts, 80% full, 5 s patches": LAB
    | {"sketch": sketch(6, 8, 8192, {4096: 20, 2048: 50, 1024: 100, 256: 110})}
    | {"max_hosts_down": 8, "max_in_flight": 32, "runs": 60},
    "one cell of the weekend": {
        "sketch": sketch(25, 20, 2097152, {65536 << i: 833 for i in range(4)}, empty_percent=5),
        "host_link_mbit": 25000,
        "rack_uplink_mbit": 100000,
        "patch_s": 2700,
        "max_hosts_down": 50,
        "max_in_flight": 166,
        "switch_reboots": [{"per_hour": 4, "for_s": 25}, {"per_hour": 1, "for_s": 150}],
        "runs": 5,
    },
}


def shell(command, folder):
    subprocess.run(command, shell=True, cwd=folder, check=True)


def build_common(folder):
    shell(f"git archive {COMMIT} src | tar -xC {folder}", HERE.parents[2])
    shell("protoc -I src --cpp_out src src/fleet/api.proto src/fleet/forecast.proto", folder)
    sources = "src/fleet/*.pb.cc src/fleet/forecast/cells.cc src/fleet/forecast/roll.cc"
    sources += (
        " src/fleet/forecast/forecast.cc src/fleet/planner/links.cc src/fleet/planner/room.cc"
    )
    shell(f"ls {sources} {HERE}/main.cc | xargs -P8 -n1 g++ -std=c++20 -O2 -Isrc -c", folder)


def measure(folder, number, edits, change):
    planner = folder / "src/fleet/planner"
    source = (planner / "planner.cc").read_text() + (planner / "waves.cc").read_text()
    for old, new in edits:
        assert source.count(old) == 1, old
        source = source.replace(old, new)
    (folder / f"{number}.cc").write_text(source)
    shell(f"g++ -std=c++20 -O2 -Isrc {number}.cc *.o -lprotobuf -lfmt -o {number}", folder)
    inventories = (json.dumps(fleet | change).encode() for fleet in FLEETS.values())
    return [json.loads(subprocess.check_output(folder / str(number), input=i)) for i in inventories]


def row(policy, forecast):
    frozen = forecast.get("frozenByReboots", 0) / forecast["switchReboots"]
    return (
        f"| {policy} | {forecast['hours']['mean'] * 3600:,.0f} "
        f"| {forecast['movesPerGuest']['mean']:.2f} | {forecast['stallS']['mean']:.2f} "
        f"| {forecast['splitGuestHours'] * 3600 / forecast['guests']:.1f} "
        f"| {forecast['crossRackPercent']:.0f} | {frozen:.2f} |"
    )


def main():
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(8) as pool:
        folder = Path(name)
        build_common(folder)
        runs = [pool.submit(measure, folder, i, *p) for i, p in enumerate(POLICIES.values())]
        for index, fleet in enumerate(FLEETS):
            print(f"\n| {fleet} | job s | moves | stall s | split s | % cross-rack | frozen |")
            print("| --- " * 7 + "|")
            for policy, run in zip(POLICIES, runs):
                print(row(policy, run.result()[index]))


if __name__ == "__main__":
    main()
