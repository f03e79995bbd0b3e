"""A pool of local disks, by FUSE. A file's data reaches the host's `pool_dir` only when it is synced,
so that folder always has what a loss of power would leave. Its calls can also fail or hang."""

import errno
import os
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import pytest

from tests.lab import system
from tests.lab.fleet.host import Host

needed = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="it needs /dev/fuse")


class FaultyPool:
    """Make it before the host's agent starts."""

    def __init__(self, host: Host) -> None:
        folder, self._rule = host.folder / "faulty-pool", host.folder / "pool-rule"
        folder.mkdir()
        self.spoil("")
        command = [sys.executable, "-m", __name__, str(folder), str(host.pool_dir), str(self._rule)]
        subprocess.Popen(command, cwd=system.REPOSITORY)
        system.wait_until(lambda: os.path.ismount(folder), "the pool", 180)
        host.flags["pools"] = f"local={folder}"

    def spoil(self, how: str, call: str = "") -> None:
        """`how` is "fail", "hang" or "". It hits that call on a disk's file, or else every call."""
        draft = self._rule.with_suffix(".new")
        draft.write_text(f"{how}:{call}")
        draft.rename(self._rule)


class _Files:
    """Each method is the call of that name, with a path in the folder behind."""

    def __init__(self) -> None:
        self._cache: dict[str, bytearray] = {}
        self._dirty: dict[str, list[tuple[int, int]]] = {}

    def _cached(self, path: str) -> bytearray:
        if path not in self._cache:
            self._cache[path] = bytearray(Path(path).read_bytes())
        return self._cache[path]

    def getattr(self, path: str, _: int | None = None) -> dict[str, int]:
        facts = os.stat(path)
        size = len(self._cache[path]) if path in self._cache else facts.st_size
        return {"st_mode": facts.st_mode, "st_nlink": facts.st_nlink, "st_size": size}

    def statfs(self, path: str) -> dict[str, int]:
        facts = os.statvfs(path)
        return {key: getattr(facts, key) for key in ("f_bsize", "f_frsize", "f_blocks", "f_bavail")}

    def readdir(self, path: str, _: int) -> list[str]:
        return os.listdir(path)

    def create(self, path: str, mode: int, _: Any = None) -> int:
        Path(path).touch(mode)
        return 0

    def read(self, path: str, count: int, offset: int, _: int) -> bytes:
        return bytes(self._cached(path)[offset : offset + count])

    def write(self, path: str, data: bytes, offset: int, _: int) -> int:
        self._cached(path)[offset : offset + len(data)] = data
        self._dirty.setdefault(path, []).append((offset, offset + len(data)))
        return len(data)

    def truncate(self, path: str, length: int, _: int | None = None) -> None:
        self._cache[path] = self._cached(path)[:length].ljust(length, b"\0")

    def fsync(self, path: str, *_: int) -> None:
        data = self._cached(path)
        with open(path, "r+b") as file:
            file.truncate(len(data))
            for begin, end in self._dirty.pop(path, []):
                os.pwrite(file.fileno(), data[begin:end], begin)

    def rename(self, old: str, new: str) -> None:
        data, dirty = self._cached(old), self._dirty.pop(old, [])
        os.rename(old, new)
        del self._cache[old]
        self._cache[new], self._dirty[new] = data, dirty

    def unlink(self, path: str) -> None:
        os.unlink(path)
        self._cache.pop(path, None)
        self._dirty.pop(path, None)

    mkdir = staticmethod(os.mkdir)
    rmdir = staticmethod(os.rmdir)


def _serve(folder: str, behind: str, rule: str) -> None:
    import fusepy

    files, lock = _Files(), threading.Lock()

    def fault_of(call: str, path: str) -> str:
        how, only = Path(rule).read_text().split(":")
        return how if not only or (call == only and "/disk" in path) else ""

    class Pool(fusepy.Operations):
        def __call__(self, call: str, path: str, *arguments: Any) -> Any:
            while (how := fault_of(call, path)) == "hang":
                time.sleep(0.05)
            if how == "fail":
                raise fusepy.FuseOSError(errno.EIO)
            if not hasattr(files, call):
                return super().__call__(call, path, *arguments)
            if call == "rename":
                arguments = (behind + arguments[0],)
            with lock:
                return getattr(files, call)(behind + path, *arguments)

    fusepy.FUSE(Pool(), folder, foreground=True, big_writes=True, attr_timeout=0)


if __name__ == "__main__":
    _serve(*sys.argv[1:])
