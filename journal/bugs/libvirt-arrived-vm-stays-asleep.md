# libvirt-arrived-vm-stays-asleep: a VM that arrived and powered off while libvirtd was down was never ended

**Fixed.** Found by an independent check of real VMs, by a model.

**Cause.** A libvirtd that starts finishes a shutdown only for a domain that it has as running, and it still had the waiting copy's sleep.

**Fix.** When libvirt is seen to have such a VM as asleep, it is told of a resume and a shutdown, and then ends or restarts the VM as usual. An enrolled VM that is given back gets the same events, which no test shows.

**A second cause.** The test then failed once under load. `ferry-qemu` had asked about the domain's job while the new libvirtd was still asking QEMU. That question waited 30 s for the arrival's job, which only the same thread could end.
It now waits until libvirtd has done with QEMU.

**Test.** `arrived_vm_that_powers_off_stays_asleep`. Its form `slow` meets that moment every time.
