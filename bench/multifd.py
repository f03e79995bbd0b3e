"""QEMU 10's parallel pre-copy of a scenario's first guest, on the lab's own links.

This is QEMU's best case. The guest is paused, so nothing is tracked or sent twice, and the
destination's memory is allocated beforehand.
"""

import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench import bare
from tests.lab import sandbox, system
from tests.lab.errors import LabError
from tests.lab.linux import newer_qemu
from tests.lab.plan.scenario import Scenario

_PORT = 4444
_CIPHER = "NORMAL:-CIPHER-ALL:+AES-128-GCM"  # as in Ferry


def qemu(channels: int, tls: bool) -> Callable[[Any], dict[str, Any]]:
    def run(trial: Any) -> dict[str, Any]:
        newer_qemu.fetch()
        return sandbox.run(_move, trial.plan.scenario, channels, tls)

    return run


class _Qemu:
    def __init__(self, host: str, folder: Path, size: int, end: str, *more: str) -> None:
        monitor = folder / f"{host}.qmp"
        command = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-S", *more]
        memory = f"memory-backend-ram,id=ram,size={size},prealloc=on,prealloc-threads=8"
        keys = f"tls-creds-psk,id=tls,dir={folder},endpoint={end},priority={_CIPHER}"
        command += ["-object", memory, "-object", keys, "-accel", "tcg"]
        command += ["-machine", "none,memory-backend=ram"]
        command += ["-qmp", f"unix:{monitor},server=on,wait=off"]
        self._size = size
        with system.inside(host):
            self._process = subprocess.Popen(command)
        self._proc = Path(f"/proc/{self._process.pid}")
        link = socket.socket(socket.AF_UNIX)
        system.wait_until(lambda: link.connect_ex(str(monitor)) == 0, "QEMU's monitor")
        self._link = link.makefile("rw")
        self.ask("qmp_capabilities")
        if (major := self.ask("query-version")["qemu"]["major"]) < 10:
            raise LabError(f"this is QEMU {major}, and not 10")

    def ask(self, command: str, arguments: dict[str, Any] | None = None) -> Any:
        request = {"execute": command, "arguments": arguments or {}}
        print(json.dumps(request), file=self._link, flush=True)
        for reply in map(json.loads, self._link):
            if "error" in reply:
                raise LabError(f"QEMU refused {command}: {reply['error']['desc']}")
            if "return" in reply:
                return reply["return"]
        raise LabError("QEMU has ended")

    def fill(self) -> None:
        """Writes random bytes over all of its guest's memory, so that no page is skipped."""
        lines = (self._proc / "maps").read_text().splitlines()
        spans = ([int(end, 16) for end in line.split()[0].split("-")] for line in lines)
        begin = next(begin for begin, end in spans if end - begin == self._size)
        noise = os.urandom(2**20)
        with open(self._proc / "mem", "r+b", buffering=0) as memory:
            for offset in range(0, self._size, len(noise)):
                os.pwrite(memory.fileno(), noise, begin + offset)

    def cpu_s(self) -> float:
        fields = (self._proc / "stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def end(self) -> None:
        self._process.kill()
        self._process.wait()


def _move(scenario: Scenario, channels: int, tls: bool) -> dict[str, Any]:
    newer_qemu.mount()
    first, second = bare.wire(scenario.fleet)
    size = scenario.guests[0].memory_mib * 2**20
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "keys.psk").write_text(f"qemu:{os.urandom(32).hex()}\n")
        source = _Qemu(first.name, folder, size, "client")
        destination = _Qemu(second.name, folder, size, "server", "-incoming", "defer")
        source.fill()
        settings = {
            "multifd-channels": channels,
            "max-bandwidth": 2**40,
            "tls-creds": "tls" * tls,
        }
        multifd = {"capability": "multifd", "state": True}
        for each in source, destination:
            each.ask("migrate-set-capabilities", {"capabilities": [multifd]})
            each.ask("migrate-set-parameters", settings)
        uri = {"uri": f"tcp:{second.address}:{_PORT}"}
        destination.ask("migrate-incoming", uri)
        before_s = source.cpu_s() + destination.cpu_s()
        source.ask("migrate", uri)
        deadline = time.monotonic() + scenario.timeout_s
        while (state := source.ask("query-migrate"))["status"] != "completed":
            if state["status"] == "failed" or time.monotonic() > deadline:
                return {"violations": state.get("error-desc", "it did not finish in time")}
            time.sleep(0.05)
        cpu_s = source.cpu_s() + destination.cpu_s() - before_s
        source.end()
        destination.end()
    if state["ram"]["transferred"] < size:
        return {"violations": "it sent less than its guest's memory"}
    job_s = state["total-time"] / 1000
    return {
        "job_s": job_s,
        "data_gbit": size * 8e-9 / job_s,
        "moving_cpu_s_per_gib": cpu_s * 2**30 / size,
    }
