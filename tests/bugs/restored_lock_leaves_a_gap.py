"""A backup has the lock of an earlier patch of a host. Its owner, which has restarted, erases it, and for a moment a later patch that still runs has no lock.

Breaks P67 and P66. The scene is that of old_patch_lock_displaces_a_newer_one.py, but the earlier owner restarts while the store is restored, and a script repeats its uncordon.
With `at_once` it starts with the store, and the request is `patched`: only that form shows the gap, in about half of its runs.
With `control` it does not restart.

Cause: only another controller's next look, up to half a second later, writes the newer lock again (controller/services/patch_locks.cc).
"""

import sys
import time

from admitted_rig import BACKUP, CONTROL, all_hosts_heard, back_up
from fleet import Fleet, main, shell_script, until, within

from tests.lab import sandbox


def check():
    root = sandbox.ROOT
    first = f"touch {root}/first; until [ -e {root}/fail ]; do sleep 0.1; done; exit 1"
    command = f"if [ ! -e {root}/first ]; then {first}; fi; touch {root}/second; sleep 300"
    fleet = Fleet(racks=1, controllers=3, flags={"patch-command": shell_script("patch", command)})
    fleet.start()
    controllers = list(fleet.controllers.values())
    starters = lambda: {one for one in controllers if "patch_started" in one.log_path.read_text()}
    until(lambda: controllers[0].store_status() == "whole", "the store", 60)
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
    until((root / "first").exists, "the first patch", 60)
    (earlier,) = until(starters, "its log")
    back_up(fleet)
    (root / "fail").touch()
    until(lambda: fleet.get(f"jobs/{job}")["halted"], "the roll to halt", 60)
    time.sleep(2)
    wake = earlier.pause()
    until(fleet.leader, "another leader", 60)
    fleet.post("hosts/r0h0/retry")
    fleet.post(f"jobs/{job}/resume")
    until((root / "second").exists, "the second patch", 60)
    wake()
    time.sleep(2)
    (owner,) = starters() - {earlier}
    owner.pause()
    start = (lambda: None) if CONTROL else earlier.crash()
    for controller in controllers:
        controller.stop_store()
    controllers[0].ask_store("recover", "--others-are-gone", "--from", BACKUP).check_returncode()
    for controller in controllers:
        controller.boot()
    if "at_once" in sys.argv:  # so that the earlier owner may lead
        start()
        if within(25, lambda: fleet.call("POST", "/v1/hosts/r0h0/patched")[0] == 200):
            return "r0h0 was marked as patched while its second patch command ran"
        return None
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    fleet.post(f"jobs/{job}/cancel")
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the roll to end", 60)
    uncordon = lambda: fleet.call("POST", "/v1/hosts/r0h0/uncordon")[0]
    assert until(uncordon, "an answer", 30) == 409
    start()
    if within(10, lambda: uncordon() == 200):
        return "r0h0 was uncordoned while its second patch command ran"


main(check)
