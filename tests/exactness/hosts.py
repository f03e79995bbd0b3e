"""The QEMUs whose log is checked. Each function runs in a sandbox, and boots the lab's Linux once.

It takes (rounds, what to leave out) for each check, and gives each check's Verdict. With
`is_started` the VM's RAM is a shared file, as for a VM that Ferry started or moved.
"""

import contextlib
import os
import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from tests.lab import sandbox, system
from tests.lab.errors import LabError
from tests.lab.linux import image, newer_qemu

_QEMU = "qemu-system-x86_64"
_KERNEL_ARGUMENTS = "console=ttyS0 loglevel=5 no_timer_check maxcpus=1 address=10.0.2.15/24"
_HOST_MODULES = "irqbypass kvm rng-core ccp kvm-amd tun tap vhost_iotlb vhost vhost_net".split()


@dataclass
class Verdict:
    line: str
    wrong_copies: int


def _verdicts(checks, said, console):
    found = re.finditer(r"(\d+) of \d+ copies differ.*byte", said)
    verdicts = [Verdict(each[0], int(each[1])) for each in found]
    if len(verdicts) != len(checks) or image.kernel_bugs(console):
        raise LabError(f"the check broke off, or the VM went wrong:\n{said}\n{console[-2000:]}")
    if console.count("ferry-lab: disk ") == 0:
        raise LabError("the VM did not use its disk")
    return verdicts


@contextlib.contextmanager
def _running(*command):
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


def _memory(size, file=None):
    backend = f"memory-backend-file,id=pc.ram,size={size},mem-path={file},share=on"
    return f"-m {size}" + (f" -object {backend} -M memory-backend=pc.ram" if file else "")


def _emulated(checks, is_started, size, *flags):
    linux, folder = image.build(), sandbox.ROOT
    (disk := folder / "disk").write_bytes(os.urandom(32 << 20))
    (console := folder / "console").touch()
    system.run("ip", "link", "set", "lo", "up")
    memory = _memory(size, folder / "image" if is_started else None)
    with _running(
        *f"{_QEMU} -M q35 -accel tcg -smp 2 {memory} -nodefaults -display none".split(),
        *("-serial", f"file:{console}", "-qmp", f"unix:{folder}/qmp,server=on,wait=off"),
        *("-drive", f"file={disk},format=raw,if=virtio"),
        *("-netdev", "user,id=n,restrict=on,hostfwd=tcp:127.0.0.1:6379-:6379"),
        *("-device", "virtio-net-pci,netdev=n,romfile="),
        *("-kernel", linux / "vmlinuz", "-initrd", linux / "initrd"),
        *("-append", f"{_KERNEL_ARGUMENTS} loads=disk,churn"),
    ):
        has_said = lambda words: words in console.read_text(errors="replace")
        system.wait_until(lambda: has_said(image.READY) and has_said(": disk "), "Linux", 180)
        said = ""
        for rounds, left_out in checks:
            command = [system.lab_program("ferry-check-log"), folder / "qmp", *flags]
            command += [f"--rounds={rounds}", f"--leave-out={left_out}"]
            done = subprocess.run(command, capture_output=True, text=True)
            said += done.stdout + done.stderr
    return _verdicts(checks, said, console.read_text(errors="replace"))


def qemu_10(checks, is_started=False):
    newer_qemu.mount()
    return _emulated(checks, is_started, "256M")


def ballast(checks, is_started=False):
    """QEMU 7.2's emulator loses writes only if its RAM is a multiple of 256 KiB."""
    return _emulated(checks, is_started, f"{256 * 1024 + 8}K", "--force-ballast")


def _copy_with_libraries(program, tree):
    shutil.copy(program, tree / "bin")
    for library in re.findall(r"/\S+\.so\S*", system.run("ldd", program)):
        (copy := tree / library[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, copy)


def kvm(checks, is_started=False):
    """This machine's QEMU under KVM and vhost-net, on a host that QEMU 10 emulates."""
    linux, tree = image.build(), sandbox.ROOT / "tree"
    debian = max(linux.parent.glob("debian-*"), key=os.path.getmtime)
    for name in "bin", "dev", "proc", "sys", "tmp", "modules":
        (tree / name).mkdir(parents=True)
    shutil.copytree(linux, tree / "boot")
    for name in "seabios/bios-256k.bin", "qemu/kvmvapic.bin", "qemu/linuxboot_dma.bin":
        shutil.copy(f"/usr/share/{name}", tree / "boot")
    shutil.copy(next(debian.glob("**/bin/busybox")), tree / "bin")
    for program in shutil.which(_QEMU), system.lab_program("ferry-check-log"):
        _copy_with_libraries(program, tree)
    for number, name in enumerate(_HOST_MODULES):
        for module in debian.glob(f"**/{name}.ko*"):
            shutil.copy(module, tree / f"modules/{number:02}-{module.name}")
    (tree / "checks").write_text("".join(f"{rounds} {left_out}\n" for rounds, left_out in checks))
    (tree / "arguments").write_text(f"{_KERNEL_ARGUMENTS} loads=disk")
    (tree / "memory").write_text(_memory("192M", "/tmp/image" if is_started else None))
    shutil.copy(Path(__file__).with_name("kvm_host.sh"), tree / "init")
    initrd = sandbox.ROOT / "initrd"
    pack = f"find . | bin/busybox cpio -o -H newc >{initrd}"
    subprocess.run(pack, shell=True, cwd=tree, check=True, stderr=subprocess.DEVNULL)

    newer_qemu.mount()
    command = f"{_QEMU} -M q35 -accel tcg -cpu EPYC,+svm,+npt -smp 2 -m 1400 -nodefaults".split()
    command += "-display none -serial stdio -no-reboot".split()
    command += ["-kernel", linux / "vmlinuz", "-initrd", initrd]
    command += ["-append", "console=ttyS0 loglevel=1 panic=-1 no_timer_check mitigations=off"]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, errors="replace")
    said, _, console = done.stdout.partition("The VM's console:")
    return _verdicts(checks, said, console)


BY_NAME = {"qemu-10": qemu_10, "ballast": ballast, "kvm": kvm}
