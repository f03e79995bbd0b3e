"""An admin's token is removed while one controller is down. Both living controllers get the file, and refuse the token.

The third comes back with its old file, and serves the API before it has heard the others' lists (services/withdrawals.cc).
The removed token deletes a guest there. Breaks P75 and P14. With `control` the token is first tried once that controller has settled.
"""

import http.client
import shutil
import ssl

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, reload

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

SECRET = "0123456789abcdef"


def as_bob(controller, method, path):
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    link = http.client.HTTPSConnection(controller.place.address, API_PORT, timeout=4, context=tls)
    try:
        headers = {"Authorization": "Bearer " + SECRET, "Content-Type": "application/json"}
        link.request(method, "/v1/" + path, None, headers)
        return link.getresponse().status
    except (OSError, http.client.HTTPException):
        return None
    finally:
        link.close()


def check():
    fleet = Fleet(racks=1, controllers=3)
    fleet.start()
    fleet.boot("db", "r0h0")
    guest = "vms/" + fleet.get("vms/db")["uid"]
    leader = until(fleet.leader, "a leader", 30)
    away = next(one for one in fleet.controllers.values() if one.name != leader)
    others = [one for one in fleet.controllers.values() if one is not away]
    all_say = lambda status: all(as_bob(one, "GET", guest) == status for one in others)

    before = credentials.TOKENS.read_text()
    credentials.TOKENS.write_text(f"{before}admin bob {SECRET}\n")
    reload(fleet)
    until(lambda: all_say(200), "bob to be let in", 30)
    away.flags["tokens"] = shutil.copy2(credentials.TOKENS, away.folder / "tokens")
    start = away.crash()
    credentials.TOKENS.write_text(before)
    reload(fleet)
    until(lambda: all_say(401), "bob to be refused", 30)
    until(lambda: len(fleet.get("status")["controllers"]) == 2, "the death to be seen", 30)

    start()
    if CONTROL:
        until(lambda: as_bob(away, "GET", guest) == 401, "it to settle", 30)
    answers = []
    is_decided = lambda: answers.append(as_bob(away, "DELETE", guest)) or answers[-1] in (202, 401)
    until(is_decided, "an answer", 30)
    if answers[-1] == 202 and within(20, lambda: not fleet.processes_on("r0h0")):
        return f"a token that every living controller refused deleted db through {away.name}, as that came back"


main(check)
