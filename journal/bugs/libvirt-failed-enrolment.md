# libvirt-failed-enrolment: a VM that ran on was announced as lost when its enrolment was interrupted

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The `virsh migrate` that was to bring an enrolled domain in was aborted, or cut. The VM ran on where it was, and Ferry called it lost or shut down.

**Cause.** A QEMU that still waited for its migration counted as the running guest.

**Fix.** The guest stays `stopped`, and not under Ferry, until that QEMU has the VM. If it ends first, the enrolment waits for the next.

**Test.** `failed_enrolment_is_called_a_loss` failed 2 runs of 2 before the fix, and its form `cut` 1 of 1.

**Cost.** None. A migration that libvirt gives up in the moment after the destination has loaded it is still shown as an end of the guest; that was not tried.

**Review.** A tester tried it on real processes: an aborted enrolment, its repeat and an evacuation held.
