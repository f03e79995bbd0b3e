"""A `virsh backup-begin` waits in an enrolled VM's handover, after libvirtd has restarted. The move is aborted, and the VM stays stopped for as long as the backup lasts.

The thaw lets the backup begin, and ForeignQemu::release() now waits for any job but its own. A backup in pull mode lasts until somebody ends it.
Breaks P35 and P97. With `control` libvirtd does not restart.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from enrolled_rig import CONTROL, new_disk
from libvirt_rig import STORAGE, LinuxAgents, run, within

from tests.integration.rigs.real_vms import meddling
from tests.integration.test_running_domains import await_movable, boot_plain, enrol, monitor

BACKUP = f"""<domainbackup mode='pull'><server transport='unix' socket='{STORAGE}/nbd'/>
  <disks><disk name='vda' type='file'><scratch file='{STORAGE}/scratch'/></disk></disks>
</domainbackup>"""


def check():
    bed = LinuxAgents(hold=["handover"], flags={"r0h1": meddling("bad_state")}, hosts_per_rack=2)
    vm = await_movable(enrol(bed, boot_plain(bed, devices=new_disk("data", "qcow2"))))
    (backup := STORAGE / "backup.xml").write_text(BACKUP)
    bed.move(vm)
    bed.reach("handover")
    if not CONTROL:
        bed.a.libvirt.kill()
        bed.a.libvirt.start()
    waiting = ThreadPoolExecutor().submit(vm.virsh, "backup-begin", backup)
    wait([waiting], timeout=2)
    bed.release()
    said = " ".join(waiting.result().split())
    if not within(20, lambda: "running" in monitor(vm, "info status")):
        seen = monitor(vm, "info status"), vm.state(bed.a) and vm.condition()["reason"]
        return f"20 s after its move failed the VM does not run: {seen}. virsh said: {said}"


run(check)
