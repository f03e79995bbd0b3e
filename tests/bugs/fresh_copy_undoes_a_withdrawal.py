"""Every controller refuses a token, or a host's key. The list from before that is then copied to the leader, which lets the holder in again.

Breaks P75 and P78. With `stopped` only one other controller had the new list, and it is stopped in good order instead.
With `dated` the new list has the earlier date, as when the leader has been started with a fresh copy of the old one.
"""

import os
import signal
import sys

from fleet import main, until, within
from withdrawal_scenes import FleetWithOwnLists


def check():
    fleet = FleetWithOwnLists()
    leader, other = fleet.leader_and_another()
    if "dated" in sys.argv:
        fleet.list_of(other).write_text(fleet.without_it)
        os.utime(fleet.list_of(other), (1, 1))
        other.process.send_signal(signal.SIGHUP)
        if not within(30, lambda: not fleet.lets_it_in(leader)):
            return f"{leader.name} lets in what {other.name}'s later list refuses"
        return None
    fleet.install(fleet.without_it, other)
    until(lambda: not fleet.lets_it_in(leader) and fleet.differs(), "the refusal", 30)
    if "stopped" in sys.argv:
        other.process.send_signal(signal.SIGTERM)
    else:
        fleet.install(fleet.without_it)
        until(lambda: not fleet.differs(), "all to have the list", 30)
        fleet.install(fleet.with_it, leader)
    if within(8, lambda: fleet.lets_it_in(leader)):
        return f"{leader.name} lets in again what {other.name}'s list refuses"


main(check)
