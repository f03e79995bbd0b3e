"""A controller that is short of descriptors for a moment, just as it is to lead a cell, must not abort (P16)."""

import resource

from fleet import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=1, controllers=3)
    fleet.start()
    leader = fleet.get("status")["cells"][0]["leader"]
    others = [one for name, one in fleet.controllers.items() if name != leader]
    for one in others:  # a new process has no worker for the cell yet
        one.restart()
    until(
        lambda: all(one.log_path.read_text().count('"event":"up"') == 2 for one in others), "up", 60
    )
    until(lambda: all(one.store_status() == "whole" for one in others), "the store", 60)
    until(lambda: len(fleet.get("status")["controllers"]) == 3, "all controllers", 60)
    within(2, lambda: False)  # their connections to the store
    limits = resource.prlimit(others[0].process.pid, resource.RLIMIT_NOFILE)
    for one in others if "control" not in sys.argv else []:
        count = len(os.listdir(f"/proc/{one.process.pid}/fd"))
        resource.prlimit(one.process.pid, resource.RLIMIT_NOFILE, (count, limits[1]))
    fleet.controllers[leader].crash()
    ended = within(8, lambda: [one for one in others if one.process.poll() is not None])
    if ended:
        last = ended[0].log_path.read_text().splitlines()[-1].strip()
        return f"{ended[0].name} ended with {ended[0].process.poll()}: {last}"
    for one in others:
        resource.prlimit(one.process.pid, resource.RLIMIT_NOFILE, limits)
    fleet.boot("db", "r0h0", 8)  # one of them must lead now


main(check)
