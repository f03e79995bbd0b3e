"""libvirt knows nothing of Ferry's moves. Still virsh tells the truth, and can do no harm."""

import os
import re
import signal
import threading

import pytest

from tests.lab import system
from tests.lab.linux import image
from tests.lab.linux.domain import disk_xml
from tests.integration.rigs.agents import both_modes, until
from tests.integration.rigs.libvirt_relay import relay
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, block_in_the_load, bootable
from tests.integration.rigs.real_vms import meddling, with_linux

LOOKUP_BY_NAME, RESUME, MONITOR_COMMAND = 23, 28, 1  # as libvirt's protocols number their calls
SCSI = "<controller type='scsi' model='virtio-scsi'/>"
UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>"""


def in_background(function, *arguments, **keys):
    thread = threading.Thread(target=function, args=arguments, kwargs=keys, daemon=True)
    thread.start()
    return thread


def waits_for_qemu(vm, host):
    """On a source that happens within the job of a migration, which is Ferry's lock."""
    until(lambda: "background job" in vm.virsh("domcontrol", on=host), "libvirt to wait for QEMU")


@with_linux
def test_nothing_about_the_machine_changes_in_a_move():
    bed = LinuxAgents()
    identity = "<sysinfo type='smbios'><system><entry name='serial'>S-42</entry></system></sysinfo>"
    vm = bed.create_tiny(
        mib=128,
        boot=f"{UEFI}<smbios mode='sysinfo'/>",
        more=identity,
        devices=SCSI + disk_xml(bed.make_disk(), inside="<boot order='1'/><serial>D-7</serial>"),
    )
    until(lambda: "Shell" in vm.console(), "the firmware to write its variables, and give up")
    assert vm.virsh("attach-disk", bed.make_disk("hot"), "sda", "--cache=none", "--live") == ""
    bed.virsh_shows(vm)
    assert vm.virsh("desc", "--config", "only in the definition") is not None
    variables = lambda host: host.libvirt.folder / f"var/lib/libvirt/qemu/nvram/{vm.name}_VARS.fd"

    def machine():
        xml = [vm.virsh("dumpxml", "--migratable", *more) for more in ((), ["--inactive"])]
        # A destination is asked for the CPU that the VM really got, which only the local XML shows.
        cpu = re.compile("<cpu .*</cpu>", re.DOTALL)
        xml[0] = cpu.sub(cpu.search(vm.virsh("dumpxml"))[0], xml[0])
        return xml, variables(vm.host).read_bytes()

    before = machine()
    assert "hot" in before[0][0] and "only in the definition" in before[0][1]
    assert before[1] != open("/usr/share/OVMF/OVMF_VARS_4M.fd", "rb").read()
    for destination in (bed.b, bed.a):
        bed.move(vm, to=destination).completes()
        bed.virsh_shows(vm)
        assert machine() == before


@with_linux
def test_a_device_that_is_plugged_after_the_offer_aborts_the_move_before_the_vm_stops():
    bed = LinuxAgents()
    vm = bed.create_tiny(devices=SCSI)
    move = bed.prepare(vm)
    assert vm.virsh("attach-disk", bed.make_disk(), "sda", "--cache=none") == ""
    move.repeat_order()
    move.aborts("has changed since the move was offered")
    assert [run.stop for run in vm.record(bed.a).runs] == [None]
    bed.virsh_shows(vm)
    bed.move(vm).completes()


@with_linux
def test_virsh_resume_runs_no_second_copy_though_no_disk_is_locked():
    bed = LinuxAgents(hold=["handover", "postcopy"])
    vm = bed.boot_linux(loads=["churn"])
    move = bed.prepare(vm)
    vm.virsh("resume", on=bed.b)
    move.repeat_order()
    bed.reach("handover")
    until(lambda: bed.a.libvirt.domains() == {vm.name: "pmsuspended"}, "libvirt to hear of it")
    answers = []
    waiting = in_background(lambda: answers.append(vm.virsh("resume", on=bed.a)))
    resuming = in_background(vm.virsh, "qemu-monitor-command", '{"execute": "cont"}')
    waits_for_qemu(vm, bed.a)
    assert bed.a.libvirt.domains() == {vm.name: "pmsuspended"}
    assert bed.b.libvirt.domains() == {vm.name: "pmsuspended"}
    bed.release("handover")
    bed.reach("postcopy")
    cut = bed.fault("cut", move.path)
    until(lambda: bed.b.libvirt.domains() == {vm.name: "running"}, "virsh to answer in the cut")
    assert bed.a.libvirt.domains() == {vm.name: "pmsuspended"}
    assert len(vm.record(bed.a).runs) == 1 and vm.record(bed.a).runs[0].stop
    bed.release()
    move.resumes(bed.heal(cut))
    move.completes()
    resuming.join()
    waiting.join()
    assert "Failed to resume" in answers[0]
    bed.virsh_shows(vm)


