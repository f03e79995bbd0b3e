"""Asks the API about every guest again and again, and records each change in the answers."""

import threading
import time

_FIELDS = ("state", "host", "generation")
_PATIENCE_S = 10


class Observer:
    def __init__(self, deployment, say):
        self._api = deployment.api
        self._records = deployment.records
        self._say = say
        self.latest = {}  # vm -> what the API last said of it
        self.lost = set()
        self._lock = threading.Lock()

    def forget(self, name):
        """That guest has been deleted, and its name may be given to another."""
        with self._lock:
            self.lost.discard(name)
            self.latest.pop(name, None)

    def step(self):
        with self._lock:
            self._look()

    def record_moves(self):
        """The API's own account of each move's stall."""
        give_up_at = time.monotonic() + _PATIENCE_S
        while (
            moves := self._api.items("/v1/migrations")
        ) is None and time.monotonic() < give_up_at:
            time.sleep(0.2)
        for move in moves or []:
            self._records.add("moves", vm=move["vm"], id=move["id"], stall_s=move["stall_s"])

    def record_time_table(self):
        """The API's own account of where the job's time went, if it gives one."""
        for line in self._records.read("job")[-1:]:
            if line["state"] == "completed":
                if table := self._api.get(f"/v1/jobs/{line['job']['id']}/time"):
                    self._records.add("time_tables", **table)

    def _look(self):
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
