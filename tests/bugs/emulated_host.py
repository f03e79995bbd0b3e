"""Runs a check under another kernel than this machine's: two real agents, inside one emulated machine.

The kernel is the lab's, which is Debian 12's own (6.1), or KERNEL=PATH/vmlinuz. It needs QEMU, and no rights.
Run a script that uses this from the project's root, after `./dev build programs`. Exit codes are as in fleet.py.
Variables whose names begin with SCENE_ are passed in.
With main(check, like_a_server=True) the machine has two NUMA nodes, and an empty disk at /dev/nvme0n1 to swap to.
With real_vms=True it also has QEMU and ferry-qemu, for RealVm.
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
%s INSIDE=1 /usr/bin/python3 -S -u /scripts/%s
poweroff -f
"""
# All that a RealVm runs. It checks each page against a table of versions, and the table against a sum of its own.
_CHECKER = r"""
__attribute__((section(".text"))) const unsigned multiboot[] = {0x1BADB002, 0, -0x1BADB002u};
enum { kPages = 2048, kWords = 1024 };
static unsigned versions[kPages];
static void put(char c) { asm volatile("outb %0, %1" ::"a"(c), "d"((short)0x3f8)); }
static void say(const char* word, unsigned number) {
  while (*word) put(*word++);
  for (int shift = 28; shift >= 0; shift -= 4) put("0123456789abcdef"[number >> shift & 15]);
  put('\n');
}
static unsigned value(unsigned page) { return versions[page] % 4 == 1 ? 0 : page << 20 | versions[page]; }
void run(void) {
  for (unsigned sweep = 0, dice = 1, writes = 0;; ++sweep) {
    unsigned sum = 0;
    for (unsigned page = 0; page < kPages; ++page) {
      volatile unsigned* words = (unsigned*)(4 << 20) + page * kWords;
      if (sweep && (words[0] != value(page) || words[kWords - 1] != value(page))) say("WRONG page ", page);
      dice = dice * 1664525 + 1013904223;
      if (!sweep || dice >> 24 == 0) {
        versions[page] += sweep ? 1 : 2, writes += sweep ? 1 : 2;
        words[0] = words[kWords - 1] = value(page);
      }
      sum += versions[page];
    }
    if (sum != writes) say("WRONG sum ", sum);
    say("sweep ", sweep);
    for (volatile int rest = 0; rest < 50000;) ++rest;
  }
}
asm(".globl _start; _start: mov $0x300000, %esp; call run");
"""


def until(condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.05)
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
        flags |= {"vm-folders": "/vms", "accelerator": "tcg"} if os.path.exists("/vms") else {}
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


class RealVm(Vm):
    """16 MiB under QEMU, which runs _CHECKER."""

    def __init__(self, host, huge_pages=True):
        self.name, self.host, self.generation = f"vm{next(self.numbers)}", host, 1
        self.spec = {
            "vm": self.name,
            "pages": 4096,
            "vcpus": 1,
            "huge_pages": huge_pages,
            "machine": {"kernel": "/vms/checker"},
        }
        until(lambda: host.ask().get("hypervisor", {}).get("cpu_models"))
        host.ask(create=[{"spec": self.spec, "workload": "{}"}])
        (guest,) = until(
            lambda: [
                g
                for g in host.ask()["guests"]
                if g["spec"]["vm"] == self.name and g["state"] == "RUNNING"
            ]
        )
        self.spec = guest["spec"]
        until(self._sweeps)

    def _sweeps(self):
        return max(
            (int(number, 16) for number in re.findall(r"sweep (\w{8})\n", self._console())),
            default=0,
        )

    def _console(self):
        with contextlib.suppress(FileNotFoundError):
            return (self.folder / "console").read_text(errors="replace")
        return ""

    def verify(self):
        first = until(self._sweeps)
        until(lambda: self._sweeps() >= first + 2 or "WRONG" in self._console())
        wrong = sorted(
            {int(page, 16) + 1024 for page in re.findall(r"WRONG page (\w{8})", self._console())}
        )
        return {
            "ok": "WRONG" not in self._console(),
            "steps": self._sweeps(),
            "bad_pages": len(wrong),
            "first_bad_pages": wrong[:16],
        }


def _pack_qemu(tree, system):
    """Returns the programs whose libraries are needed."""
    (tree / "vms").mkdir()
    build = "gcc -m32 -O1 -ffreestanding -nostdlib -static -fno-pic -fno-toplevel-reorder -Wl,-N,-Ttext=0x100000,--build-id=none -x c -"
    subprocess.run(
        [*build.split(), "-o", tree / "vms/checker"],
        input=_CHECKER,
        text=True,
        check=True,
        capture_output=True,
    )
    programs = [
        shutil.which("qemu-system-x86_64"),
        "/usr/lib/x86_64-linux-gnu/qemu/accel-tcg-x86_64.so",
    ]
    for path in [
        *programs,
        "/usr/share/seabios/bios-256k.bin",
        *map(str, Path("/usr/share/qemu").glob("multiboot*")),
    ]:
        (tree / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, tree / path[1:])
    ours = Path(system.program("ferry-qemu"))
    return programs + [
        shutil.copy(path, tree / "ferry") for path in (ours, ours.with_name("libferry-qemu.so"))
    ]


def _pack(scratch, script, real_vms=False):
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
    for name in "proc sys dev run huge ferry scripts".split():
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
    programs += _pack_qemu(tree, system) if real_vms else []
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
        if name.startswith("SCENE_")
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


def main(check, like_a_server=False, real_vms=False):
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
            _pack(Path(scratch), sys.argv[0], real_vms),
        ]
        command += [
            "-initrd",
            f"{scratch}/initrd",
            "-append",
            "console=ttyS0 loglevel=1 panic=-1 mitigations=off",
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
