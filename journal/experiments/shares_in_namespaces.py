"""Rehearses real-size-16 on one machine, with a network namespace for each of its 20 machines.

    python3 -m journal.experiments.shares_in_namespaces FOLDER

Guests have 16 MiB, and links 60 Mbit/s. One destination's link has 40 Mbit/s, and the agents of one
source and one destination are frozen for half of every 20 ms. Two sources are cut off for 10 s, and
the leader's share is killed 2 s before the heal. The report is FOLDER/report.json.
"""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from tests.lab import sandbox, system
from tests.lab.records import Records

FOLDER = Path(sys.argv[1]).resolve()
ADDRESSES = [f"10.9.0.{index + 1}" for index in range(20)]
THIN, FROZEN, CUT = 12, ("r3h0", "r9h0"), [4, 5]
COMMON = [FOLDER / "scenario.json", "--machines", ",".join(ADDRESSES)]
COMMON += ["--credentials", FOLDER / "keys", "--controllers-from", 1, "--racks-from", 4]
RECORDS = [Records(FOLDER / f"records{index}") for index in range(len(ADDRESSES))]


def lab(*arguments: object) -> subprocess.Popen[bytes]:
    return subprocess.Popen([sys.executable, "-m", "tests.lab", *map(str, arguments)])


def wire() -> None:
    system.batch("ip", ["link add switch type bridge", "link set switch up"])
    for index, address in enumerate(ADDRESSES):
        name, cap = f"m{index}", f"root tbf rate {40 if index == THIN else 60}mbit"
        cap += " burst 64k latency 50ms"
        cable = f"link add {name} up master switch type veth peer eth0 netns {name}"
        system.batch("ip", [f"netns add {name}", cable])
        system.batch("tc", [f"qdisc add dev {name} {cap}"])
        with system.inside(name):
            system.run("ip", "address", "add", f"{address}/24", "dev", "eth0")
            system.batch("ip", ["link set lo up", "link set eth0 up"])
            system.batch("tc", [f"qdisc add dev eth0 {cap}"])


def start(index: int) -> subprocess.Popen[bytes]:
    folders = "--records", RECORDS[index].folder, "--disks", FOLDER / f"disks{index}"
    with system.inside(f"m{index}"):
        return lab("share", *COMMON, "--index", index, *folders, "--plain-tcp-s", 5)


def stutter(host: str) -> None:
    pid = int(system.run("pgrep", "--oldest", "--full", f"ferry-agent.*{host}"))
    while True:
        for number in (signal.SIGSTOP, signal.SIGCONT):
            os.kill(pid, number)
            time.sleep(0.01)


def timed(action: Callable[[], object]) -> list[float]:
    began = time.time()
    action()
    return [began, time.time()]


def plug(how: str) -> list[float]:
    return timed(lambda: system.batch("ip", [f"link set m{index} {how}" for index in CUT]))


def has_come(moment: str, records: Records) -> bool:
    return any(line["moment"] == moment for line in records.read("moments"))


def rehearse() -> list[dict[str, object]]:
    wire()
    shares = [start(index) for index in range(len(ADDRESSES))]
    system.wait_until(lambda: has_come("job_start", RECORDS[0]), "the job", 120)
    for host in FROZEN:
        threading.Thread(target=stutter, args=[host], daemon=True).start()
    time.sleep(15)
    cut = plug("nomaster")
    leader = 1 + int(RECORDS[0].read("status")[-1]["cells"][0]["leader"][1:])
    time.sleep(8)
    killed = timed(shares[leader].kill)
    time.sleep(2)
    healed = plug("master switch")
    time.sleep(8)
    back = timed(lambda: start(leader))
    system.wait_until(lambda: all(has_come("recorded", r) for r in RECORDS), "the end", 400, 1)
    return [
        {"do": "cut", "machines": CUT, "start": cut, "end": healed},
        {"do": "power_off", "machines": [leader], "start": killed, "end": back},
    ]


scenario = json.loads((system.REPOSITORY / "scenarios/many-machines/real-size-16.json").read_text())
scenario["fleet"] |= {"host_memory_mib": 400, "host_link_mbit": 60}
scenario["guests"] = [guests | {"memory_mib": 16} for guests in scenario["guests"]]
scenario["job"]["warmup_s"] = 2
FOLDER.mkdir()
(FOLDER / "scenario.json").write_text(json.dumps(scenario | {"timeout_s": 150}))
lab("issue", *COMMON).wait()
(FOLDER / "faults.json").write_text(json.dumps(sandbox.run(rehearse)))
into = "--faults", FOLDER / "faults.json", "--into", FOLDER / "all"
lab("merge", *(records.folder for records in RECORDS), *into).wait()
sys.exit(lab("check", FOLDER / "all", "--report", FOLDER / "report.json").wait())