@with_linux
def test_a_virsh_resume_that_lands_in_the_load_leaves_the_vm_running():
    bed = LinuxAgents(hold=["postcopy"], flags={"r0h1": meddling("late_load")})
    vm = bed.boot_busy()
    move = bed.move(vm)
    cut = block_in_the_load(bed, move)
    answers, calls = [], set()
    relay(bed.b, lambda earlier, call: LOOKUP_BY_NAME in earlier and calls.add(call))
    waiting = in_background(lambda: answers.append(vm.virsh("resume", on=bed.b)))
    resuming = in_background(vm.virsh, "qemu-monitor-command", '{"execute": "cont"}', on=bed.b)
    until(lambda: {RESUME, MONITOR_COMMAND} <= calls, "libvirt to be asked")
    waiting.join(timeout=1)
    assert not answers and resuming.is_alive()
    bed.release()
    move.resumes(bed.heal(cut))
    move.completes()
    resuming.join()
    waiting.join()
    assert "Failed to resume" in answers[0]
    bed.virsh_shows(vm)


@with_linux
def test_no_start_restore_migration_or_reboot_of_a_host_runs_a_second_copy():
    bed = LinuxAgents()
    vm = bed.create_tiny()
    bed.virsh_shows(vm)
    (stale := STORAGE / "stale.xml").write_text(vm.virsh("dumpxml", "--inactive"))
    bed.move(vm).completes()
    bed.virsh_shows(vm)
    assert "failed to get domain" in vm.virsh("start", on=bed.a)

    refusal = "is Ferry's domain, and may be running on another host"
    assert bed.a.libvirt.virsh("define", stale) == vm.virsh("autostart", on=bed.a) == ""
    assert refusal in vm.virsh("start", on=bed.a)
    bed.heal(bed.fault("power_off", bed.a.name))
    until(lambda: bed.a.libvirt.log_of(vm.name).count(refusal) == 2, "the autostart to fail")
    assert refusal in bed.c.libvirt.virsh("create", stale)
    target = bed.c.libvirt.uri, f"tcp://{bed.c.place.address}"
    assert refusal in vm.virsh("migrate", "--live", *target)
    bed.await_libvirt(bed.a)
    bed.move(vm, to=bed.a).completes()
    bed.virsh_shows(vm)

    assert vm.virsh("save", saved := STORAGE / "saved") == ""
    assert refusal in bed.c.libvirt.virsh("restore", saved)


@pytest.mark.parametrize("history", ["arrived", "given back"])
@with_linux
def test_virsh_save_keeps_the_ram(history):
    bed = LinuxAgents()
    vm = bed.boot_linux()
    vm.serve()
    if history == "arrived":
        bed.move(vm).completes()
    else:
        move = bed.prepare(vm)
        with bed.b.on_its_network():
            system.batch("ip", ["link set tenants down"])
        move.repeat_order()
        move.aborts("is down")
    until(lambda: vm.virsh("migrate-getmaxdowntime") == "300", "QEMU's own limit to be back")
    vm.client.stop()
    assert vm.virsh("save", saved := STORAGE / "saved") == ""
    until(lambda: vm.condition().get("trouble") == "SHUT_DOWN", "Ferry to notice")

    xml = vm.host.libvirt.virsh("save-image-dumpxml", saved)
    stock = re.sub("<emulator>.*</emulator>", "", xml)
    (STORAGE / "stock.xml").write_text(stock)
    assert vm.host.libvirt.virsh("restore", saved, "--xml", STORAGE / "stock.xml") == ""
    vm.client.read_back()
    assert not vm.client.errors


@with_linux
def test_a_move_gives_way_to_a_job_of_libvirt():
    bed = LinuxAgents()
    vm = bed.boot_linux()
    vm.serve(mib=1)
    move = bed.prepare(vm)
    os.mkfifo(pipe := STORAGE / "dump")  # the job lasts until this is read
    reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    dumping = in_background(vm.virsh, "dump", "--live", pipe)
    until(lambda: "Dump" in vm.virsh("domjobinfo"), "the job to begin")
    move.repeat_order()
    assert move.outcome(bed.a)["result"] == "ABORTED" and not move.lines("committed")
    vm.virsh("domjobabort")
    os.close(reader)
    dumping.join()
    vm.verify()
    bed.virsh_shows(vm)
    bed.move(vm).completes()


