"""A token, or with `key` a host's key, is withdrawn on one controller, which then dies. A chmod of the leader's old list, and a reload, let it in again.

No list was installed. Breaks P75 and P78. With `control` there is only the reload.
Cause: date_of (services/withdrawals.cc) takes a file's ctime for the time at which it was installed.
"""

import signal
import sys

from fleet import main, until, within
from withdrawal_scenes import FleetWithOwnLists


def check():
    fleet = FleetWithOwnLists()
    leader, dead = fleet.leader_and_another()
    fleet.install(fleet.without_it, dead)
    until(lambda: not fleet.lets_it_in(leader) and fleet.differs(), "the refusal", 30)
    dead.crash()
    until(lambda: len(fleet.get("status")["controllers"]) == 2, "its death", 30)
    assert not fleet.lets_it_in(leader)
    for one in fleet.controllers.values():
        if one is not dead:
            if "control" not in sys.argv:
                fleet.list_of(one).chmod(fleet.list_of(one).stat().st_mode)
            one.process.send_signal(signal.SIGHUP)
    if within(20, lambda: fleet.lets_it_in(leader)):
        return f"after a chmod, {leader.name} lets in again what {dead.name}'s list refuses"


main(check)
