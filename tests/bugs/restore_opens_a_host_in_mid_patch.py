"""After a restore, a leader accepts an uncordon of a host whose patch command still runs on another controller.

Breaks P67 and P66. Scene: the backup is from before the roll. The controller that began the run is frozen while the store is restored, and never restarts.
With `control` nothing is restored.

Cause: `PatchLocks::take_turn` (controller/services/patch_locks.cc) forgets another controller's key as soon as the store lacks it, though only its owner writes it again.
"""

from admitted_rig import *


def check():
    runs = sandbox.ROOT / "runs"
    command = shell_script("patch", f"echo $$ >{runs}; sleep 300")
    fleet = Fleet(racks=1, controllers=3, flags={"patch-command": command})
    fleet.start()
    controllers = list(fleet.controllers.values())
    until(lambda: controllers[0].store_status() == "whole", "the store", 60)
    back_up(fleet)
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
    until(runs.exists, "the patch", 30)
    owner = fleet.controllers[until(fleet.leader, "a leader")]
    fleet.post(f"jobs/{job}/cancel")
    time.sleep(1)
    wake = owner.pause()
    if not CONTROL:
        for controller in controllers:
            controller.stop_store()
        done = controllers[0].ask_store("recover", "--others-are-gone", "--from", BACKUP)
        assert done.returncode == 0, done.stderr
        for controller in controllers:
            controller.boot()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    time.sleep(1)
    done = fleet.ferry("host uncordon r0h0")
    wake()
    if done.returncode == 0:
        until(lambda: fleet.get("hosts/r0h0")["state"] == "in_service", "the host to open", 60)
        time.sleep(1)
        fleet.boot("web", "r0h0")
        assert Path("/proc", runs.read_text().strip()).exists()
        return f"r0h0 was uncordoned in mid-patch, and the patch's reboot killed {fleet.reboot('r0h0')}"


main(check)
