"""A token is withdrawn on one controller. The others' old lists are installed again, and they rightly still refuse it.

That controller then restarts. From then on the others take the token for good, though a living controller's list lacks it.
Breaks P75. With `control` nobody restarts.
"""

import sys

from fleet import main, until, within
from withdrawal_scenes import FleetWithOwnLists


def check():
    fleet = FleetWithOwnLists()
    leader, other = fleet.leader_and_another()
    rest = [one for one in fleet.controllers.values() if one is not other]
    running = lambda: len(fleet.get("status")["controllers"])
    fleet.install(fleet.without_it, other)
    until(lambda: not fleet.lets_it_in(leader) and fleet.differs(), "the refusal", 30)
    fleet.install(fleet.with_it, *rest)
    assert not within(3, lambda: fleet.lets_it_in(leader))
    if "control" not in sys.argv:
        start = other.crash()
        until(lambda: running() == 2, "its death", 30)
        within(5, lambda: fleet.lets_it_in(leader))
        start()
        until(lambda: running() == 3, "its return", 30)
    if not within(10, lambda: not fleet.lets_it_in(leader)):
        return f"{leader.name} takes the token that was withdrawn on {other.name}, which runs"


main(check)
