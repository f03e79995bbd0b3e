"""QEMU 10 for a few tests on Debian 12. It is unpacked from the backports, and never installed."""

import fcntl
import re
import tempfile
from pathlib import Path

from tests.lab import system
from tests.lab.errors import LabError

_FOLDER = system.REPOSITORY / "build/linux/qemu-10"
_SUITE = "bookworm-backports"


def is_installed():
    said = system.run("qemu-system-x86_64", "--version")
    return int(re.search(r"version (\d+)", said)[1]) >= 10


def fetch():
    """The first call downloads, from the mirror that this machine uses."""
    _FOLDER.parent.mkdir(parents=True, exist_ok=True)
    with open(_FOLDER.with_suffix(".lock"), "w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        if not _FOLDER.exists() and not is_installed():
            _download()


def _download():
    query = ["indextargets", "--no-release-info", "--format", "$(REPO_URI)", "Release: bookworm"]
    if not (mirrors := system.run("apt-get", *query).split()):
        raise LabError("apt knows of no mirror of Debian 12")
    with tempfile.TemporaryDirectory(dir=_FOLDER.parent) as name:
        scratch = Path(name)
        for folder in ("lists/partial", "archives/partial", "parts"):
            (scratch / folder).mkdir(parents=True)
        sources = "".join(f"deb {mirrors[0]} {suite} main\n" for suite in ("bookworm", _SUITE))
        (scratch / "sources.list").write_text(sources)
        settings = {
            "Dir::Etc::SourceList": scratch / "sources.list",
            "Dir::Etc::SourceParts": scratch / "parts",
            "Dir::State::Lists": scratch / "lists",
            "Dir::Cache": scratch,
            "Dir::Cache::Archives": scratch / "archives",
            "Debug::NoLocking": "true",
        }
        apt = ["apt-get", "-qq", *(f"-o{key}={value}" for key, value in settings.items())]
        system.run(*apt, "update")
        download = ["install", "--download-only", "--no-install-recommends", "-t", _SUITE]
        system.run(*apt, *download, "qemu-system-x86")
        for package in scratch.glob("archives/*.deb"):
            system.run("dpkg-deb", "--extract", package, scratch / "root")
        (scratch / "root/usr").rename(_FOLDER)


def mount():
    """In a sandbox, puts it in the place of the system's."""
    if not is_installed():
        system.run("mount", "-t", "overlay", "-o", f"lowerdir={_FOLDER}:/usr", "overlay", "/usr")
        modules = "lib/x86_64-linux-gnu/qemu"  # it must not find the older one's
        system.run("mount", "--bind", _FOLDER / modules, f"/usr/{modules}")
