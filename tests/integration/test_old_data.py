"""The store's disk, its backup and the agents' folders of each earlier release open whole.

old_data/ has one archive for each, named by its release and commit. Every machine has lost power
since, so no guest runs. test_store_releases.py has the disks of three members of 0.2.
"""

import shutil

import pytest

from tests.bugs.fleet import ENDED, until
from tests.integration.rigs import old_data
from tests.lab import sandbox

pytestmark = pytest.mark.parallel

RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in old_data.FOLDER.glob("*.tar.xz"))
KEYS = {
    "vms": "id uid generation labels memory_mib vcpus anti_affinity",
    "hosts": "id rack cell labels reason",
    "jobs": "id kind state request created_at ended_at failures",
    "migrations": "id state vm source destination job started_at ended_at cause mode stall_s",
    "events": "id kind message time",
}


def has(now, then):
    """A later release may say more."""
    if isinstance(then, dict) and isinstance(now, dict):
        return all(has(now.get(key), value) for key, value in then.items())
    if isinstance(then, list) and isinstance(now, list):
        return len(now) == len(then) and all(map(has, now, then))
    return now == then


def differences(fleet, told):
    for noun, keys in KEYS.items():
        shown = {item["id"]: item for item in old_data.items_of(fleet, noun)}
        assert told[noun]
        for item in told[noun]:
            for key in set(keys.split()) & item.keys():
                if not has(now := shown.get(item["id"], {}).get(key), item[key]):
                    yield f"{key} of {noun}/{item['id']} was {item[key]}, and is {now}"


def check_that_it_works(fleet):
    """A new guest moves, and no host that was closed takes it."""
    for host in ("r0h2", "r0h3"):  # a restore closes each host that was down meanwhile
        fleet.post(f"hosts/{host}/uncordon")
        until(lambda: fleet.get(f"hosts/{host}")["state"] == "in_service", "its uncordon", 60)
    fleet.boot("new", "r0h2")
    job = "jobs/" + fleet.post("jobs", kind="migrate", vm="new")["id"]
    until(lambda: fleet.get(job)["state"] in ENDED, "the move", 60)
    assert (vm := fleet.get("vms/new"))["host"] == "r0h3"
    assert fleet.hosts["r0h3"].verify("new", vm["generation"], fleet.workloads["new"])["ok"]
    assert not fleet.watch()


def check_store(release, source):
    fleet, told = old_data.unpack(release)
    controller = fleet.controllers["c0"]
    if source == "backup":
        shutil.rmtree(controller.data_dir)
        controller.data_dir.mkdir()
        done = controller.ask_store("recover", "--from", old_data.BACKUP, "--others-are-gone")
        assert done.returncode == 0, done.stderr
        told["records"].pop("ferry/lineage", None)  # each recovery begins a new store
    controller.boot()
    until(lambda: controller.store_status() == "whole", "the store", 90, 0.5)
    assert (
        len(told["records"]) > 20 and told["records"].items() <= old_data.records_of(fleet).items()
    )
    controller.stop_store()

    fleet.start()
    states = lambda: {vm["state"] for vm in old_data.items_of(fleet, "vms")}
    # After a restore only a host's own note proves a death, and the older agents made none.
    is_unproven = source == "backup" and release.startswith(("0.2-", "0.3-", "0.4.0-"))
    expected = {"lost", "presumed_lost"} if is_unproven else {"lost"}
    until(lambda: states() == expected, "the power cut's losses", 60)
    for job in told["jobs"]:  # none named a mode, but 0.3 showed the default as if it had
        job["request"].pop("mode", None)
    assert "; ".join(differences(fleet, told)) == ""
    was_open, is_open = (
        {host["id"] for host in hosts if host["state"] == "in_service"}
        for hosts in (told["hosts"], old_data.items_of(fleet, "hosts"))
    )
    assert is_open == was_open if source == "disk" else is_open <= was_open
    check_that_it_works(fleet)


@pytest.mark.parametrize("source", ["disk", "backup"])
@pytest.mark.parametrize("release", RELEASES)
def test_a_store_opens_with_all_that_it_had(release, source):
    sandbox.run(check_store, release, source)


def check_folders(release):
    fleet, _ = old_data.unpack(release)
    shutil.rmtree(data_dir := fleet.controllers["c0"].data_dir)
    data_dir.mkdir()
    fleet.start()
    is_closed = lambda host: "cordoned or evacuated" in fleet.get(f"hosts/{host}").get("reason", "")
    until(
        lambda: is_closed("r0h0") and is_closed("r0h1"),
        "the hosts to say that they were closed",
        60,
    )
    check_that_it_works(fleet)


# An agent of 0.2 did not note that.
@pytest.mark.parametrize("release", [one for one in RELEASES if not one.startswith("0.2-")])
def test_the_agents_folders_alone_keep_their_hosts_closed(release):
    sandbox.run(check_folders, release)
