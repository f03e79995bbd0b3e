"""One disk on slow storage, by FUSE. As with a real device, a direct read's buffer is pinned when
the read begins, and is filled much later without the page tables knowing.

    python3 -m tests.lab.linux.slow_storage FOLDER MIB    serves FOLDER/disk
"""

import os
import stat
import subprocess
import sys
import threading
import time
from pathlib import Path

from tests.lab import system

WRITE_BYTES_PER_S = 50e6
_READ_S = 1


def mount(folder, mib):
    """Returns the disk's path. Only a libvirtd that starts later can see it."""
    folder.mkdir(parents=True)
    subprocess.Popen([sys.executable, "-m", __name__, folder, str(mib)], cwd=system.REPOSITORY)
    system.wait_until((folder / "disk").exists, "the slow storage", 60)
    return folder / "disk"


def spoil_reads(disk):
    """From now on each read takes a second, and gives new random bytes."""
    os.utime(disk)


def _serve(folder, size):
    import fusepy

    data, writing, spoilt = bytearray(size), threading.Lock(), threading.Event()

    class Disk(fusepy.Operations):
        def getattr(self, path, handle=None):
            kind = stat.S_IFDIR if path == "/" else stat.S_IFREG
            return {"st_mode": kind | 0o777, "st_size": size, "st_nlink": 1}

        def utimens(self, path, times=None):
            spoilt.set()

        def read(self, path, count, offset, handle):
            if not spoilt.is_set():
                return bytes(data[offset : offset + count])
            time.sleep(_READ_S)
            return os.urandom(count)

        def write(self, path, written, offset, handle):
            with writing:
                time.sleep(len(written) / WRITE_BYTES_PER_S)
            data[offset : offset + len(written)] = written
            return len(written)

    fusepy.FUSE(Disk(), str(folder), foreground=True, big_writes=True, allow_other=True)


if __name__ == "__main__":
    _serve(Path(sys.argv[1]), int(sys.argv[2]) << 20)
