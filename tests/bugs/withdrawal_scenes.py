"""Three controllers that each have their own list of tokens or, with `key`, of revoked keys. "It" is bob's token, or r0h0's key."""

import signal
import sys

from fleet import Fleet, until
from promise_scenes import must_ferry

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

OF_KEYS = "key" in sys.argv


class FleetWithOwnLists(Fleet):
    def __init__(self, at_first=True):
        super().__init__(racks=1, controllers=3)
        self.secret = credentials.FOLDER / "bob.token"
        self.secret.write_text("0123456789abcdef")
        if OF_KEYS:
            self.with_it = credentials.REVOKED_KEYS.read_text()
            must_ferry(self, f"keys revoke {credentials.FOLDER} r0h0")
            self.without_it = credentials.REVOKED_KEYS.read_text()
        else:
            self.without_it = credentials.TOKENS.read_text()
            self.with_it = f"{self.without_it}viewer bob {self.secret.read_text()}\n"
        for one in self.controllers.values():
            self.list_of(one).write_text(self.with_it if at_first else self.without_it)
            one.flags["revoked-keys" if OF_KEYS else "tokens"] = self.list_of(one)
        self.start()
        if at_first:
            until(
                lambda: all(map(self.lets_it_in, self.controllers.values())), "all to let it in", 30
            )

    def list_of(self, controller):
        return controller.folder / "list"

    def leader_and_another(self):
        leader = self.controllers[until(self.leader, "a leader", 30)]
        return leader, [one for one in self.controllers.values() if one is not leader][-1]

    def install(self, text, *controllers):
        for one in controllers or self.controllers.values():
            self.list_of(one).write_text(text)
            one.process.send_signal(signal.SIGHUP)

    def lets_it_in(self, controller):
        if OF_KEYS:
            return self.get("hosts/r0h0")["reachable"]
        at = f"--controller {controller.place.address}:{API_PORT}"
        return self.ferry(f"{at} --token-file {self.secret} hosts").returncode != 4

    def differs(self):
        """The concern that the controllers' files differ, as text. It is empty if there is none."""
        concerns = self.get("status").get("concerns", [])
        return "".join(str(one) for one in concerns if one["kind"] == "files_differ")
