"""A VM has borrowed from a pool of huge pages. The pool is set to its full size again, as by `sysctl`, and the agent lends the same memory to another VM."""

from libvirt_rig import run

from tests.integration.test_large_vms import HUGE, create, regions, with_pools


def check():
    bed, kernel = with_pools(24, hosts_per_rack=2)
    huge = lambda: create(bed, 32, regions(32, page_kib=2048), more=HUGE)
    assert not isinstance(first := huge(), str) and kernel.has(8), first
    (kernel.pool / "nr_hugepages").write_text("24\n")
    if not isinstance(huge(), str):
        return "VMs have 32 pages of a pool of 24"


run(check)
