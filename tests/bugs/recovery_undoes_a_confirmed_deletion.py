"""A deletion is confirmed while the guest's host is cut off. `ferry-store recover` keeps every write, yet the guest comes back.

With `control` the store is only restarted.
"""

from admitted_rig import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0", 32)
    uid = fleet.get("vms/vm")["uid"]
    cut = fleet.fault("cut", "r0h0")
    fleet.must("DELETE", f"/v1/vms/{uid}")
    controller = fleet.controllers["c0"]
    controller.stop_store()
    if not CONTROL:
        assert controller.ask_store("recover").returncode == 0
    controller.boot()
    controller.restart()
    until(fleet.leader, "a leader", 60)
    cut.end()
    until(lambda: all_hosts_heard(fleet), "the host's return", 60)
    if not within(15, lambda: state_of(fleet, uid) == 404):
        return f"the deletion was confirmed, and the guest is now {state_of(fleet, uid)}"


main(check)
