"""`ferry enrol` exits with 1, as for a refusal, if a host falls silent after its domain was enrolled (P40, Q48).

Scene: the command enrols a rack, and waits for its first host, whose agent is paused. The second host's domain is enrolled at once.
That host then falls silent, and the first returns. With `control` the second host stays in touch.

Cause: await_enrolment (cli/commands/enrol.cc) waits only while a guest is `creating`, and counts `unknown` as a failure. `vm create` waits on.
"""

import signal

import sys

from fleet import Fleet, sandbox, until, within
from libvirt_rig import domain_xml, run


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    for name, host in zip(("web", "db"), fleet.hosts.values()):
        (xml := sandbox.ROOT / f"{name}.xml").write_text(domain_xml(name, 32, 1))
        assert host.libvirt.virsh("define", xml) == host.libvirt.virsh("start", name) == ""
        until(lambda: fleet.get(f"hosts/{host.name}").get("unknown_domains"), "the census", 60)
    first, second = (host.process for host in fleet.hosts.values())
    state = lambda name: fleet.call("GET", f"/v1/vms/{name}")[1].get("state")
    first.send_signal(signal.SIGSTOP)
    command = fleet.ferry("enrol r0 --timeout 60", wait=False)
    until(lambda: state("db") == "running", "db to be enrolled", 30)
    assert state("web") == "creating"
    if "control" not in sys.argv:
        second.send_signal(signal.SIGSTOP)
        until(lambda: state("db") == "unknown", "the silence", 30)
    first.send_signal(signal.SIGCONT)
    until(lambda: state("web") == "running", "web to be enrolled", 30)
    within(3, lambda: command.poll() is not None)
    second.send_signal(signal.SIGCONT)
    said = command.communicate()[0]
    until(lambda: state("db") == "running", "db's host", 30)
    if command.returncode == 1:
        return (
            f"both domains were enrolled, and the command exited with 1: {' '.join(said.split())}"
        )


run(check)
