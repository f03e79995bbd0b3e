"""Asks the API about every guest again and again, and records each change in the answers."""

import time

_FIELDS = ("state", "host", "generation")


class Observer:
    def __init__(self, deployment, say):
        self._api = deployment.api
        self._records = deployment.records
        self._say = say
        self.latest = {}  # vm -> what the API last said of it
        self.lost = set()

    def step(self):
        asked = time.time()
        for vm in self._api.items("/v1/vms") or []:
            name = vm["id"]
            said = {field: vm.get(field) for field in _FIELDS}
            if said != self.latest.get(name):
                self._records.add("answers", asked=asked, vm=name, reason=vm.get("reason"), **said)
                self.latest[name] = said
            if said["state"] == "lost" and name not in self.lost:
                self.lost.add(name)
                self._say(f"{name} is reported lost: {vm.get('reason')}")
                if vm.get("migration"):
                    migration = self._api.get(f"/v1/migrations/{vm['migration']}")
                    self._records.add("losses", vm=name, migration=migration)
