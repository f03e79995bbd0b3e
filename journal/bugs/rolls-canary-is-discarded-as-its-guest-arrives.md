# rolls-canary-is-discarded-as-its-guest-arrives: a late report cost a canary its soak

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** The canary's reports were a second late as its guest arrived, and the next host was patched 5 s into a soak of 600 s.

**Cause.** The guest counted nowhere between its source's word and its destination's.

**Fix.** A living guest counts for the host that its record names. Also, no single look frees a canary's place any more.

**Cost.** None.

**Test.** `canary_is_discarded_as_its_guest_arrives`, and `Soaks.ACanaryWhoseReportsAreLateKeepsItsGuestAndItsPlace`.
