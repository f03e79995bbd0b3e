"""A controller that is out of descriptors wins a cell that it can't open, and keeps it. The cell has no leader, though a sound controller stands by.

Breaks P16 and P13. Scene: of three controllers the leader dies, and the one that is next in line is at its limit of descriptors. With `control` it has no such limit.

Cause: the election goes by heartbeats alone, and a controller that logs `cannot_open_cell` only tries again.
"""

import os
import resource
import time

from admitted_rig import CONTROL, all_hosts_heard
from fleet import Fleet, main, until, within


def check():
    fleet = Fleet(racks=1, hosts_per_rack=1, controllers=3)
    fleet.start()
    leader = fleet.get("status")["cells"][0]["leader"]
    short, sound = (one for name, one in fleet.controllers.items() if name != leader)
    short.restart()  # a new process has no worker for the cell yet
    until(lambda: short.log_path.read_text().count('"event":"up"') == 2, "its start", 60)
    until(lambda: sound.store_status() == "whole", "the store", 60)
    time.sleep(8)
    assert fleet.leader() == leader
    pid = short.process.pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    if not CONTROL:
        resource.prlimit(
            pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")), limits[1])
        )
    fleet.controllers[leader].crash()
    del fleet.controllers[short.name]  # so that only the sound one is asked
    if not within(60, lambda: all_hosts_heard(fleet)):
        tries = short.log_path.read_text().count("cannot_open_cell")
        return f"after 60 s the cell is {fleet.get('status')['cells'][0]}; {short.name} has failed to open it {tries} times, and {sound.name} is sound"


main(check)
