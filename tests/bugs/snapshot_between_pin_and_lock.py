"""An external snapshot begins after a handover has pinned the definition, and before libvirt refuses snapshots.

It takes effect, but libvirt can't write the definition past the pin. That file then names the image beneath, so after a
restart of libvirtd the VM's next start would lose every later write.
    answer  `virsh` reports a failure, though the VM has its overlay
A relay holds every call after the pin back until the snapshot has ended.
"""

import subprocess
import sys
import threading

from fleet import within
from libvirt_rig import LinuxAgents, is_pinned, relay, result_of, run
from small_vms import IDLES, one_line

from tests.integration.rigs.real_vms import STORAGE


def check():
    bed = LinuxAgents()
    (base := STORAGE / "base").write_bytes(IDLES.ljust(1 << 20, b"\0"))
    vm, overlay = bed.create_tiny(disk=base), STORAGE / "overlay"
    bed.virsh_shows(vm)
    answers, gate = [], threading.Lock()
    past_the_relay = bed.a.libvirt.uri.replace("libvirt-sock", "real-sock")
    snapshot = ["virsh", "-qc", past_the_relay, "snapshot-create-as", vm.name, "--disk-only"]
    snapshot += ["--no-metadata", f"--diskspec=vda,file={overlay}"]

    def on_call(earlier, call):
        with gate:
            if not answers and is_pinned(vm, bed.a):
                answers.append(subprocess.run(snapshot, capture_output=True, text=True).stderr)

    relay(bed.a, on_call)
    result = result_of(bed.move(vm))
    assert within(60, lambda: answers), result
    has_failed, has_overlay = "error" in answers[0], str(overlay) in vm.virsh("domblklist")
    if "answer" in sys.argv:
        is_wrong = has_failed and has_overlay
        return f"it took effect, and yet failed: {one_line(answers[0])}" if is_wrong else None
    assert has_overlay, answers
    file = vm.host.libvirt.definitions / f"{vm.name}.xml"
    if not within(30, lambda: file.exists() and str(overlay) in file.read_text()):
        return f"the move is {result}, and the definition's file names the image beneath the VM's"


run(check)
