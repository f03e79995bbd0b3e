# libvirt-harmless-settings-are-refused: `<defaultiothread>`, or a cached disk for the next boot, kept a VM from moving

**Fixed.** Found by a model that tried public reports of bugs in libvirt and QEMU against Ferry.

**Cause.** The list of known sections lacked the first. And the definition was judged by the rules for moving a running VM, beside those for what a host allows.

**Fix.** The section is listed. A definition is no longer refused for a cache mode, QED, a transient disk or `migratable='off'`. The enrolment for its next start judges those.

**Test.** `harmless_settings_keep_a_vm_from_moving`, and `policy_test.cc`.