@both_modes
@with_linux
def test_a_suspended_vm_stays_suspended_wherever_it_goes(mode):
    bed = LinuxAgents()
    vm = bed.boot_linux(disk=bed.make_disk(), loads=["disk"])
    assert vm.virsh("suspend") == ""
    until(lambda: vm.condition().get("suspended"), "Ferry to notice")
    refused = bed.prepare(vm, to=bed.c, mode=mode)
    with bed.c.on_its_network():
        system.batch("ip", ["link set tenants down"])
    refused.repeat_order()
    assert refused.outcome(bed.a)["result"] == "ABORTED" and refused.wait("committed")
    for destination in (bed.b, bed.a):
        bed.virsh_shows(vm, "paused")
        move = bed.move(vm, to=destination, mode=mode)
        assert (outcome := move.outcome(vm.host))["result"] == "COMPLETED"
        assert int(outcome["last_report"]["stall_us"]) == 0
        vm.host, vm.generation = destination, vm.generation + 1
        assert not vm.record(destination).runs
    bed.virsh_shows(vm, "paused")
    assert vm.condition().get("suspended") and vm.condition().get("trouble", "NONE") == "NONE"
    assert vm.virsh("resume") == ""
    vm.verify()


@with_linux
def test_a_split_vm_outlives_both_agents_and_both_libvirtds():
    bed = LinuxAgents(hold=["postcopy"])
    vm = bed.boot_busy()
    move = bed.prepare(vm)
    bed.b.libvirt.kill()  # so it can't even define the domain
    move.repeat_order()
    bed.reach("postcopy")
    cut = bed.fault("cut", move.path)
    bed.a.libvirt.kill()
    for host in (bed.a, bed.b):
        bed.heal(bed.fault("crash", host.name))
    bed.a.libvirt.start()
    until(lambda: bed.a.libvirt.domains() == {vm.name: "pmsuspended"}, "libvirtd to find it")
    bed.release()
    move.resumes(bed.heal(cut))
    move.completes()
    bed.b.libvirt.start()
    bed.virsh_shows(vm)
    bed.await_libvirt(bed.a)
    bed.move(vm, to=bed.a).completes()


@pytest.mark.parametrize("trouble", [signal.SIGKILL, signal.SIGSTOP])
@with_linux
def test_a_vm_runs_on_if_its_libvirtd_fails_before_the_stop(trouble):
    bed = LinuxAgents()
    vm = bed.create_tiny()
    move = bed.prepare(vm)
    bed.a.libvirt.process.send_signal(trouble)
    move.repeat_order()
    move.aborts("libvirt")
    assert "libvirt" in bed.refusal_of(vm)
    assert [run.stop for run in vm.record(bed.a).runs] == [None]
    bed.a.libvirt.kill()
    bed.a.libvirt.start()
    bed.virsh_shows(vm)
    bed.move(vm).completes()


@with_linux
def test_virsh_destroy_on_the_destination_gives_the_vm_back():
    bed = LinuxAgents(hold=["handover"])
    vm = bed.create_tiny(disk=bootable(STORAGE / "disk"))
    move = bed.move(vm)
    bed.reach("handover")
    assert vm.virsh("destroy", on=bed.b) == ""
    bed.release()
    move.aborts()
    bed.virsh_shows(vm)


@with_linux
def test_a_power_off_that_libvirt_turns_into_a_reboot_is_no_shutdown():
    bed = LinuxAgents()
    vm = bed.boot_linux(more="<on_poweroff>restart</on_poweroff>")
    vm.press(image.POWER_OFF_PORT)
    vm.await_boot(2)
    bed.move(vm).completes()
    assert vm.condition()["reboots"] == 1


@both_modes
@with_linux
def test_a_balloon_in_mid_move_punches_no_hole_in_the_image(mode):
    bed = LinuxAgents(hold=["half"])
    vm = bed.boot_linux(mib=256, loads=["churn"], devices="<memballoon model='virtio'/>")
    vm.serve()
    move = bed.move(vm, mode=mode)
    bed.reach("half")
    host = bed.b if mode == "POSTCOPY" else bed.a
    allocated = lambda: os.stat(f"/proc/{vm.pid(host)}/fd/4").st_blocks * 512
    until(lambda: allocated() == 256 << 20, "the image to be reserved")
    for mib in (208, 256):
        assert vm.virsh("setmem", f"{mib}M", on=host) == ""
        until(lambda: f"actual {mib << 10}" in vm.virsh("dommemstat", on=host), "the balloon")
        assert allocated() == 256 << 20
    bed.release()
    move.completes()
