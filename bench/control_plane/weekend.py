"""A weekend that needs nobody: real controllers patch hollow hosts, with a roll's default limits.

It rolls a calm fleet, a rough one, and a rough one whose patch is bad on one kind of hardware. It
exits with 0 if the rough roll completes by itself within 1.15 times the calm one's time, and the bad
patch halts its roll at the canary. docs/scale.md has the method.
"""

import argparse
import json
import random
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from bench.control_plane.run import GUESTS_FOR_EACH_HOST, HOSTS_IN_RACK, Bench

Report = dict[str, Any]

SCENES = ["calm", "rough", "bad_firmware"]
MOST_OVER_CALM = 1.15

FULLNESS = 0.8
MEAN_GUEST_GIB = 240  # as in main.cc
KINDS_OF_HARDWARE = 2
SHARE_OF_HOSTS_SLOW = 0.01
SHARE_OF_PAIRS_CUT = 0.001
SHARE_OF_STREAMS_FLAPPING = 0.01

# These are in simulated time.
LINK_MBIT = 25_000
UPLINK_MBIT = 100_000
PATCH_S = 2700
SOAK_S = 600
SWITCH_REBOOT_S = 150
FLAP_S = 10
WEEKEND_HOURS = 48
EVENTS_AN_HOUR = {"switch_reboot": 5.0, "flap": 1.0, "death": 0.25}

# The controllers' own timers run in real time, and they would not notice a shorter outage.
SHORTEST_OUTAGE_S = 4


class Weekend:
    def __init__(self, scene: str, options: argparse.Namespace, folder: Path) -> None:
        self.scene = scene
        self.options = options
        self.speed: float = 3600 / options.hour_s
        self.random = random.Random(options.seed)
        self.events: Counter[str] = Counter()
        fleet = {"hosts": options.hosts, "cells": options.cells, "in_flight": 2000, "transfer_s": 0}
        self.bench = Bench(argparse.Namespace(**fleet), folder)
        self.places: dict[str, tuple[str, str]] = self.bench.plane.hosts

    def outage_s(self, simulated_s: float) -> float:
        return max(simulated_s / self.speed, SHORTEST_OUTAGE_S)

    def start_hosts(self) -> None:
        self.bench.start_hosts(
            *("--host-gib", round(GUESTS_FOR_EACH_HOST * MEAN_GUEST_GIB / FULLNESS)),
            *("--link-mbit", round(LINK_MBIT * self.speed)),
            *("--rack-uplink-mbit", round(UPLINK_MBIT * self.speed)),
            *("--patch-s", PATCH_S / self.speed, "--kinds-of-hardware", KINDS_OF_HARDWARE),
            *("--share-of-pairs-cut", 0 if self.scene == "calm" else SHARE_OF_PAIRS_CUT),
        )
        self.bench.wait_until_known(self.bench.api)
        if self.scene == "calm":
            return
        slow = round(len(self.places) * SHARE_OF_HOSTS_SLOW)
        for host in self.random.sample(list(self.places), slow):
            self.bench.tell(self.places[host][1], f"slow {host} {self.options.slowdown}")
        for host, (_, cell) in self.places.items():
            kind = int(host.rpartition("h")[2]) // HOSTS_IN_RACK % KINDS_OF_HARDWARE
            if self.scene == "bad_firmware" and kind == 1:
                self.bench.tell(cell, f"spoil {host}")

    def cause(self, event: str) -> None:
        self.events[event] += 1
        rack, cell = self.random.choice(list(self.places.values()))
        if event == "death":
            self.bench.tell(cell, "kill")
        elif event == "flap":
            for cell in self.bench.cells:
                self.bench.tell(cell, f"flap {SHARE_OF_STREAMS_FLAPPING} {self.outage_s(FLAP_S)}")
        else:
            hosts = [host for host, place in self.places.items() if place[0] == rack]
            seconds = self.outage_s(SWITCH_REBOOT_S)
            self.bench.tell(cell, "\n".join(f"cut {host} {seconds}" for host in hosts))

    def draw_events(self) -> list[tuple[float, str]]:
        """Each comes at a random moment of its own share of the time. The last is first."""
        events = [
            ((number + self.random.random()) / rate, event)
            for event, rate in EVENTS_AN_HOUR.items()
            for number in range(round(rate * WEEKEND_HOURS))
        ]
        return [] if self.scene == "calm" else sorted(events, reverse=True)

    def roll(self) -> Report:
        api, events = self.bench.api, self.draw_events()
        request = {"kind": "rolling", "hosts": ["all"], "patch_level": "1+", "mode": "hybrid"}
        job = api.insist("POST", "/v1/jobs", request | {"soak_s": round(SOAK_S / self.speed)})
        start, hours, hours_held = time.monotonic(), 0.0, 0.0
        while "ended_at" not in job and not job["halted"] and hours < WEEKEND_HOURS:
            time.sleep(0.1)
            before, hours = hours, (time.monotonic() - start) / self.options.hour_s
            while events and events[-1][0] <= hours:
                self.cause(events.pop()[1])
            job = api.get(f"/v1/jobs/{job['id']}?limit=1")
            hours_held += hours - before if job.get("held") else 0
            if int(hours) > int(before):
                done = job["hosts"].get("done", 0)
                print(f"{self.scene}, hour {int(hours)}: {done} hosts", file=sys.stderr)
        # A halted roll must start nothing more.
        time.sleep(SHORTEST_OUTAGE_S)
        counts = ("finished", "aborted", "flapped", "patches", "bad_patches", "killed")
        return {
            "state": "halted" if job["halted"] else job["state"],
            "reason": job.get("reason", "")[:200],
            "hosts_done": job["hosts"]["done"],
            "lost": job["vms"]["lost"],
            "hours": round(hours, 2),
            "hours_held": round(hours_held, 2),
            "switch_reboots": self.events["switch_reboot"],
        } | {key: self.bench.true_total(key) for key in counts}


