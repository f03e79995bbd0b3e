# cli-init-drops-an-added-controller: `ferry init` drops an address that the operator added to a client's file of 0.4

**Fixed.** Found by an independent check of [an earlier fix](store-init-stops-updating-a-client-file.md), by a model.

**How it showed.** An address was added to the list in an `admin.toml` without a checksum. The next `ferry init` took it out, and said nothing.

**Cause.** Since that fix, such a list counts as unedited if it has every former URL, whatever else it has.

**Fix.** In a list without a checksum, `init` replaces only the URLs that the folder knows. It keeps any other, names it, and leaves that list without a checksum. Nothing tells an added address from that of a controller whose folder was deleted, since 0.4 kept no record. We did not guess from the list's order, which would still drop an address that was added at its end.

**Tests.** `init_drops_an_added_controller`, which failed before, and `init_stops_updating_a_client_file old`, which [now demands](../replaced-checks.md) that the address is kept and named.

**Cost.** A retired controller's address stays in a file of 0.4 until the operator takes it out.
