"""An agent can't write in libvirt's folder of definitions, so a `virsh define` in a handover would be confirmed and lost. It only logs that, and takes VMs.

The VM that it had before must still be able to leave.
"""

from libvirt_rig import LinuxAgents, result_of, run, system, until, within

from tests.lab import sandbox


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    bed.virsh_shows(earlier := bed.create_tiny())
    bed.a.libvirt.definitions = sandbox.ROOT / "read-only"
    bed.a.libvirt.definitions.mkdir()
    system.mount("tmpfs", bed.a.libvirt.definitions, "ro")
    bed.heal(bed.fault("crash", bed.a.name))
    said = lambda: (bed.a.ask() or {}).get("hypervisor", {}).get("unavailable", "")
    if not within(60, lambda: "unguarded-definitions" in said()):
        return "the host goes on offering to run real VMs"
    if "vm-risks" not in str(bed.create_tiny()):
        return "the host took a VM"
    until(lambda: earlier.state(bed.a) == "RUNNING", "the agent to adopt its VM", 60)
    if (result := result_of(bed.move(earlier)))[0] != "COMPLETED":
        return f"its earlier VM can't leave: {result}"


run(check)
