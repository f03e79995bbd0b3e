"""Shared storage by FUSE, whose calls fail or hang for chosen hosts, as when a host loses its path to the storage."""

import contextlib
import errno
import json
import os
import subprocess
import sys
import time
from pathlib import Path


def _network_of(pid):
    return os.readlink(f"/proc/{pid}/ns/net")


class Storage:
    """Hosts see `folder`, and `behind` has the same files with no faults. Make it before any libvirtd."""

    def __init__(self, folder):
        from fleet import until

        self.folder, self.behind = folder, folder.with_name(folder.name + "-behind")
        for each in (self.folder, self.behind):
            each.mkdir(parents=True)
        self.heal()
        subprocess.Popen([sys.executable, __file__, self.folder, self.behind])
        until((folder / "rule").exists, "the storage", 60)

    def spoil(self, how, hosts, calls, program=""):
        """`how` is "fail", for EIO, or "hang". It hits only programs with `program` in their names."""
        networks = [_network_of(host.process.pid) for host in hosts]
        rule = {"how": how, "networks": networks, "calls": calls.split(), "program": program}
        (self.behind / "next").write_text(json.dumps(rule))
        (self.behind / "next").rename(self.behind / "rule")

    def heal(self):
        self.spoil("", [], "")


def _serve(folder, behind):
    import fusepy

    def fault_of(call, path):
        rule = json.loads(Path(behind, "rule").read_text())
        if call not in rule["calls"] or path == "/":
            return None
        with contextlib.suppress(OSError):
            network = _network_of(caller := fusepy.fuse_get_context()[2])
            program = Path(os.readlink(f"/proc/{caller}/exe")).name
            if network in rule["networks"] and rule["program"] in program:
                return rule["how"]
        return None

    class Files(fusepy.Operations):
        def __call__(self, call, path, *arguments):
            how = fault_of(call, path)
            if how == "fail":
                raise fusepy.FuseOSError(errno.EIO)
            while how == "hang":
                time.sleep(0.05)
                how = fault_of(call, path)
            return super().__call__(call, behind + path, *arguments)

        def getattr(self, path, handle=None):
            facts = os.stat(path)
            return {key: getattr(facts, key) for key in ("st_mode", "st_size", "st_nlink")}

        def read(self, path, count, offset, handle):
            with open(path, "rb") as file:
                return os.pread(file.fileno(), count, offset)

        def write(self, path, data, offset, handle):
            with open(path, "r+b") as file:
                return os.pwrite(file.fileno(), data, offset)

        def truncate(self, path, length, handle=None):
            os.truncate(path, length)

    fusepy.FUSE(Files(), folder, foreground=True, big_writes=True, allow_other=True, attr_timeout=0)


if __name__ == "__main__":
    _serve(*sys.argv[1:])
