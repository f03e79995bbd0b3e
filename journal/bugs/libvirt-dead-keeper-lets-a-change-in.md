# libvirt-dead-keeper-lets-a-change-in: a source confirmed `virsh autostart` once its `ferry-qemu` and the keeper had died

**Fixed.**

**Found by.** Reading the code.

**Cause.** libvirt's lock lasts while a connection stays open, and only those two had it. The pin outlasts them, but refuses only what rewrites the definition's file.

**Fix.** The agent's process that clears such domains away has that connection too. It has libvirt forget the domain before it lets go.

**What is left.** The lock still ends if that process dies with the other two. A lock that needs no process would hold one of libvirtd's workers for ever if Ferry never came back, so none was built.

**Test.** `dead_keeper_lets_a_change_in` failed before the fix in all three forms.

**Cost.** One local packet before each stop.
