# jobs-dry-run-ignores-a-returned-host: a dry run found no room on a host that had just come back

**Fixed.** Found by an independent check of [`ferry plan`](cli-plan-counts-on-a-closed-host.md), by a model.

**How it showed.** For up to 5 s after a silent spare host had returned, it was `in_service` and `ferry plan` fitted. But a dry run said "no host in service has room for it", and so a roll was refused.

**Cause.** A host gets no guest until its link has been steady for a while. A job waits for that, but its dry run did not.

**Fix.** A dry run counts on every host that is heard, unless it is quarantined or off its main network.

**Test.** `plan_counts_on_a_closed_host returned` failed before.

**Cost.** None.
