"""Keeps Nova and Ferry in step on one host, between migrations. It knows Nova only as a Cloud."""

import logging
import time
from collections.abc import Callable
from typing import NamedTuple, Protocol

from ferry_nova.api import Api, Json, Refused, as_reason, is_running

LOG = logging.getLogger(__name__)
LABEL = "approved_by=nova"
BETWEEN_ENROLMENTS_S = 300  # of a domain that Ferry has refused


class Instance(NamedTuple):
    uuid: str
    task: str | None  # Nova's task_state


class Cloud(Protocol):
    def instances(self) -> dict[str, Instance]:
        """Those that Nova has on this host, by their domains' names."""

    def is_deleted(self, uuid: str) -> bool:
        ...

    def is_carrying(self, uuid: str) -> bool:
        ...

    def ask_to_migrate(self, uuid: str, destination: str) -> str:
        """Gives Nova's reason if it refuses."""

    def set_closed(self, state: str | None) -> None:
        """Keeps Nova's scheduler off the host while it has such a state in Ferry."""


class Watcher:
    def __init__(
        self,
        api: Api,
        cloud: Cloud,
        host: str,
        owners_stay: bool,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self.is_closed = True  # Ferry gives the host no guests, or has yet to say
        self._api = api
        self._cloud = cloud
        self._host = host
        self._owners_stay = owners_stay
        self._clock = clock
        self._cell: dict[str, str] = {}  # as a filter, so that no other cell is asked
        self._asked: set[str] = set()  # the moves for which Nova has begun a migration
        self._enrolled_at: dict[str, float] = {}

    def answer_moves(self) -> None:
        """Turns each move that a job of Ferry's has planned into a migration of Nova's."""
        moves = self._api.items("migrations", host=self._host, active="true", **self._cell)
        self._asked &= {move["id"] for move in moves}
        waiting = [
            move
            for move in moves
            if move["source"] == self._host and move.get("awaits_approval_by") == "nova"
        ]
        instances = self._cloud.instances() if waiting else {}
        for move in waiting:
            try:
                self._answer(move, instances.get(move["vm"]))
            except Refused as refusal:
                LOG.info("Ferry did not take the answer to %s: %s", move["id"], refusal)

    def _answer(self, move: Json, instance: Instance | None) -> None:
        if instance is None or instance.uuid != move.get("vm_uuid", instance.uuid):
            why = "Nova does not have it on this host"
        elif instance.task == "migrating" or self._cloud.is_carrying(instance.uuid):
            return  # its Carrier will answer
        elif move["id"] in self._asked:
            why = "Nova's migration ended before it began to move"
        elif self._is_our_job(move["job"]):  # of a migration that Nova has given up
            self._api.call("POST", f"jobs/{move['job']}/cancel")
            return
        elif not (why := self._cloud.ask_to_migrate(instance.uuid, move["destination"])):
            self._asked.add(move["id"])
            return
        self._api.call("POST", f"migrations/{move['id']}/refuse", {"reason": as_reason(why)})

    def _is_our_job(self, name: str) -> bool:
        job = self._api.find(f"jobs/{name}?limit=1") or {}
        return job.get("kind") == "migrate" and job.get("created_by") == self._host

    def look_at_host(self) -> list[str]:
        """Keeps Nova's scheduler off a host that Ferry is emptying. Gives its unknown domains."""
        host = self._api.call("GET", f"hosts/{self._host}")
        self._cell = {"cell": host["cell"]}
        is_closed = host["state"] not in ("in_service", "unreachable")
        if is_closed or self.is_closed:  # somebody may have opened it, so a closing is repeated
            self._cloud.set_closed(host["state"] if is_closed else None)
        self.is_closed = is_closed
        return [domain["name"] for domain in host.get("unknown_domains", [])]

    def tend_guests(self, unknown_domains: list[str]) -> None:
        """Enrols and labels Nova's instances, and forgets those that it has deleted."""
        guests = self._api.items("vms", host=self._host, **self._cell)
        unlabelled = [vm for vm in guests if is_running(vm) and LABEL not in vm.get("labels", [])]
        instances = self._cloud.instances() if unknown_domains or unlabelled else {}
        for guest in unlabelled:
            if guest["id"] in instances and guest.get("uuid") == instances[guest["id"]].uuid:
                self._try("POST", f"vms/{guest['uid']}/labels", {"set": [LABEL]})
        self._enrolled_at = {
            name: at for name, at in self._enrolled_at.items() if name in unknown_domains
        }
        for name in unknown_domains:
            if name in instances and instances[name].task is None:
                self._enrol(name, instances[name].uuid)
        for guest in guests:
            is_off = guest["state"] in ("shut_down", "failed") and LABEL in guest.get("labels", [])
            if is_off and "uuid" in guest and self._cloud.is_deleted(guest["uuid"]):
                self._try("DELETE", f"vms/{guest['uid']}")

    def _enrol(self, name: str, uuid: str) -> None:
        guest = self._api.guest_of(name, uuid) or {}
        if guest.get("released") or guest.get("state", "failed") not in ("shut_down", "failed"):
            return
        if guest.get("state") == "failed" and name in self._enrolled_at:
            if self._clock() < self._enrolled_at[name] + BETWEEN_ENROLMENTS_S:
                return
        self._enrolled_at[name] = self._clock()
        # The labels of a request replace those that the guest had.
        kept = [label for label in guest.get("labels", []) if not label.startswith("approved_by=")]
        request: Json = {"hosts": self._host, "domains": name, "labels": [*kept, LABEL]}
        page = self._try("POST", "enrolments", request | {"owners_stay": self._owners_stay})
        for item in page.get("items", []):
            if "error" in item:
                LOG.warning("Ferry did not enrol %s: %s", name, item["error"])

    def _try(self, method: str, path: str, body: Json | None = None) -> Json:
        try:
            return self._api.call(method, path, body)
        except Refused as refusal:
            LOG.warning("Ferry refused %s %s: %s", method, path, refusal)
            return {}
