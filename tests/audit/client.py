"""A client of the API that writes down all that it sends, and all that comes back."""

import http.client
import json
import random
import ssl
import subprocess
import time

from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

_CONNECT_S = 1
_ANSWER_S = 4


class Client:
    """Asks any replica, whatever its health: a frozen or cut-off one may give the wrong answer."""

    def __init__(self, name, fleet, seed):
        self.name = name
        self.random = random.Random(f"{seed}/{name}")
        self._records = fleet.records
        self._addresses = {c.name: c.place.address for c in fleet.controllers.values()}
        self._tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        self._tokens = {
            "admin": credentials.ADMIN_TOKEN.read_text().strip(),
            "read-only": credentials.READ_ONLY_TOKEN.read_text().strip(),
            "wrong": "0" * 32,
        }

    def call(self, method, path, body=None, *, at=None, token="admin", key=None, **notes):
        """(status, answer). The status is None if no answer came. A token may be a secret."""
        at = at or self.random.choice(list(self._addresses))
        headers = {"Authorization": f"Bearer {self._tokens.get(token, token)}"}
        if key:
            headers["Idempotency-Key"] = key
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        connection = http.client.HTTPSConnection(
            self._addresses[at], API_PORT, timeout=_CONNECT_S, context=self._tls
        )
        try:
            connection.connect()
        except OSError:
            return None, {}  # nothing was sent
        sent, status, answer = time.time(), None, {}
        try:
            connection.sock.settimeout(_ANSWER_S)
            target = f"/v1/vms/{notes['uid']}" if "uid" in notes else path
            connection.request(method, target, text, headers)
            response = connection.getresponse()
            answer = json.loads(response.read())
            status = response.status
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        request = {"method": method, "path": path, "body": body, "token": token, "key": key}
        reply = {"sent": sent, "status": status, "answer": answer}
        self._records.add("requests", client=self.name, at=at, **request, **reply, **notes)
        return status, answer

    def insist(self, method, path, body=None, patience_s=30, **options):
        """Repeats a request at random replicas, as the API says is safe, until it is answered."""
        deadline = time.monotonic() + patience_s
        while True:
            status, answer = self.call(method, path, body, **options)
            if status not in (None, 503) or time.monotonic() > deadline:
                return status, answer
            time.sleep(0.2)

    def delete(self, vm):
        """Deletes a guest as it was listed. That is sent by its uid, and recorded under its name."""
        return self.call("DELETE", f"/v1/vms/{vm['id']}", uid=vm["uid"])

    def items(self, path):
        status, answer = self.call("GET", path)
        return answer["items"] if status == 200 else []

    def command(self, *arguments):
        """Runs the `ferry` command."""
        command = [system.program("ferry"), "--config", credentials.CLI_CONFIG, "-o", "json"]
        sent = time.time()
        done = subprocess.run([*command, *arguments], capture_output=True, text=True)
        said = {"exit": done.returncode, "out": done.stdout, "err": done.stderr[-300:]}
        self._records.add("commands", arguments=arguments, sent=sent, **said)
