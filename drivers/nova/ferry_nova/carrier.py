"""Has Ferry carry one of Nova's migrations. It knows nothing of Nova but its callbacks.

The VM has the label `approved_by`, so it moves only by a move that is approved here. Until the note
names one, Nova may roll back at any time. From then on only Ferry's word on that move ends the
migration, however long that takes: a guess could leave Nova with the wrong host.
"""

import enum
import logging
import time
from collections.abc import Callable

from ferry_nova.api import Api, Json, Refused, Unavailable, as_reason
from ferry_nova.notes import Note

LOG = logging.getLogger(__name__)
POLL_S = 0.5
TIME_TO_FIND_A_MOVE_S = 120


class Outcome(enum.Enum):
    ARRIVED = enum.auto()
    STAYED = enum.auto()
    LOST = enum.auto()


_OUTCOMES = {
    "completed": Outcome.ARRIVED,
    "ran_twice": Outcome.ARRIVED,
    "aborted": Outcome.STAYED,
    "lost": Outcome.LOST,
}


class Carrier:
    def __init__(
        self,
        api: Api,
        note: Note,
        save: Callable[[Note], None],
        fit_to_destination: Callable[[str], str],
        on_progress: Callable[[Json], None],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self.note = note
        self.wants_abort = False
        self.outcome: Outcome | None = None
        self.reason = ""
        self._api = api
        self._save = save
        self._fit = fit_to_destination
        self._on_progress = on_progress
        self._clock = clock
        self._give_up_at = clock() + TIME_TO_FIND_A_MOVE_S
        self._job = ""

    def run(self) -> Outcome:
        while (outcome := self.step()) is None:
            time.sleep(POLL_S)
        return outcome

    def step(self) -> Outcome | None:
        try:
            self.outcome = self._follow() if self.note.move else self._find_move()
        except (Unavailable, Refused, OSError) as error:
            if self.reason != str(error):
                LOG.warning("Ferry's move of %s waits: %s", self.note.instance, error)
            self.reason = str(error)
        if self.outcome == Outcome.STAYED and self._job:
            self._try(f"jobs/{self._job}/cancel")  # if this is lost, the Watcher does it
        return self.outcome

    def _try(self, path: str, body: Json | None = None) -> None:
        """For a request whose effect the next step reads from Ferry."""
        try:
            self._api.call("POST", path, body)
        except (Unavailable, Refused) as error:
            LOG.info("Ferry did not take %s: %s", path, error)

    def _find_move(self) -> Outcome | None:
        note = self.note
        if self.wants_abort or self._clock() > self._give_up_at:
            self.reason = self.reason or "Ferry did not begin the move"
            return Outcome.STAYED
        # A roll may have planned one already, which is how Nova came to be asked.
        moves = self._api.items("migrations", vm=note.guest, active="true")
        for move in moves:
            if not move.get("awaits_approval_by"):
                continue
            if move["destination"] != note.destination:
                choice = {"reason": "Nova has chosen another host", "prefer": [note.destination]}
                self._try(f"migrations/{move['id']}/refuse", choice)
                continue
            note.move = move["id"]
            try:
                self._save(note)
            except OSError:
                note.move = ""
                raise
            return None
        if moves:
            return None
        request = {"kind": "migrate", "vm": note.guest, "destination": note.destination}
        try:
            job = self._api.call("POST", "jobs", request, note.key)
        except Refused as refusal:
            if refusal.status == 409:
                raise  # another job has just taken it
            self.reason = str(refusal)
            return Outcome.STAYED
        self._job = job["id"]
        self.reason = job.get("reason", "")
        return Outcome.STAYED if job["state"] in ("failed", "cancelled") else None

    def _follow(self) -> Outcome | None:
        move = self._api.find(f"migrations/{self.note.move}")
        if move is None:
            return self._ask_after_guest()
        if move["state"] in _OUTCOMES:
            self.reason = move.get("reason", "")
            return _OUTCOMES[move["state"]]
        if self.wants_abort and move["state"] in ("queued", "preparing"):
            self._try(f"migrations/{move['id']}/abort")
        elif move.get("awaits_approval_by"):
            self._approve(move["id"])
        self._on_progress(move)
        return None

    def _approve(self, move: str) -> None:
        offer = self._api.call("POST", f"migrations/{move}/offer")
        try:
            xml = {key: self._fit(offer[key]) for key in ("domain", "definition") if key in offer}
        except Exception as error:
            LOG.exception("Can't fit %s to its destination", self.note.instance)
            return self._try(f"migrations/{move}/refuse", {"reason": as_reason(error)})
        try:
            self._api.call("POST", f"migrations/{move}/approve", xml)
        except Refused as refusal:
            if refusal.status != 409:
                self._try(f"migrations/{move}/refuse", {"reason": as_reason(refusal)})

    def _ask_after_guest(self) -> Outcome | None:
        """For a move that Ferry has forgotten, as it does a while after the end."""
        guest = self._api.find(f"vms/{self.note.guest}")
        if guest is None or guest["state"] == "lost":
            self.reason = guest.get("reason", "") if guest else "its guest has been deleted"
            return Outcome.LOST
        is_in_doubt = guest["state"] in ("unknown", "presumed_lost", "conflict")
        if is_in_doubt or guest.get("migration") == self.note.move:
            return None
        ends = {self.note.source: Outcome.STAYED, self.note.destination: Outcome.ARRIVED}
        return ends.get(guest["host"], Outcome.LOST)
