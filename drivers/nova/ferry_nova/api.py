"""Ferry's API (docs/reference/openapi.yaml), as far as the driver needs it."""

import http.client
import json
import ssl
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

Json = dict[str, Any]
TIMEOUT_S = 10


class Unavailable(Exception):
    """No controller gave an answer. A change may have been made all the same."""


class Refused(Exception):
    def __init__(self, status: int, why: str) -> None:
        super().__init__(why)
        self.status = status


class Api:
    def __init__(self, controllers: list[str], authority: str, token_file: str) -> None:
        self._controllers = list(controllers)
        self._tls = ssl.create_default_context(cafile=authority)
        self._token_file = Path(token_file)

    def find(self, path: str) -> Json | None:
        """Gives None if Ferry is sure that there is no such thing."""
        try:
            return self.call("GET", path)
        except Refused as refusal:
            if refusal.status == 404:
                return None
            raise

    def items(self, path: str, **filters: str) -> list[Json]:
        found: list[Json] = []
        while True:
            page = self.call("GET", f"{path}?{urllib.parse.urlencode(filters)}")
            found += page["items"]
            if "next" not in page:
                return found
            filters["after"] = page["next"]

    def call(self, method: str, path: str, body: Json | None = None, key: str = "") -> Json:
        headers = {"Authorization": "Bearer " + self._token_file.read_text().strip()}
        headers |= {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        data = None if body is None else json.dumps(body).encode()
        troubles = []
        for controller in list(self._controllers):
            request = urllib.request.Request(
                f"{controller}/v1/{path}", data, headers, method=method
            )
            try:
                with urllib.request.urlopen(
                    request, timeout=TIMEOUT_S, context=self._tls
                ) as answer:
                    result: Json = json.load(answer)
                self._controllers.sort(key=lambda each: each != controller)
                return result
            except urllib.error.HTTPError as error:
                if error.code < 500:
                    raise Refused(error.code, _reason_in(error)) from None
                troubles.append(f"{controller}: {_reason_in(error)}")
            except (OSError, ValueError, http.client.HTTPException) as error:
                troubles.append(f"{controller}: {error}")
        raise Unavailable("; ".join(troubles))

    def guest_of(self, name: str, uuid: str) -> Json | None:
        """Another cloud's VM may have that name. A guest lacks a UUID only in its first moments."""
        guests = [vm for vm in self.items("vms", vm=name) if vm.get("uuid", uuid) == uuid]
        return max(guests, key=is_running) if guests else None


def is_running(guest: Json) -> bool:
    """Whether its host has lately said that it has the VM."""
    states = "running", "migrating", "stopped", "unresponsive"
    return guest["state"] in states and not guest.get("enrolled")


def as_reason(text: object) -> str:
    """Ferry takes one printable line of 200 bytes."""
    return "".join(c if " " <= c <= "~" else "?" for c in " ".join(str(text).split()))[:200]


def _reason_in(error: urllib.error.HTTPError) -> str:
    try:
        return str(json.load(error)["error"])
    except (OSError, ValueError, KeyError, TypeError, http.client.HTTPException):
        return str(error)
