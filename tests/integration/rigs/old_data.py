"""What an earlier release left on a small fleet's disks, and what its API last said of that fleet.

To add a release:  python3 -m tests.integration.rigs.old_data 0.5-COMMIT FOLDER_OF_ITS_PROGRAMS
"""

import base64
import json
import sys
import tarfile
from pathlib import Path

from tests.bugs.fleet import ENDED, Fleet, shell_script, until
from tests.lab import sandbox, system

FOLDER = Path(__file__).parent.with_name("old_data")
BACKUP, TOLD = sandbox.ROOT / "backup.db", sandbox.ROOT / "told.json"
NEVER = 4e9
NOUNS = "vms", "hosts", "jobs", "migrations", "events"


def make_fleet():
    flags = {"patch-command": shell_script("patch", "exit 1")}
    return Fleet(racks_per_cell=1, hosts_per_rack=4, flags=flags)


def items_of(fleet, noun):
    path = f"{noun}?limit=1000" + "&after=start" * (noun == "events")
    return fleet.get(path)["items"]


def records_of(fleet):
    """Those of the store, as it has them."""
    everything = base64.b64encode(b"\0").decode()
    pairs = fleet.etcd("kv/range", key=everything, range_end=everything)["kvs"]
    return {base64.b64decode(p["key"]).decode(): p.get("value") for p in pairs if "lease" not in p}


def _use(fleet):
    """Leaves guests, hosts and jobs in many states."""
    state = lambda job: fleet.get(f"jobs/{job['id']}")["state"]
    ends = lambda job: until(lambda: state(job) in (*ENDED, "halted"), "a job's end", 120)
    for number, host in enumerate("r0h0 r0h0 r0h1 r0h2 r1h0 r1h0 r1h1 r1h2".split()):
        fleet.boot(f"vm{number}", host, more={"anti_affinity": f"g{number}"} if number % 2 else {})
    fleet.call("POST", "/v1/vms/vm2/labels", {"set": ["tier=prod"]})  # which 0.2 lacks
    ends(fleet.post("jobs", kind="migrate", vm="vm4", destination="r1h1"))
    if fleet.call("POST", "/v1/hosts/r0h1/cordon", {"reason": "a fan"})[0] >= 300:
        fleet.post("hosts/r0h1/cordon")
    ends(fleet.post("jobs", kind="evacuate", hosts=["r0h0"]))
    for vm, verb in (("vm3", "pause"), ("vm5", "cancel")):
        booked = fleet.post("jobs", kind="migrate", vm=vm, not_before=NEVER)
        fleet.post(f"jobs/{booked['id']}/{verb}")
    fleet.reboot("r1h2")
    until(lambda: fleet.get("vms/vm7")["state"] == "lost", "a loss", 60)
    ends(fleet.post("jobs", kind="rolling", hosts=["r1h3"], patch_level="new"))
    until(lambda: fleet.get("hosts/r0h0")["safe_to_reboot"], "a safe host", 60)


def _write(release, programs):
    fleet = make_fleet()
    for machine in fleet.machines.values():
        machine.programs = programs
        program = "ferry-agent" if machine.name in fleet.hosts else "ferry-controller"
        machine.flags = system.known_flags(program, machine.flags, programs)
    fleet.start()
    _use(fleet)
    views = []

    def is_still():
        views.append({noun: items_of(fleet, noun) for noun in NOUNS})
        return len(views) > 5 and views[-1]["events"] == views[-6]["events"]

    until(is_still, "the last event", 60, 1)
    for machine in fleet.machines.values():
        machine.crash()
    controller = fleet.controllers["c0"]
    TOLD.write_text(json.dumps(views[-1] | {"records": records_of(fleet)}))
    assert (done := controller.ask_store("backup", BACKUP)).returncode == 0, done.stderr
    controller.power_off()
    kept = [BACKUP, TOLD, *(machine.data_dir for machine in fleet.machines.values())]
    FOLDER.mkdir(exist_ok=True)
    with tarfile.open(FOLDER / f"{release}.tar.xz", "w:xz", preset=3) as archive:
        for path in kept + [host.board_id_file for host in fleet.hosts.values()]:
            archive.add(path, path.relative_to(sandbox.ROOT))


def unpack(release):
    """Returns the fleet, of which nothing runs yet, and what that release said of it."""
    fleet = make_fleet()
    with tarfile.open(FOLDER / f"{release}.tar.xz") as archive:
        archive.extractall(sandbox.ROOT)
    return fleet, json.loads(TOLD.read_text())


if __name__ == "__main__":
    sandbox.run(_write, sys.argv[1], Path(sys.argv[2]).resolve())
