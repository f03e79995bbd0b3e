"""What a nova-compute leaves to the next about each migration that Ferry carries for it."""

import dataclasses
import json
import os
from pathlib import Path
from typing import Any


@dataclasses.dataclass
class Note:
    instance: str  # its UUID
    guest: str  # its uid in Ferry
    source: str
    destination: str
    key: str  # the same in each request for its job
    novas_data: dict[str, Any]  # all that Nova needs to finish it, or to roll it back
    move: str = ""  # saved before it is approved, so no other move can take the VM away


class Notes:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)  # they have volumes' passwords
        self._folder = folder

    def all(self) -> list[Note]:
        return [
            Note(**json.loads(path.read_text())) for path in sorted(self._folder.glob("*.json"))
        ]

    def save(self, note: Note) -> None:
        draft = self._folder / f"{note.instance}.new"
        with draft.open("w") as file:
            json.dump(dataclasses.asdict(note), file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(draft.with_suffix(".json"))
        self._sync()

    def remove(self, note: Note) -> None:
        (self._folder / f"{note.instance}.json").unlink(missing_ok=True)
        self._sync()

    def _sync(self) -> None:
        folder = os.open(self._folder, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
