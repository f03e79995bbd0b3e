"""What a host lets a real VM have, and what it says when it can't run one."""

import json
import os
import pwd
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from tests.lab import sandbox, system
from tests.lab.linux import image
from tests.integration.rigs.agents import Move, until
from tests.integration.rigs.meddling import Monitor, qemu_with
from tests.integration.rigs.programs import ferry
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, with_linux

# Prints "OK" on the serial port, and halts.
BOOT_SECTOR = bytes.fromhex("baf803 b04fee b04bee f4 ebfd").ljust(510, b"\0") + b"\x55\xaa"


def bootable(path):
    path.write_bytes(BOOT_SECTOR.ljust(1 << 20, b"\0"))
    return {"disks": [{"path": str(path)}]}


def status_of(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {key: value.strip() for key, _, value in (line.partition(":") for line in lines)}


@with_linux
def test_a_vm_boots_from_a_raw_or_a_qcow2_disk_and_moves():
    bed = LinuxAgents()
    raw = bootable(STORAGE / "raw")
    system.run("qemu-img", "convert", "-O", "qcow2", STORAGE / "raw", STORAGE / "qcow2")
    for machine in (raw, {"disks": [{"path": str(STORAGE / "qcow2"), "format": "QCOW2"}]}):
        vm = bed.create(machine, mib=32)
        until(lambda: "OK" in vm.console(), "the boot sector to run")
        bed.move(vm).completes()


@with_linux
def test_no_file_outside_the_hosts_folders_can_be_reached():
    bed = LinuxAgents()
    secret = sandbox.ROOT / "secret"
    assert "not under a folder" in bed.create(bootable(secret))
    (STORAGE / "link").symlink_to("../secret")
    assert "leads out of" in bed.create({"kernel": str(STORAGE / "link")})
    system.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", secret, STORAGE / "overlay")
    overlay = {"path": str(STORAGE / "overlay"), "format": "QCOW2"}
    assert "backing file" in bed.create({"disks": [overlay]})
    os.mkfifo(STORAGE / "pipe")
    assert "not a file" in bed.create({"kernel": str(STORAGE / "pipe")})


@with_linux
def test_a_host_that_cannot_run_the_vm_refuses_it_before_it_stops():
    bed = LinuxAgents(
        hosts_per_rack=4, flags={"r0h1": {"vm-bridges": "absent"}, "r0h2": {"vm-folders": None}}
    )
    vm = bed.create(bootable(STORAGE / "disk") | {"nics": [{"bridge": "tenants"}]}, mib=32)
    bed.move(vm, to=bed.b).aborts("bridge 'tenants'")
    bed.move(vm, to=bed.c).aborts("not set up for real VMs")
    (STORAGE / "disk").unlink()
    bed.move(vm, to=bed.hosts["r0h3"]).aborts("No such file")
    bed.make_disk()  # as if the destination had a local file of that name
    bed.move(vm, to=bed.hosts["r0h3"]).aborts("not on storage that both share")
    assert [run.stop for run in vm.record(bed.a).runs] == [None]
    assert "CPU model" in bed.create(bootable(STORAGE / "disk") | {"cpu": "KnightsMill"})


@with_linux
def test_a_replaced_read_only_disk_is_refused_though_another_vm_uses_it():
    bed = LinuxAgents()
    machine = {"disks": [{"path": str(bed.make_disk()), "read_only": True}]}
    vm = bed.create(machine, mib=32)
    bed.move(vm).completes()
    bed.make_disk("newer").rename(STORAGE / "disk")
    assert bed.create(machine, mib=32).state(bed.a) == "RUNNING"
    bed.move(vm, to=bed.a).aborts("it has been replaced")


@with_linux
def test_the_destinations_bridge_is_checked_at_the_handover():
    bed = LinuxAgents()
    vm = bed.boot_linux()
    vm.serve(mib=1)

    def move_after(*changes):
        move = Move(bed, vm, bed.b).begin(wait=True)
        move.wait("prepared")
        with bed.b.on_its_network():
            system.batch("ip", changes)
        move.repeat_order()
        return move

    move_after("link set tenants down").aborts("is down")
    with bed.b.on_its_network():
        system.batch("ip", ["link set tenants up"])
    anew = [
        "link del tenants",
        "link add tenants up type bridge",
        "link set uplink master tenants up",
    ]
    move_after(*anew).completes()


@pytest.mark.parametrize("device", ["/dev/userfaultfd", "/dev/net/tun"])
@with_linux
def test_a_missing_right_is_named_in_one_line_and_may_be_granted_later(device):
    system.run("mount", "--bind", "-o", "nodev", device, device)
    bed = LinuxAgents()
    machine = bootable(STORAGE / "disk")
    reason = bed.create(machine)
    assert reason == bed.hypervisor(bed.a)["unavailable"]
    assert f"{device}" in reason and "let the agent's user read and write" in reason
    config = sandbox.ROOT / "agent.toml"
    config.write_text(f'vm-folders = ["{STORAGE}"]\nvm-bridges = ["lo"]\naccelerator = "tcg"')
    doctor = lambda: ferry("doctor", "--agent-config", config, code=None).stdout
    assert re.search(f"FAILED +real VMs +{re.escape(reason)}, as with 'setfacl", doctor())
    system.run("umount", device)
    assert re.search("real VMs +QEMU .* under TCG", doctor())
    until(lambda: not bed.hypervisor(bed.a).get("unavailable"), "the agent to look again")
    assert bed.create(machine, mib=32).state(bed.a) == "RUNNING"


@with_linux
def test_qemu_is_confined_and_ends_with_its_guest():
    side = "socket,id=side,path=side,abstract=on,server=on,wait=off"
    flags = qemu_with(sandbox.ROOT / "qemu", "-chardev", side, "-mon", "side,mode=control")
    bed = LinuxAgents(flags={"r0h0": flags})
    vm = bed.create(bootable(STORAGE / "disk"), mib=32)
    qemu = vm.qemu()
    status = status_of(qemu)
    assert (status["Seccomp"], status["NoNewPrivs"], int(status["CapPrm"], 16)) == ("2", "1", 0)
    held = [os.readlink(link) for link in Path(f"/proc/{qemu}/fd").iterdir()]
    assert not [name for name in held if "ferry-control" in name or "/dev/userfaultfd" in name]
    if system._libc.syscall(444, 0, 0, 1) > 0:  # the kernel has Landlock
        with bed.a.on_its_network(), pytest.raises(AssertionError, match="Permission denied"):
            key = {"driver": "file", "filename": f"{bed.a.flags['tls-dir']}/key.pem"}
            Monitor("\0side")("blockdev-add", **key, **{"node-name": "key", "read-only": True})

    os.kill(vm.pid(bed.a), signal.SIGKILL)
    until(lambda: not os.path.exists(f"/proc/{qemu}"), "QEMU to end")
    vm = bed.create(bootable(STORAGE / "disk"), mib=32)
    os.kill(vm.qemu(), signal.SIGKILL)
    until(lambda: vm.state(bed.a) is None, "the agent to notice")
    said = [each["reason"] for each in bed.a.ask()["outcomes"] if each["vm"] == vm.name]
    assert said == ["QEMU was killed by signal 9"]


@with_linux
def test_a_qemu_that_hangs_is_reported_and_its_move_is_given_up():
    bed = LinuxAgents()
    vm = bed.create(bootable(STORAGE / "disk"), mib=32)
    trouble = lambda: vm.report().get("condition", {}).get("trouble", "NONE")
    os.kill(vm.qemu(), signal.SIGSTOP)
    until(lambda: trouble() == "UNRESPONSIVE", "the hang to be reported")
    assert bed.move(vm).outcome(bed.a)["result"] == "ABORTED"
    os.kill(vm.qemu(), signal.SIGCONT)
    until(lambda: trouble() == "NONE", "the VM to run again")
    bed.move(vm, to=bed.c).completes()


@pytest.mark.parallel
def test_qemu_runs_as_another_user_who_cannot_open_its_files(tmp_path):
    """Outside the lab, whose user namespace has only one user."""
    if reason := image.missing_rights() or (os.geteuid() != 0 and "only root can change user"):
        pytest.skip(reason)
    machine = bootable(tmp_path / "disk")
    (tmp_path / "disk").chmod(0o600)
    machine["disks"][0]["pci_slot"] = 2
    machine |= {"type": "q35", "cpu": "qemu64", "accelerator": "TCG"}
    listener = socket.create_server(str(tmp_path / "socket"), family=socket.AF_UNIX)
    files = [os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR, 0o600) for _ in range(3)]
    for file in files:
        os.truncate(file, 32 << 20)
    spare = [os.dup2(fd, 500 + i) for i, fd in enumerate([listener.fileno(), *files])]
    command = [system.program("ferry-qemu"), "run", "--vm-user=nobody", f"--vm-folders={tmp_path}"]
    command += "--vm=vm --generation=1 --host=host --pages=8192 --vcpus=1 --workload={}".split()
    command += [f"--machine={json.dumps(machine)}", f"--console={tmp_path / 'console'}"]
    renumber = lambda: [os.dup2(fd, 3 + i) for i, fd in enumerate(spare)]
    with subprocess.Popen(command, close_fds=False, preexec_fn=renumber) as guest:
        try:
            console = tmp_path / "console"
            until(lambda: guest.poll() or console.exists() and console.read_text(), "the boot")
            assert console.read_text() == "OK"
            qemu = Path(f"/proc/{guest.pid}/task/{guest.pid}/children").read_text().strip()
            assert set(status_of(qemu)["Uid"].split()) == {str(pwd.getpwnam("nobody").pw_uid)}
        finally:
            guest.kill()
            for fd in spare + files:
                os.close(fd)
