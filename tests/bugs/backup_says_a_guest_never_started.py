"""A backup is taken while a guest is being created. The guest runs, and dies with its host.

After the restore it must be lost or presumed lost. `failed` says that it never started (P6, P30, P107).
With `killed`, only its process dies, and its host remembers that. With `control`, the backup is later.
"""

from fleet import *

BACKUP = sandbox.ROOT / "backup.db"


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    controller, host = fleet.controllers["c0"], fleet.hosts["r0h0"]
    state = lambda: fleet.get("vms/vm")["state"]

    def back_up():
        assert controller.ask_store("backup", BACKUP).returncode == 0

    wake = host.pause()
    fleet.post("vms", id="vm", host="r0h0", memory_mib=8)
    back_up()
    assert state() == "creating"
    wake()
    until(lambda: state() == "running", "the guest to run", 60)
    if "control" in sys.argv:
        back_up()
    host.kill_guest("vm") if "killed" in sys.argv else fleet.reboot("r0h0")
    until(lambda: state() == "lost", "the loss", 60)
    until(lambda: not host.ask().get("outcomes"), "the loss to be acknowledged", 60)

    start = controller.crash()  # or its lease would let it answer from the lost store
    controller.stop_store()
    done = controller.ask_store("recover", "--from", BACKUP, "--others-are-gone")
    assert done.returncode == 0, done.stderr
    controller.boot()
    start()
    within(60, lambda: state() in ("lost", "presumed_lost", "failed"))
    vm = fleet.get("vms/vm")
    if vm["state"] not in ("lost", "presumed_lost"):
        return (
            f"a guest that ran and was lost is {vm['state']}, at generation {vm.get('generation')}"
            f" ({vm.get('reason')}), and ferry status exits with {fleet.ferry('status').returncode}"
        )


main(check)
