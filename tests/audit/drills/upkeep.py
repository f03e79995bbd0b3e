"""Drills on the control plane: backups, tokens, certificates, upgrades and floods."""

import contextlib
import signal
import socket
import ssl
import time

from tests.audit.drills.operator import Operator
from tests.audit.users import FINAL
from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

_BACKUP = sandbox.ROOT / "backup.db"


class Janitor(Operator):
    """Maintains the control plane between its faults, never during one."""

    def back_up(self):
        began = time.time()
        self._ask_store(self._any_controller(), "backup", _BACKUP, due=True)
        self.fleet.records.add("backups", began=began)

    def recover_by_mistake(self):
        machine = self._any_controller()
        machine.stop_store()
        time.sleep(3)  # the others may have lost their leader
        self._ask_store(machine, "recover", due=False)
        machine.boot()

    def restore(self):
        """Restores a backup while the controllers keep running, as the runbook says."""
        began, machines = time.time(), self.fleet.controllers.values()
        for machine in machines:
            machine.stop_store()
        restore = ["recover", "--from", _BACKUP, "--others-are-gone"]
        self._ask_store(self._any_controller(), *restore, due=True)
        for machine in machines:
            machine.boot()
        self.expect("the store", lambda: self._any_controller().store_status() == "whole")
        jobs = self.expect("the jobs", lambda: self.client.items("/v1/jobs?limit=10000"))
        for job in jobs or []:
            if job["state"] not in FINAL and job["created_at"] < began:
                self.client.insist("POST", f"/v1/jobs/{job['id']}/cancel")
        time.sleep(3)  # an old declaration quarantines its host again, once that has reported
        for host in self.client.insist("GET", "/v1/hosts?state=quarantined")[1].get("items", []):
            self.client.insist("POST", f"/v1/hosts/{host['id']}/uncordon")
        self.fleet.records.add("amnesia", began=began, disk="backup")

    def lend_a_token(self):
        secret, tokens = f"{self.draw.getrandbits(128):032x}", credentials.TOKENS.read_text()
        for text, status in ((f"{tokens}\nviewer visitor {secret}\n", 200), (tokens, 401)):
            credentials.TOKENS.write_text(text)
            for machine in self.fleet.controllers.values():
                self._reload(machine)
                self.expect(
                    f"{machine.name} to answer a visitor with {status}",
                    lambda: self._status(machine, secret) == status,
                )

    def renew_a_certificate(self):
        machine = self._any_controller()
        member = f"--controller={machine.name}={machine.place.address}"
        self.expect(f"{machine.name} to answer", lambda: self._status(machine))
        old = self._certificate(machine)
        system.run(system.program("ferry"), "init", credentials.FOLDER, "--renew", member)
        self._reload(machine)
        self.expect(f"{machine.name}'s new certificate", lambda: self._certificate(machine) != old)

    def upgrade(self):
        for machine in self.fleet.controllers.values():
            machine.restart()
            self.expect(f"{machine.name} to answer", lambda: self._status(machine))

    def flood(self):
        machine = self._any_controller()
        self.expect(f"{machine.name} to answer", lambda: self._status(machine))
        with contextlib.ExitStack() as idle:
            for _ in range(1200):
                idle.enter_context(socket.create_connection((machine.place.address, API_PORT)))
            self.client.call("GET", "/v1/status", at=machine.name, expect=[200], prompt=True)
        self.client.call("POST", "/v1/jobs", " " * (513 << 10), at=machine.name, expect=[413])

    def _any_controller(self):
        return self.draw.choice(list(self.fleet.controllers.values()))

    def _ask_store(self, machine, *arguments, due):
        """`due` is whether it ought to succeed."""
        done = machine.ask_store(*arguments)
        said = {"exit": done.returncode, "err": done.stderr, "due": due}
        self.fleet.records.add("store_commands", verb=arguments[0], **said)

    def _status(self, machine, token="admin"):
        return self.client.call("GET", "/v1/status", at=machine.name, token=token)[0]

    def _reload(self, machine):
        self.expect(f"{machine.name} to answer", lambda: self._status(machine))
        machine.process.send_signal(signal.SIGHUP)

    @staticmethod
    def _certificate(machine):
        return ssl.get_server_certificate((machine.place.address, API_PORT))
