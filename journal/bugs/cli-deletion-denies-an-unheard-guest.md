# cli-deletion-denies-an-unheard-guest: `ferry vm delete` said that a running guest did not exist

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** The store had been lost, and the guest's host was silent. The command exited with 4 (P40, P115).

**Cause.** It took an empty list for proof, although the list named unheard hosts.

**Fix.** It then asks for the guest itself, which gets 503 until those hosts are heard.

**Test.** `deletion_denies_an_unheard_hosts_guest`.

**Cost.** None.
