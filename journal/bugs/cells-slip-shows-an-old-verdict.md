# cells-slip-shows-an-old-verdict: during a slip in one controller's hosts file, a running guest was also listed as lost

**Fixed.** Found by a reading of [an earlier fix](cells-old-verdict-returns.md), by a model.

**How it showed.** A host was wrongly declared dead in one cell, and found again in another. While the first cell's file claimed it, its guest was listed twice, once as `lost` (P30).

**Cause.** A cell loaded its old records of a returning host's guests at once, but took the other cell's only when that had released the host.

**Fix.** If the other cell has had the host since, those records stay set aside until the release. So a return is now like a first arrival.

**Test.** `slip_in_hosts_file_brings_back_an_old_verdict meanwhile` failed before.

**Cost.** None.
