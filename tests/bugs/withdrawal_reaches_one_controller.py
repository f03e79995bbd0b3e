"""A token is removed, or a host's key revoked, and only one controller is reloaded. The others go on letting it in.

Breaks P75 and P78. With `control` all are reloaded.
"""

import signal
import sys

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, must_ferry

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT


def check():
    fleet = Fleet(racks=1, controllers=3)
    fleet.start()
    leader = fleet.controllers[until(fleet.leader, "a leader", 30)]
    other = next(one for one in fleet.controllers.values() if one is not leader)

    def reload(everywhere):
        for controller in fleet.controllers.values() if everywhere else [other]:
            controller.process.send_signal(signal.SIGHUP)

    if "key" in sys.argv:
        is_heard = lambda: fleet.get("hosts/r0h0")["reachable"]
        must_ferry(fleet, f"keys revoke {credentials.FOLDER} r0h0")
        reload(CONTROL)
        if not within(20, lambda: not is_heard()):
            return f"{leader.name} still hears a host whose key {other.name} has revoked"
        must_ferry(fleet, f"keys revoke {credentials.FOLDER} r0h0 --undo")
        reload(CONTROL)
        return None if within(30, is_heard) else "the key is still refused after --undo"

    tokens, secret = credentials.FOLDER / "tokens", credentials.FOLDER / "bob.token"
    secret.write_text("0123456789abcdef")
    flags = f"--controller {leader.place.address}:{API_PORT} --token-file {secret}"
    exit_code = lambda: fleet.ferry(f"{flags} hosts").returncode
    before = tokens.read_text()
    tokens.write_text(f"{before}viewer bob {secret.read_text()}\n")
    reload(True)
    until(lambda: exit_code() == 0, "bob to be let in", 30)
    tokens.write_text(before)
    reload(CONTROL)
    if not within(20, lambda: exit_code() == 4):
        return f"{leader.name} still takes a token that {other.name} has seen removed"
    must_ferry(fleet, "hosts")


main(check)
