"""Shared storage of which each host has a mount of its own, and so a cache of its own, as with NFS.

A mount never drops what it has read, and keeps what is written until that is flushed, unless the
writer uses O_DIRECT. Locks are taken on the files behind, so all hosts see them.
"""

import ctypes
import errno
import fcntl
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

FLOCK_BYTES = 32
SLOW_FLUSH_S = 5


def mount(behind, folder):
    """Call it before any libvirtd starts. Two files in `behind` act on the flushes of ferry-qemu:
    while there is one called "slow" so is each, and one called "broken" fails the next."""
    from fleet import until

    folder.mkdir()
    subprocess.Popen([sys.executable, __file__, folder, behind])
    until(folder.is_mount, "the storage", 60)
    return folder


def sign_of_unwritten(folder, name):
    """It exists while that mount keeps writes to the file of that name."""
    return Path(f"{folder}.{name}.unwritten")


def _serve(folder, behind):
    import fusepy

    unwritten, direct, delayed, turn = {}, set(), set(), threading.Lock()

    def write_out(path, handle):
        for offset, data in unwritten.pop(path, []):
            os.pwrite(handle, data, offset)
        sign_of_unwritten(folder, path[1:]).unlink(missing_ok=True)

    class Files(fusepy.Operations):
        def getattr(self, path, handle=None):
            facts = os.stat(behind + path)
            return {key: getattr(facts, key) for key in ("st_mode", "st_size", "st_nlink")}

        def open(self, path, flags):
            handle = os.open(behind + path, os.O_RDWR)
            (direct.add if flags & os.O_DIRECT else direct.discard)(handle)
            return handle

        def release(self, path, handle):
            os.close(handle)

        def read(self, path, count, offset, handle):
            with turn:
                found = bytearray(os.pread(handle, count, offset))
                for at, data in unwritten.get(path, []):
                    begin, end = max(at, offset), min(at + len(data), offset + len(found))
                    if begin < end:
                        found[begin - offset : end - offset] = data[begin - at : end - at]
            return bytes(found)

        def write(self, path, data, offset, handle):
            with turn:
                unwritten.setdefault(path, []).append((offset, data))
                if handle in direct or offset + len(data) > os.fstat(handle).st_size:
                    write_out(path, handle)
                else:
                    sign_of_unwritten(folder, path[1:]).touch()
            return len(data)

        def fsync(self, path, only_data, handle):
            caller = Path(f"/proc/{fusepy.fuse_get_context()[2]}/exe")
            if caller.resolve().name == "ferry-qemu":
                if (sign := Path(behind, "broken")).exists():
                    sign.unlink()
                    raise fusepy.FuseOSError(errno.EIO)
                if Path(behind, "slow").exists():
                    delayed.add(handle)
            with turn:
                write_out(path, handle)
            return 0

        # At each close. A wait in fsync() would hold up the VM's own writes, which on NFS go on.
        def flush(self, path, handle):
            if handle in delayed:
                delayed.discard(handle)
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
            if ours == fcntl.F_OFD_SETLK:  # or libfuse would note the lock, and never forget it
                ctypes.c_short.from_address(address).value = fcntl.F_UNLCK
            return 0

    options = {"big_writes": True, "allow_other": True, "kernel_cache": True}
    fusepy.FUSE(Files(), folder, foreground=True, **options)


if __name__ == "__main__":
    _serve(*sys.argv[1:])
