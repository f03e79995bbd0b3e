"""The three machines of machines.sh, and the package that they are to get."""

import json
import os
import subprocess
import uuid
from pathlib import Path

from tests.lab import system
from tests.lab.errors import LabError
from tests.lab.linux import image

SUITES = {"12": "bookworm", "13": "trixie"}
HOSTS = {"h1": "10.0.0.11", "h2": "10.0.0.12"}
STORAGE = "/srv/vms"
_EMULATORS_SUITE = "forky"  # for QEMU 11: see journal/stock-hosts.md
_HERE = Path(__file__).parent


def _run(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, **options)


def _debian(suite, *words, **options):
    folder = system.REPOSITORY / "build/stock" / suite
    _run(_HERE / "debian.sh", folder, suite, *words, **options)
    return folder


class Rig:
    def __init__(self, release):
        self.suite = SUITES[release]
        self.folder = system.REPOSITORY / "build/stock" / self.suite
        self.network = f"ferry-stock-{self.suite}"
        # Of a move that only QEMU's dirty log could make hybrid, which under KVM needs QEMU 7.2.
        self.mode_by_log = "hybrid" if self.suite == "bookworm" else "postcopy"
        self.fleet = self.folder / "fleet"
        is_ours = f"VERSION_CODENAME={self.suite}\n" in Path("/etc/os-release").read_text()
        self._builder = None if is_ours else self.folder / "builder"
        self.built = (self._builder / "ferry" if self._builder else system.REPOSITORY) / "build"

    def package(self):
        return max(self.built.glob("ferry_*.deb"), key=os.path.getmtime)

    def build(self):
        """The machines can't download, so their disk gets the libraries that the package needs."""
        if self._builder:
            _debian(self.suite, "dev", "deb")
        else:
            _run(system.REPOSITORY / "dev", "deb")
        root = _debian(self.suite, "host") / "host"
        needs = system.run("dpkg-deb", "--field", self.package(), "Depends")
        _run("chroot", root, "apt-get", "satisfy", "-qq", needs, stdout=subprocess.DEVNULL)

    def up(self):
        self.down()
        self.machines("disk")
        self.machines("up", _debian(_EMULATORS_SUITE, "emulator") / "emulator", "c1", *HOSTS)
        self.put("c1", image.build(), "vmlinuz", "initrd", into=STORAGE)
        exports = f"{STORAGE} 10.9.0.0/24(rw,no_root_squash,no_subtree_check)"
        self.shell("c1", f"echo '{exports}' >/etc/exports; systemctl restart nfs-server")
        for name in HOSTS:
            self.shell(name, f"mkdir -p {STORAGE}; mount -t nfs c1:{STORAGE} {STORAGE}")
            # libvirt 9.0 lets a VM use the first processor, though machines.sh has isolated it.
            others = "AllowedCPUs=1-$(($(nproc --all) - 1))"
            self.shell(name, f"systemctl set-property machine.slice {others}")

    def down(self):
        if self.folder.exists():
            self.machines("down")

    def machines(self, *words, **options):
        return _run(_HERE / "machines.sh", self.folder, *words, **options)

    def shell(self, name, script, check=True):
        """Runs the commands there as root, until one fails. Returns what they printed."""
        command = [_HERE / "machines.sh", self.folder, "ssh", name, "bash -e 2>&1"]
        text = f"export DEBIAN_FRONTEND=noninteractive\n{{\n{script}\n}} </dev/null"
        done = subprocess.run(command, input=text, stdout=subprocess.PIPE, text=True)
        if check and done.returncode != 0:
            raise LabError(f"on {name}:\n{script}\nfailed with:\n{done.stdout}")
        return done.stdout

    def put(self, name, folder, *files, into="."):
        """Copies those files of the folder into root's home there."""
        with subprocess.Popen(["tar", "-chC", folder, *files], stdout=subprocess.PIPE) as tar:
            self.machines("ssh", name, f"mkdir -p {into} && tar -xmC {into}", stdin=tar.stdout)

    def ferry(self, *words, check=True):
        """Runs the command on this machine, as the fleet's administrator."""
        command = ["ip", "netns", "exec", self.network, system.program("ferry"), *map(str, words)]
        settings = os.environ | {"FERRY_CONFIG": str(self.fleet / "admin.toml")}

        def answer():  # an emulated controller can be too slow for its store
            done = subprocess.run(command, env=settings, capture_output=True, text=True)
            return None if "no controller could answer" in done.stderr else done

        done = system.wait_until(answer, "the controller", timeout_s=120, every_s=1)
        if check and done.returncode != 0:
            raise LabError(f"ferry {' '.join(map(str, words))}: {done.stdout}{done.stderr}")
        return done.stdout if check else done.stdout + done.stderr

    def start_job(self, *words):
        return self.ferry(*words, "--detach", "--key", uuid.uuid4().hex).strip()

    def ask(self, *words):
        return json.loads(self.ferry("-o", "json", *words))
