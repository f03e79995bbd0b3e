# B8: a clone left its true host with an image that nothing could free

**Fixed.**

**Found by.** A developer who tried to close what was left of B8.

**How it showed.** A destination that had every page dialled its source, and reached a clone. The true source came back with its frozen image, and kept it, so that host could not become safe to reboot.

**Cause.** [B8's fix](B08-second-machine-destroys-a-split-guest.md) lets another boot answer a finished destination with `SourceGone`, as that destroys nothing. But on that answer the destination also forgot its proof of completion, which is the only thing that frees the source's image.

**Fix.** Such an answer says that it is from another boot, and the destination then keeps its proof. The leader passes that on when the true source returns.

**Test.** `clone_is_taken_for_a_reboot proof`. Before the fix the image was still frozen 30 s after its host's return.

**Cost.** `SourceGone` has one more field.

**Review.** A tester crashed the destination's agent after the clone had answered, and it held.
