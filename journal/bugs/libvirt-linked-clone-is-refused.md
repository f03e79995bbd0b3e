# libvirt-linked-clone-is-refused: a backing file named by `../` was said to be outside `vm-folders`

**Fixed.** Found by a model that tried public reports of bugs in libvirt and QEMU against Ferry.

**Cause.** The policy refused every path with `..`, though libvirt makes such a path from an image's header.

**Fix.** Such a path must exist, and must lie under a folder both as it reads and as it resolves. No `..` may start from a folder that has nothing to do with the host's, since any user might later put a link there.

**Test.** `linked_clone_is_refused`, also `enrol`, and `policy_test.cc`.
