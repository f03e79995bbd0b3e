"""Runs a check under another kernel than this machine's: two real agents, inside one emulated machine.

The kernel is the lab's, which is Debian 12's own (6.1), or KERNEL=PATH/vmlinuz. It needs QEMU, and no rights.
Run a script that uses this from the project's root, after `./dev build programs`. Exit codes are as in fleet.py.
MODE, and variables whose names begin with SCENE_, are passed in.
With main(check, like_a_server=True) the machine has two NUMA nodes, and an empty disk at /dev/nvme0n1 to swap to.
`programs` are more programs for its folder /ferry. It has no libvirt, so its guests are all models.
"""

import base64
import contextlib
import itertools
import json
import os
import re
import shlex
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

_INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mount -t tmpfs run /run
mount -t tmpfs -o huge=always,size=0 huge /huge; ip link set lo up
echo 1 >/sys/devices/system/cpu/cpu1/online # not before the devices are mapped: see tests/lab/linux/init.sh
[ "$(nproc)" = 2 ] || poweroff -f
%s INSIDE=1 /usr/bin/python3 -S -u /scripts/%s
poweroff -f
"""


def until(condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.2)
    return value


class Host:
    def __init__(self, name, port, memory_mib=1024):
        self.name, self.address, self.folder = name, f"127.0.0.1:{port}", Path("/run", name)
        self.memory_mib = memory_mib
        Path("/huge", name).mkdir()
        self.start()

    def start(self):
        flags = {
            "tls-dir": f"/keys/hosts/{self.name}",
            "listen": self.address,
            "memory-mib": self.memory_mib,
            "huge-dir": f"/huge/{self.name}",
        }
        flags |= {
            "run-dir": self.folder,
            "data-dir": f"{self.folder}-data",
        }
        command = ["/ferry/ferry-agent", *(f"--{name}={value}" for name, value in flags.items())]
        self.process = subprocess.Popen(
            command, stdout=(log := open(f"{self.folder}.log", "a")), stderr=log
        )
        until(lambda: self.process.poll() is not None or self.ask())
        assert self.process.poll() is None, f"agent {self.name} did not start"

    def ask(self, **orders):
        try:
            with socket.socket(socket.AF_UNIX) as link:
                link.connect(str(self.folder / "agent.sock"))
                link.sendall(json.dumps(orders).encode() + b"\n")
                return json.loads(link.makefile().readline())
        except (OSError, ValueError):
            return None


class Vm:
    numbers = itertools.count(1)

    def __init__(self, host, mib, huge_pages=True, vcpus=1, **workload):
        self.name, self.host, self.generation = f"vm{next(self.numbers)}", host, 1
        self.spec = {
            "vm": self.name,
            "pages": int(mib * 256),
            "vcpus": vcpus,
            "huge_pages": huge_pages,
        }
        host.ask(create=[{"spec": self.spec, "workload": json.dumps({"seed": 1} | workload)}])
        until(
            lambda: any(
                g["spec"]["vm"] == self.name and g["state"] == "RUNNING"
                for g in host.ask()["guests"]
            )
        )

    @property
    def folder(self):
        return self.host.folder / "guests" / f"{self.name}.{self.generation}"

    @property
    def pid(self):
        return int((self.folder / "pid").read_text())

    def move(self, to, mode, meanwhile=lambda order: None, **more):
        """Returns once both agents have said COMPLETED."""
        name, ends = f"m{next(self.numbers)}", (self.host, to)
        spec = {"id": name, "vm": self.spec, "generation": self.generation, "mode": mode} | more
        spec |= {
            "source": self.host.name,
            "destination": to.name,
            "source_address": self.host.address,
        }
        order = {"spec": spec, "ticket": base64.b64encode(os.urandom(16)).decode()}
        for host in ends:
            host.ask(migrate=[order])
        meanwhile(order)
        for host in ends:
            (outcome,) = until(lambda: [o for o in host.ask()["outcomes"] if o["id"] == name], 300)
            assert outcome["result"] == "COMPLETED", outcome
            host.ask(acknowledged_outcomes=[name])
        self.host, self.generation = to, self.generation + 1

    def verify(self):
        verdict = json.loads(
            subprocess.run(
                ["/ferry/ferry-verify", "--socket", self.folder / "socket"], capture_output=True
            ).stdout
        )
        assert "error" not in verdict, verdict
        return verdict

    def read(self, page):
        with open(f"/proc/{self.pid}/fd/4", "rb") as image:
            return os.pread(image.fileno(), 4096, page * 4096)


def _pack(scratch, script, more_programs):
    """Returns the kernel. The initrd is left in `scratch`."""
    sys.path.insert(0, os.getcwd())
    from tests.lab import system
    from tests.lab.fleet import credentials
    from tests.lab.linux import image

    tree, lab = scratch / "tree", image.build()
    tree.mkdir()
    subprocess.run(
        ["cpio", "--quiet", "-id", "bin/busybox"], stdin=open(lab / "initrd"), cwd=tree, check=True
    )
    for name in "proc sys dev tmp run huge ferry scripts".split():
        (tree / name).mkdir()
    library = Path(os.__file__).parent
    unused = shutil.ignore_patterns(
        "test",
        "config-*",
        "idlelib",
        "tkinter",
        "lib2to3",
        "ensurepip",
        "pydoc_data",
        "sitecustomize.py",
    )
    shutil.copytree(library, tree / library.relative_to("/"), ignore=unused)
    programs = [
        shutil.copy(system.program(f"ferry-{name}"), tree / "ferry")
        for name in ("agent", "guest", "verify")
    ]
    programs += [shutil.copy(path, tree / "ferry") for path in more_programs]
    needs = subprocess.check_output(
        ["ldd", *programs, "/usr/bin/python3", *library.glob("lib-dynload/_ctypes.*")], text=True
    )
    for path in {"/usr/bin/python3", *re.findall(r"(/\S+) \(0x", needs)}:
        (tree / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, tree / path[1:])
    for path in (script, __file__):
        shutil.copy(path, tree / "scripts")
    system.run(system.program("ferry"), "init", tree / "keys")
    credentials.certify_hosts(["a", "b"], tree / "keys")
    scene = " ".join(
        f"{name}={shlex.quote(value)}"
        for name, value in os.environ.items()
        if name.startswith("SCENE_") or name == "MODE"
    )
    (tree / "init").write_text(_INIT % (scene, Path(script).name))
    (tree / "init").chmod(0o755)
    subprocess.run(
        "find . | cpio --quiet -o -H newc -R 0:0 >../initrd", shell=True, cwd=tree, check=True
    )
    return os.environ.get("KERNEL", lab / "vmlinuz")


def _server_parts(scratch):
    with open(f"{scratch}/swap", "wb") as disk:
        disk.truncate(512 << 20)
    parts = [
        "-drive",
        f"file={scratch}/swap,format=raw,if=none,id=swap,cache=unsafe",
        "-device",
        "nvme,drive=swap,serial=swap",
    ]
    for node in (0, 1):
        parts += [
            "-object",
            f"memory-backend-ram,id=ram{node},size=512M",
            "-numa",
            f"node,memdev=ram{node},cpus={node}",
        ]
    return parts


def main(check, like_a_server=False, programs=()):
    """`check` runs inside, and returns a line that describes the fault, or None."""
    if os.environ.get("INSIDE"):
        try:
            fault = check()
            print(f"\nverdict {1 if fault else 0} {fault or ''}")
        except Exception:
            traceback.print_exc()
            os.system("tail -n 8 /run/*.log")
        return
    sys.dont_write_bytecode = True
    with tempfile.TemporaryDirectory() as scratch:
        # An emulated processor that waits for a real one holds up the other too.
        with contextlib.suppress(PermissionError):
            os.nice(-15)
        command = [
            "timeout",
            "--foreground",
            "1200",
            "qemu-system-x86_64",
            "-accel",
            "tcg,thread=multi",
            "-cpu",
            "Westmere",
            "-smp",
            "2,sockets=2",
            "-m",
            "1024",
        ]
        command += _server_parts(scratch) if like_a_server else []
        command += [
            "-nodefaults",
            "-display",
            "none",
            "-serial",
            "stdio",
            "-no-reboot",
            "-kernel",
            _pack(Path(scratch), sys.argv[0], programs),
        ]
        command += [
            "-initrd",
            f"{scratch}/initrd",
            "-append",
            "console=ttyS0 loglevel=1 panic=-1 mitigations=off no_timer_check maxcpus=1",
        ]
        code = 2
        for line in subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, errors="replace"
        ).stdout:
            if verdict := re.match(r"verdict (\d) (.*)", line):
                code = int(verdict[1])
                print(verdict[2], end="\n" * code)
            elif line.strip() and "reboot: Power down" not in line:
                print(line, end="", file=sys.stderr)
    sys.exit(code)
