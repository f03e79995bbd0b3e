"""A VM has a channel whose socket is at a path of its own, in the host's vm-folders. After a move, even an aborted one, that socket is gone.

The destination's libvirt binds the same path on the shared storage, and whichever copy ends then unlinks it.
A refusal passes. Breaks P96.
"""

from libvirt_rig import *


def check():
    bed, path = LinuxAgents(), STORAGE / "agent.sock"
    channel = f"<channel type='unix'><source mode='bind' path='{path}'/><target type='virtio' name='backup'/></channel>"
    vm = bed.create_tiny(devices=channel)

    def answers():
        with socket.socket(socket.AF_UNIX) as client:
            return client.connect_ex(str(path)) == 0

    assert answers()
    result, reason = result_of(bed.move(vm, mode=MODE.upper()))
    assert result == "COMPLETED" or "would remove its socket" in reason, reason
    bed.virsh_shows(vm)
    if not within(10, answers):
        return "the VM runs, and nobody can reach its channel any more: the move removed its socket"


run(check)
