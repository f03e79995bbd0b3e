"""A token is added while one controller is down. When that returns with its old list, the others must go on taking the token (P14)."""

from fleet import main, until, within
from withdrawal_scenes import FleetWithOwnLists


def check():
    fleet = FleetWithOwnLists(at_first=False)
    leader, away = fleet.leader_and_another()
    start = away.crash()
    fleet.install(fleet.with_it, *(one for one in fleet.controllers.values() if one is not away))
    until(lambda: fleet.lets_it_in(leader), "the new token to be taken", 30)
    start()
    until(lambda: len(fleet.get("status")["controllers"]) == 3, "its return", 30)
    if within(2, lambda: not fleet.lets_it_in(leader)):
        return f"{away.name}'s old list shut a token out of {leader.name}"


main(check)
