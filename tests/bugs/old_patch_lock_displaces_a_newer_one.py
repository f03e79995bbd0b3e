"""A backup has the lock of an earlier patch of a host. After a restore, that host is uncordoned while a later patch command runs.

Breaks P67 and P66. Scene: the backup is from the first run, which fails. Another controller begins the second, and is frozen while the store is restored.

Cause: `PatchLocks::take_turn` (controller/services/patch_locks.cc) remembered the restored lock in place of the newer one, and its owner then erased it.
"""

import base64

from admitted_rig import *


def owner_of_lock(fleet):
    """The controller that has r0h0's lock, or None."""
    key = base64.b64encode(b"ferry/patches/r0h0").decode()
    answer = until(lambda: "header" in (got := fleet.etcd("kv/range", key=key)) and got, "etcd", 60)
    value = b"".join(base64.b64decode(entry["value"]) for entry in answer.get("kvs", []))
    owners = [one for name, one in fleet.controllers.items() if f"{name} at ".encode() in value]
    return owners[0] if owners else None


def check():
    root = sandbox.ROOT
    first = f"touch {root}/first; until [ -e {root}/fail ]; do sleep 0.1; done; exit 1"
    command = f"if [ ! -e {root}/first ]; then {first}; fi; touch {root}/second; sleep 300"
    fleet = Fleet(racks=1, controllers=3, flags={"patch-command": shell_script("patch", command)})
    fleet.start()
    controllers = list(fleet.controllers.values())
    until(lambda: controllers[0].store_status() == "whole", "the store", 60)
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
    until((root / "first").exists, "the first patch", 60)
    earlier = owner_of_lock(fleet)
    back_up(fleet)
    (root / "fail").touch()
    until(lambda: fleet.get(f"jobs/{job}")["halted"], "the roll to halt", 60)
    until(lambda: not owner_of_lock(fleet), "the first lock to be erased", 60)

    wake = earlier.pause()
    until(fleet.leader, "another leader", 60)
    fleet.post("hosts/r0h0/retry")
    fleet.post(f"jobs/{job}/resume")
    until((root / "second").exists, "the second patch", 60)
    owner = owner_of_lock(fleet)
    wake()
    time.sleep(2)  # for the others to see the lock

    owner.pause()
    for controller in controllers:
        controller.stop_store()
    done = controllers[0].ask_store("recover", "--others-are-gone", "--from", BACKUP)
    assert done.returncode == 0, done.stderr
    for controller in controllers:
        controller.boot()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    fleet.post(f"jobs/{job}/cancel")
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the roll to end", 60)
    if within(4, lambda: fleet.call("POST", "/v1/hosts/r0h0/uncordon")[0] == 200):
        return "r0h0 was uncordoned while its second patch command ran"


main(check)
