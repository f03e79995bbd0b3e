# hosts-bare-qemu-is-safe: a host was called safe, and patched, under a QEMU that libvirt had not started

**Fixed.** Found by an independent check of real VMs, by a model.

**Cause.** The census asked only libvirt, and a host without libvirt took none.

**Fix.** Every agent looks through its host's processes for known hypervisors, on a thread of its own. It then asks libvirt, and adds those that libvirt does not list and that still run.
In that order, a domain that starts or ends meanwhile is not taken for a stranger. If it finds none while KVM's module has users, the host is in doubt, which covers unknown programs and hidden processes.
A kernel with KVM built in has no such count. The example `patch-host` looks for hypervisors too.

The lab's hosts share one machine, so they set `--count-vms`: to `network` with a libvirt, and otherwise to `libvirt`, since hundreds of agents would each read all the others' processes.

**Cost.** One `stat` for each process, and one read for each that has threads, about twice a second. Its time was not measured.

**Test.** `bare_qemu_is_on_a_safe_host`, `test_by_default_a_host_without_libvirt_counts_a_qemu_in_any_network` and `vm_processes_test.cc`. KVM's count was tested only against made-up files.
