"""Keeps Ferry from calling this host safe to reboot while Nova has yet to finish a migration."""

import contextlib
from collections.abc import Iterable, Iterator
from pathlib import Path


class Holds:
    """One empty file for each instance, which Ferry's agent looks for."""

    def __init__(self, folder: Path, unfinished: Iterable[str]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder
        wanted = {folder / instance for instance in unfinished}
        for path in wanted:
            path.touch()
        for path in set(folder.iterdir()) - wanted:
            path.unlink()

    @contextlib.contextmanager
    def during(self, instance: str) -> Iterator[None]:
        """The hold stays if this service is ending, since the next must go on."""
        path = self._folder / instance
        path.touch()
        try:
            yield
        except Exception:
            path.unlink(missing_ok=True)
            raise
        path.unlink(missing_ok=True)
