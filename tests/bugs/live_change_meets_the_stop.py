"""`virsh blkdeviotune --live` succeeds just before a VM's stop. The move completes, and the VM runs on without that limit.

The moment lasts about 10 ms, so a relay on libvirtd's socket draws it out. It holds back the last call with which the source looks at
the domain that it has just undefined, and the command is given meanwhile. With `control` it is given before the handover is ordered.

Breaks P96. Cause: Vm::hand_over() compared the domain's XML before it kept libvirt's commands from QEMU, and afterwards only its disks.
"""

import contextlib
import socket

from libvirt_rig import *

GET_JOB_INFO, UNDEFINE_FLAGS = 163, 231  # as libvirt's protocol numbers its calls
CONTROL = "control" in sys.argv


def relay(path, after_undefining):
    """Takes the place of that socket."""
    real, ours = path.with_name("real-sock"), path.with_name("relay-sock")
    os.link(path, real)
    listener = socket.create_server(str(ours), family=socket.AF_UNIX)
    ours.rename(path)

    def pass_on(source, sink):
        has_undefined = False
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while size := stream.read(4):
                message = stream.read(int.from_bytes(size, "big") - 4)
                call, is_reply = int.from_bytes(message[8:12], "big"), any(message[12:16])
                has_undefined |= call == UNDEFINE_FLAGS and not is_reply
                if has_undefined and call == GET_JOB_INFO:
                    after_undefining()
                sink.sendall(size + message)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
            server.connect(str(real))
            in_background(pass_on, client, server)
            in_background(pass_on, server, client)

    in_background(serve)


def check():
    bed, answers = LinuxAgents(), []
    vm = bed.create_tiny(devices=disk_xml(system_disk(boot_sector("f4 ebfd"))))
    bed.virsh_shows(vm)
    limit = lambda: answers.append(
        vm.virsh("blkdeviotune", "vda", "--total-iops-sec=777", "--live")
    )
    if not CONTROL:
        relay(bed.a.run_dir / "libvirt/libvirt-sock", limit)
    move = bed.prepare(vm, mode=MODE.upper())
    if CONTROL:
        limit()
    move.repeat_order()
    result = result_of(move)
    print(result, file=sys.stderr)
    assert "error" not in until(lambda: answers, "virsh to answer", 120)[0], answers
    until(lambda: vm.virsh("domstate") == "running", "the VM to run", 120)
    if ">777<" not in vm.virsh("dumpxml"):
        return (
            f"`virsh blkdeviotune` succeeded, the move is {result[0]}, and the VM has no such limit"
        )


run(check)
