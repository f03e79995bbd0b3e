# cli-init-drops-an-added-controller: `ferry init` drops an address that the operator added to a client's file of 0.4

**Open.** Found by an independent check of [an earlier fix](store-init-stops-updating-a-client-file.md), by a model.

**How it showed.** An address was added to the list in an `admin.toml` without a checksum. The next `ferry init` took it out, and said nothing.

**Cause.** Since that fix, such a list counts as unedited if it has every former URL, whatever else it has.

**Fix.** None has been tried.

**Test.** `init_drops_an_added_controller` is expected to fail.
