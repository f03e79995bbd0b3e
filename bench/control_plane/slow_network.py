"""Controllers and their store in a network namespace where every round trip takes a while.

The hollow hosts are in a second namespace, and their packets are not delayed.
"""

import contextlib
import ctypes
import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

from bench.control_plane import run
from tests.integration.rigs import store_cluster
from tests.integration.rigs.programs import BIN

ADDRESSES = ["10.9.0.1", "10.9.0.2", "10.9.0.3"]
CLONE_NEWNET = 0x40000000


def enter_namespace() -> None:
    """Starts this program again, in a network namespace of its own."""
    if "FERRY_BENCH_INSIDE" not in os.environ:
        os.environ["FERRY_BENCH_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n" if os.geteuid() == 0 else "-rn", *sys.orig_argv])


def ip(*lines: str, inside: Sequence[str] = ()) -> None:
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


@contextlib.contextmanager
def network(round_trip_ms: int) -> Iterator[str]:
    """Yields the path of the hosts' namespace."""
    children = [subprocess.Popen(["unshare", "-n", "sleep", "3600"])]
    try:
        far = f"/proc/{children[0].pid}/ns/net"
        while os.readlink(far) == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        ip(
            "link set lo up",
            *(f"addr add {one}/32 dev lo" for one in ADDRESSES),
            f"link add near up type veth peer name far netns {children[0].pid}",
            "addr add 10.9.1.1/24 dev near",
        )
        ip(
            "link set far up",
            "addr add 10.9.1.2/24 dev far",
            "route add default via 10.9.1.1",
            inside=["nsenter", f"--net={far}"],
        )
        ip(
            "link add slow mtu 60000 type veth peer name slow-b mtu 60000",
            "link set slow arp off up",
            "link set slow-b up",
            # etcd wants a caller's address in its certificate, and every member's has this one.
            "route add 10.9.0.0/24 dev slow src 127.0.0.1 table 100",
            "route add 127.0.0.1 dev slow table 100",
            "rule add pref 11 iif lo from 10.9.0.0/24 to 127.0.0.1 lookup 100",
            "rule add pref 10 iif lo to 10.9.0.0/24 lookup 100",
            "rule add pref 20 lookup local",
            "rule del pref 0",
        )
        for setting in ("accept_local", "route_localnet"):  # of this namespace's own device
            Path("/proc/sys/net/ipv4/conf/slow", setting).write_text("1")
        delay = [f"{BIN}/ferry-delay-line", str(round_trip_ms * 500), "0", "1", "8192", "slow-b"]
        children.append(subprocess.Popen(delay, stdout=subprocess.PIPE, start_new_session=True))
        assert children[-1].stdout and children[-1].stdout.readline() == b"ready\n"
        yield far
    finally:
        for child in children:
            child.kill()
            child.wait()


class SlowPlane(run.LargePlane):
    def __init__(self, folder: Path, places: dict, flags: list, far: str, controller: Path):
        self.far, self.controller = far, controller
        with mock.patch.object(store_cluster, "loopback_addresses", lambda _: ADDRESSES):
            super().__init__(folder, places, flags=flags)

    def spawn(self, name: str, program: Any, *arguments: Any, **options: Any) -> None:
        if program == "ferry-hollow-hosts":
            libc = ctypes.CDLL(None)
            options["preexec_fn"] = lambda: libc.setns(os.open(self.far, os.O_RDONLY), CLONE_NEWNET)
        if program == "ferry-controller":
            program = self.controller
        super().spawn(name, program, *arguments, **options)
