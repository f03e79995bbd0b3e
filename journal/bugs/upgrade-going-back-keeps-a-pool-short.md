# upgrade-going-back-keeps-a-pool-short: after going back to 0.3, a host never got its huge pages back

**Fixed.** Found by a review of the documents' caveats, by a model.

**Cause.** An agent of 0.3 knows nothing of what an image has borrowed from a pool (P174), and the package let it take over such a VM if that had only one region.

**Fix.** The agent marks that VM too, so the package refuses to go back until it has left.

**Test.** `test_a_vm_that_would_not_get_its_huge_pages_is_refused_before_it_stops_or_starts` demands the mark, and failed before the fix. test_package.py shows that the package heeds it. No agent of 0.3 was run with such a VM.

**Cost.** Such a host must be evacuated before it goes back to 0.3.
