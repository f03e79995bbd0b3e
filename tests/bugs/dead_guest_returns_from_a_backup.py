"""A guest dies after a backup, and is announced as lost. After a restore it is only `presumed_lost`, for ever.

Its host has not rebooted, and stopped telling of the death when the lost store's leader acknowledged it.
"""

from admitted_rig import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    back_up(fleet)
    os.kill(pid_of(fleet, "r0h0", "vm"), 9)
    until(lambda: state_of(fleet, "vm") == "lost", "the loss")
    until(lambda: not fleet.hosts["r0h0"].ask().get("outcomes"), "the acknowledgement")
    restore(fleet, lambda: crash_agent(fleet, "r0h0"))
    until(lambda: all_hosts_heard(fleet), "a leader", 60)
    if not within(
        10, lambda: state_of(fleet, "vm") == "lost" and events(fleet, "kind=vm&state=lost")
    ):
        return f"the dead guest is {state_of(fleet, 'vm')}"


main(check)