def run_scene(scene: str, options: argparse.Namespace) -> Report:
    folder = Path(tempfile.mkdtemp(prefix="ferry-weekend-"))
    print(f"{scene}: logs are in {folder} while it runs", file=sys.stderr)
    weekend = Weekend(scene, options, folder)
    with weekend.bench.plane:
        weekend.start_hosts()
        report = weekend.roll()
    shutil.rmtree(folder)
    print(scene, json.dumps(report), flush=True)
    return report


def find_misses(reports: dict[str, Report], hosts: int) -> list[str]:
    misses = []
    for scene, report in reports.items():
        if scene == "bad_firmware":
            if report["state"] != "halted" or report["bad_patches"] != 1:
                misses.append("the bad patch did not halt its roll at the canary")
        elif report["patches"] != hosts or report["hosts_done"] != hosts:
            misses.append(f"the {scene} roll did not patch each host once")
        elif report["state"] != ("failed" if report["killed"] else "completed"):
            misses.append(f"the {scene} roll is {report['state']}, with {report['killed']} deaths")
        elif report["lost"] != report["killed"]:
            misses.append(f"the {scene} roll did not count just the guests that were killed")
    if {"calm", "rough"} <= reports.keys():
        ratio = reports["rough"]["hours"] / reports["calm"]["hours"]
        print(f"the rough roll took {ratio:.3f} times as long as the calm one")
        if ratio > MOST_OVER_CALM:
            misses.append(f"that is over {MOST_OVER_CALM}")
    return misses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=6000)
    parser.add_argument("--cells", type=int, default=12)
    parser.add_argument("--hour-s", type=float, default=60, help="the length of a simulated hour")
    parser.add_argument("--slowdown", type=float, default=10, help="of a slow host's link")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--scenes", nargs="+", choices=SCENES, default=SCENES)
    parser.add_argument("--at-once", type=int, default=3, help="how many scenes run side by side")
    options = parser.parse_args()
    print("options", json.dumps(vars(options)), flush=True)
    with ProcessPoolExecutor(options.at_once) as pool:
        runs = {scene: pool.submit(run_scene, scene, options) for scene in options.scenes}
        reports = {scene: run.result() for scene, run in runs.items()}
    sys.exit("; ".join(find_misses(reports, options.hosts)) or 0)


if __name__ == "__main__":
    main()
