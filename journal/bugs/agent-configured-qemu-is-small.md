# agent-configured-qemu-is-small: a QEMU with a configuration file counted as 128 MiB

**Fixed.** Found by a model that tried public reports of bugs in libvirt and QEMU against Ferry.

**How it showed.** A host of 1,024 MiB took a guest of 512 beside such a QEMU of 896.

**Cause.** The agent read only the first `-m`, and took its absence for QEMU's default.

**Fix.** It reads every `-m`, `-machine memory.size`, and the files of `-readconfig`. If it may not read such a file, it counts all that the process has mapped, since the RAM may be shared. That is too much by QEMU's own mappings, which is the safe side.

**Test.** `bare_qemu_with_a_config_file_is_small`, also `machine`, and `vm_processes_test.cc`.
