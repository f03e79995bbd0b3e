# libvirt-first-definition-is-the-live-xml: a created VM could later start without its backing file

**Fixed.** Found by a model that tried public reports of bugs in libvirt and QEMU against Ferry.

**How it showed.** An image was made an overlay while its VM was off. The VM then started without its base, and was shown as `running`.

**Cause.** The first definition was the live XML, with special cases for the CPU and for optional disks. So it kept all that libvirt settles at a start: an empty `<backingStore/>`, the whole memory as `<currentMemory>`, fixed paths for `firmware='efi'`, and a `<resource>`.

**Fix.** The definition is the XML that was given. It takes only what libvirt draws at random from the live one: the UUID, the generation id, MAC addresses and the ids of virtual ports. libvirt works the devices' addresses out the same way for both. The special cases are gone. An SMBIOS entry of one space was lost by our own parser, which now keeps it.

**What is left.** Definitions that were made earlier stay as they are.

**Test.** `created_vm_ignores_a_later_backing_file`, also `balloon`, and `domain_xml_test.cc`.
