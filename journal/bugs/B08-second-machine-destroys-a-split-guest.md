# B8: a second machine with a host's key said that an image was gone, and a split guest was destroyed

**Partly fixed.** A clone with a host's key, IP address and MAC address is taken for a reboot while that host is cut off, so its guests are shown as lost until it is heard again.

**Found by.** A check from outside, of version 0.2.

**How it showed.** A clone called while its host's switch rebooted. The destination was sent to it, believed its `SourceGone`, and destroyed its half of the guest. The true source came back with its image a few seconds later.

**Cause.** Any agent with the source's key answered `SourceGone` for a move that it did not know. Work earlier in this release had mended the first scene: the leader routes a move to no other boot, and a machine with another MAC address does not answer. But a clone with both of its host's addresses still destroyed the guest, and a bond's MAC address is often derived from a file on the disk.

**Fix.** The hello names the source's boot, and no other boot answers `SourceGone` unless the destination already has every page. After a real reboot the leader says that the source is dead. The destination then halts the guest and reports it lost, but keeps its half, so a true source that comes back takes the loss back.

**Why the rest has no fix.** While the true host is cut off, its clone sends exactly what that host would send after a reboot: it has the same disk and the same addresses. The leader could take no new boot for a reboot until an operator said so, but then no host that crashed would have its losses reported. A serial number that is not on the disk would narrow the gap, but the agent may not read the board's, and a cloned VM can share even that.

Nor does a mark on the disk help, such as the name of the last boot: a clone that was taken during this boot has it, and a true host whose disk was replaced does not. A power probe says `on` in both cases. To wait for the true host only moves the error, since a cut can outlast any wait. So there are two histories in which the leader hears the same, and promise 5 demands `lost` in the one without a clone.

The leader also believes the clone when it says that it is safe to reboot, so find a clone before a roll reaches its host.

**Test.** `second_machine_destroys_a_split_guest` already passed before this fix. `twin_machine_destroys_a_split_guest` is new, and lost the guest before it. Each passed 5 runs in each mode. There is a unit test in `host_migrations_test.cc`. `clone_is_taken_for_a_reboot` is expected to fail, on what is left.

**Cost.** When a source reboots in mid-move, the destination reports the loss only on a controller's word. It keeps its half, and is not safe to reboot, until an operator deletes the lost guest; the source's next boot used to free it. Meanwhile it goes on dialling, which raises the source's `refused_connections`. The leader still takes a clone with both addresses for a reboot, and shows that host's guests as lost while it is there. `Hello` has one more field.

**Review.** A second reader pointed to the clone with the same MAC address, from the code as it was before this fix. A third read the fix itself, and proved that [a clone could strand the source's image](B08-clone-spends-a-proof.md).
