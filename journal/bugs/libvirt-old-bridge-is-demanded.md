# libvirt-old-bridge-is-demanded: a VM that was rewired to another bridge can go only to hosts that have the old one

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** `virsh update-device` moved a running VM's card to another bridge. Its evacuation was refused, because the other host did not offer the old bridge (P41, P98).

**Cause.** What a VM needs of a host was worked out once, from its XML at creation.

**Fix.** A VM's host reports the bridges of its live XML and its definition, and the planner and the API go by those. The spec stays as it was. A destination's agent no longer asks for the spec's bridges, since `ferry-qemu` checks those of the offered XML before anything stops.

**Test.** `vm_is_bound_to_a_bridge_it_has_left`. It failed its one run without the fix, and passed 5 runs of 5 with it. There is a unit test too, `OneThatIsRewiredGoesWhereItsNewBridgeIs`.

**Cost.** A new field in a guest's status and condition. Ferry looks at a domain every 10 s, so for that long the planner can still go by the old bridge.

**Review.** A tester tried to break the fix, only by reading, and found no way to start a VM without a bridge that it runs on: the destination's `ferry-qemu` checks each before the stop. An agent from before the fix still demands the old bridge as a destination, and a `ferry-qemu` from before it reports no bridges for as long as it runs. Both are drafts of this release, and neither was tried.
