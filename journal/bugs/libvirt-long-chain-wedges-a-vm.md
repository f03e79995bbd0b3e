# libvirt-long-chain-wedges-a-vm: a disk with 26 backing files wedged its VM's `ferry-qemu` for good

**Fixed.** Found by a model that tried public reports of bugs in libvirt and QEMU against Ferry.

**How it showed.** The VM became `unresponsive`, and never moved again. If its storage was full for a moment, it stayed stopped.

**Cause.** Each backing file is nested in its overlay's description, and Boost.JSON stops at a depth of 32. The monitor's client dropped an answer that it could not parse, or that was over 1 MiB, and then waited for it for ever.

**Fix.** The limits are now a depth of 1,024 and 32 MiB, which are above libvirt's own. Any answer that still can't be read is the error of its own command, and the next command gets its own answer.

**Test.** `long_chain_wedges_a_vm`, also `create`, `enrol` and `full`, and `qmp_test.cc`.
