"""A token is removed by mistake, a controller dies, and the token is put back on the living ones. Each restart of those then gives it 401 for 1.6 s.

Breaks P13 (a restart may cost time, never a right answer). With `control` the token was never removed.
"""

import http.client
import ssl
import sys
import time

from fleet import main, until
from withdrawal_scenes import FleetWithOwnLists

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT


def check():
    fleet = FleetWithOwnLists()
    leader, dead = fleet.leader_and_another()
    living = [one for one in fleet.controllers.values() if one is not dead]
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)

    def status_at(one):
        link = http.client.HTTPSConnection(one.place.address, API_PORT, timeout=4, context=tls)
        try:
            link.request(
                "GET", "/v1/hosts", headers={"Authorization": "Bearer " + fleet.secret.read_text()}
            )
            return link.getresponse().status
        except (OSError, http.client.HTTPException):
            return None

    if "control" not in sys.argv:
        fleet.install(fleet.without_it)
        until(
            lambda: all(status_at(one) == 401 for one in fleet.controllers.values()), "refusals", 30
        )
        time.sleep(1)
    dead.crash()
    until(lambda: len(fleet.get("status")["controllers"]) == 2, "its death", 30)
    fleet.install(fleet.with_it, *living)
    until(
        lambda: all(status_at(one) == 200 for one in living) and not fleet.differs(),
        "the token to work",
        30,
    )
    other = next(one for one in living if one is not leader)
    other.restart()
    refused, end = [], time.monotonic() + 6
    while time.monotonic() < end:
        if status_at(other) == 401:
            refused.append(time.monotonic())
        time.sleep(0.02)
    if refused:
        return f"after its restart {other.name} gave 401 for {refused[-1] - refused[0]:.1f} s to a token that every running controller lists"


main(check)
