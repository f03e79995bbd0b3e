# B55: a canary that was replaced took new guests with no soak

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A canary suited none of the roll's guests, so the next host was tried. The first was now the roomiest host, and got the next new guest, so two hosts carried guests on unproven firmware.

**Cause.** Only a host that was soaking was a last resort.

**Fix.** Any host of the roll that has the patch and proves nothing is a last resort too, until the canary of its kind of hardware has passed.

**Test.** `discarded_canary_is_trusted_unproven` failed before the fix. Each case then passed 5 runs of 5, on a loaded machine.

**Cost.** None.

**Review.** A second reader tried to break it by reading, and found nothing.
