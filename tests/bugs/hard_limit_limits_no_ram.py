"""A domain's <hard_limit> is half its RAM. Ferry gives it all of that RAM, outside its cgroup, and says nothing."""

from libvirt_rig import LinuxAgents, run


def check():
    bed = LinuxAgents()
    vm = bed.create_tiny(mib=512, more="<memtune><hard_limit unit='MiB'>256</hard_limit></memtune>")
    if isinstance(vm, str):
        assert "hard_limit" in vm, vm
        return None
    bed.virsh_shows(vm)
    return "it runs with twice the RAM that its limit allows"


run(check)
