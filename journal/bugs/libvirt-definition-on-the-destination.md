# libvirt-definition-on-the-destination: a `virsh define` on a destination's waiting copy was thrown away

**Fixed.**

**Found by.** A tester.

**How it showed.** The domain was defined on a move's destination while its copy waited there. The command succeeded, the move completed, and the VM had the source's definition (P96).

**Cause.** The destination took any definition that it found for one that an earlier guest had left, and put the source's in its place.

**Fix.** It does so only at its first look, just after it has started the copy. A definition that appears later is the newest, and is the one that the VM gets.
One that is given before that look still can't be told from a leftover. It is saved in the destination's `definitions/`.

**Test.** `define_on_the_destination_is_lost` failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester ran two scenes with libvirt and QEMU, once each. After two definitions on the waiting copy, 3 s apart, the VM had the second. After one on the destination and a newer one on the source, the move was aborted, because "the domain has changed since the move was offered", so the older one did not win. That run timed out afterwards, before it had read the source's definition. A restart of libvirtd or of the agent was not tried.
