# jobs-cancel-after-an-election-leaves-a-host-closed: a cancelled roll left a host closed that had never been empty

**Fixed.** Found by an independent check of overlapping jobs, by a model.

**How it shows.** The host was silent across an election.

**Cause.** An unheard host may have been called safe, so it was not reopened, and nothing looked again.

**Fix.** The reopening is stored, and judged when the host is first heard.

**Tests.** `cancel_after_an_election_leaves_a_host_closed`.
