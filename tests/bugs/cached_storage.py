"""Shared storage of which each host has a mount of its own, and so a page cache of its own, as with NFS.

No mount ever drops its cache by itself. Locks are taken on the files behind, so all hosts see them.
"""

import ctypes
import fcntl
import os
import subprocess
import sys
import time
from pathlib import Path

FLOCK_BYTES = 32
SLOW_FLUSH_S = 5


def mount(behind, folder):
    """Call it before any libvirtd starts. While `behind` has a file called "slow", so is each flush."""
    from fleet import until

    folder.mkdir()
    subprocess.Popen([sys.executable, __file__, folder, behind])
    until(folder.is_mount, "the storage", 60)
    return folder


def _serve(folder, behind):
    import fusepy

    class Files(fusepy.Operations):
        def getattr(self, path, handle=None):
            facts = os.stat(behind + path)
            return {key: getattr(facts, key) for key in ("st_mode", "st_size", "st_nlink")}

        def open(self, path, flags):
            return os.open(behind + path, os.O_RDWR)

        def release(self, path, handle):
            os.close(handle)

        def read(self, path, count, offset, handle):
            return os.pread(handle, count, offset)

        def write(self, path, data, offset, handle):
            return os.pwrite(handle, data, offset)

        def fsync(self, path, only_data, handle):
            caller = Path(f"/proc/{fusepy.fuse_get_context()[2]}/exe")
            if Path(behind, "slow").exists() and caller.resolve().name == "ferry-qemu":
                time.sleep(SLOW_FLUSH_S)
            return 0

        def lock(self, path, handle, command, address):
            lock = bytearray(ctypes.string_at(address, FLOCK_BYTES))
            if not any(lock[8:24]):
                return 0  # libfuse unlocks the whole file at each close
            lock[24:28] = bytes(4)  # its pid
            ours = fcntl.F_OFD_GETLK if command == fcntl.F_GETLK else fcntl.F_OFD_SETLK
            answer = fcntl.fcntl(handle, ours, bytes(lock))
            ctypes.memmove(address, answer, 24)
            return 0

    options = {"big_writes": True, "allow_other": True, "kernel_cache": True}
    fusepy.FUSE(Files(), folder, foreground=True, **options)


if __name__ == "__main__":
    _serve(*sys.argv[1:])
