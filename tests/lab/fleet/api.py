"""A client of the controllers' API that fails over among them and records what it is told."""

import http.client
import json
import random
import select
import ssl
import threading
import time

from tests.lab.errors import LabError
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

_CONNECT_TIMEOUT_S = 0.5
ANSWER_TIMEOUT_S = 5
_PATIENCE_WHEN_BUSY_S = 60


class Api:
    def __init__(self, controllers, records):
        self._controllers = list(controllers)
        self._records = records
        self.read_authority()
        self._token = credentials.ADMIN_TOKEN.read_text().strip()
        self._local = threading.local()
        self._preferred = self._controllers[0]

    def read_authority(self):
        self._tls = ssl.create_default_context(cafile=credentials.AUTHORITY)

    def call(self, method, path, body=None, headers=None):
        """(status, answer) of the first controller that can answer, or (None, the last trouble)."""
        deadline = time.monotonic() + _PATIENCE_WHEN_BUSY_S
        while True:
            troubles = []
            if answered := self._try_each(method, path, body, headers, troubles):
                return answered
            # A busy controller has done nothing. After any other trouble, the caller must decide.
            doubts = [trouble for trouble in troubles if "busy" not in trouble]
            if doubts or not troubles or time.monotonic() > deadline:
                return None, (doubts or troubles or ["no controller runs"])[-1]
            time.sleep(1 + random.SystemRandom().random() / 2)  # Retry-After is 1

    def _try_each(self, method, path, body, headers, troubles):
        for controller in sorted(self._controllers, key=lambda c: c is not self._preferred):
            if not controller.undisturbed:
                continue
            asked = time.time()
            try:
                status, answer = self._exchange(controller, method, path, body, headers or {})
            except (OSError, http.client.HTTPException, ValueError) as error:
                status, answer = None, {"error": repr(error)}
            # A caller that polls records only the changes itself.
            if method != "GET" or status != 200:
                call = {"method": method, "path": path, "body": body, "asked": asked}
                self._records.add(
                    "calls", controller=controller.name, status=status, answer=answer, **call
                )
            if status not in (None, 503):
                self._preferred = controller
                return status, answer
            troubles.append(answer)
        return None

    def get(self, path):
        status, answer = self.call("GET", path)
        return answer if status == 200 else None

    def items(self, path, query=""):
        """Every item that the cells with a leader list, or None if no controller answers."""
        items, after = [], ""
        while page := self.get(f"{path}?limit=10000&partial=true{query}{after}"):
            items += page["items"]
            if not page.get("next"):
                return items
            after = f"&after={page['next']}"
        return None

    def delete_vm(self, name):
        """A deletion must give the guest's uid."""
        vm = self.insist("GET", f"/v1/vms/{name}", None)
        return self.insist("DELETE", f"/v1/vms/{vm.get('uid', name)}", None)  # 0.1 has no uids

    def insist(self, method, path, body, timeout_s=60):
        """Retries a request until it is answered, and raises unless it succeeded."""
        deadline = time.monotonic() + timeout_s
        while True:
            status, answer = self.call(method, path, body)
            if status is not None and status < 300:
                return answer
            if status is not None or time.monotonic() > deadline:
                raise LabError(f"{method} {path} gave {status}: {answer}")
            time.sleep(0.1)

    def _exchange(self, controller, method, path, body, headers):
        # A connection is kept for each process, and put back only after a whole answer.
        idle = vars(self._local).setdefault("connections", {})
        owner = controller.process
        connection = idle.pop(owner, None)
        if connection is None or _was_hung_up(connection):
            connection = self._connect(controller)
        headers = headers | {"Authorization": f"Bearer {self._token}"}
        if body is not None:
            headers["Content-Type"] = "application/json"
        connection.request(method, path, body and json.dumps(body), headers)
        response = connection.getresponse()
        answer = json.loads(response.read())
        idle[owner] = connection
        return response.status, answer

    def _connect(self, controller):
        connection = http.client.HTTPSConnection(
            controller.place.address, API_PORT, timeout=_CONNECT_TIMEOUT_S, context=self._tls
        )
        connection.connect()
        connection.sock.settimeout(ANSWER_TIMEOUT_S)
        return connection


def _was_hung_up(connection):
    """A controller closes a connection that has been idle for long."""
    if connection.sock is None:
        return True
    poll = select.poll()
    poll.register(connection.sock, select.POLLIN)
    return bool(poll.poll(0))
