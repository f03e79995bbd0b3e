# libvirt-enrolment-fails-late: a VM whose enrolling migration failed at its end was shown on the wrong host, and then as shut down

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The destination's libvirtd crashed during the `virsh migrate` that was to bring a domain under Ferry. libvirt resumed the VM on its source. Ferry showed it as `running` on the destination, and once libvirtd was back and had ended the unused copy, as `shut_down` (P96, P97).

**Cause.** `ferry-qemu` took the VM as its own as soon as QEMU had loaded it. libvirt decides only after that which copy to keep.

**Fix.** It waits until that QEMU runs, or until libvirt still has the domain active and has no job on it, as when a VM arrives suspended. If that QEMU ends first, the enrolment waits for the next.

**Test.** `enrolment_that_fails_late_ends_a_running_vm`, which also migrates again. The tester's form of it failed 3 runs of 3 without the fix. It passed 5 runs of 5 with it. Its form `paused` has the VM arrive suspended.

**Cost.** libvirt is asked every second about a domain whose enrolment waits. One that arrives suspended comes under Ferry up to a second later.

**Review.** A tester showed that the first fix did not see a migration's job while libvirtd was up: if `virsh` stalled before its last step, the VM was still taken a second later. `ferry-qemu` now asks for the domain's job itself. `enrolment_that_stalls_is_taken_too_soon` failed 2 runs of 2 before that, and passed 5 runs of 5 after it.
