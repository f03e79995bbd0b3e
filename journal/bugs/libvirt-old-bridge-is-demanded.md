# libvirt-old-bridge-is-demanded: a VM that was rewired to another bridge can go only to hosts that have the old one

**Open.**

**Found by.** A tester of the clients and connectors.

**How it showed.** `virsh update-device` moved a running VM's card to another bridge. Its evacuation was refused, because the other host did not offer the old bridge (P41, P98).

**Cause.** What a VM needs of a host is worked out once, from its XML at creation.

**Attempt.** None was made: it was found in the last hour. The needs are part of the guest's spec, which each agent compares with the order for a move, so a fix changes that protocol.

**Test.** `vm_is_bound_to_a_bridge_it_has_left` is expected to fail.
